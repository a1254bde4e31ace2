package lookup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/answer"
)

// Lookup is LookupMany for one table, with columns that are not packed.
func (s *Service) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	var sum answer.Sum
	packed, err := s.serve(ctx, &sum, &freshetv1.LookupManyRequest{
		Tables: []string{request.Table}, Counts: []uint32{uint32(len(request.Ids))},
		Ids: answer.Pack(request.Ids), CallerTimeUs: request.CallerTimeUs, ReleasesRevision: request.ReleasesRevision,
		CallerId: request.CallerId, CallerUptimeUs: request.CallerUptimeUs,
	})
	if err != nil {
		return nil, err
	}
	response := &freshetv1.LookupResponse{
		Values: packed.Values, Versions: answer.Unpack(packed.Versions), Found: make([]bool, len(packed.Found)), Lengths: packed.Lengths,
		Host: packed.Host, Region: packed.Region, GoodFor: packed.GoodFor,
	}
	for i, found := range packed.Found {
		response.Found[i] = found != 0
	}
	response.Checksum = sum.OfLookup(request, response)
	return response, nil
}

// LookupMany answers a batch, whole or not at all.
func (s *Service) LookupMany(ctx context.Context, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	var sum answer.Sum
	response, err := s.serve(ctx, &sum, request)
	if err != nil {
		return nil, err
	}
	response.Checksum = sum.OfLookupMany(request, response)
	return response, nil
}

// serve returns an answer that lacks only its checksum, and adds the rows to sum.
func (s *Service) serve(ctx context.Context, sum *answer.Sum, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	start, timed := clock.Now(), time.Now() // only the first is a system call
	response, err := s.lookup(ctx, start, sum, request)
	if err == nil {
		s.rows.Load().Pacer.LookedUp(start)
	}
	s.metrics.record(len(request.Ids)/answer.WordBytes, time.Since(timed), err)
	return response, err
}

func (s *Service) lookup(ctx context.Context, arrived time.Duration, sum *answer.Sum, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	if err := checkColumns(request); err != nil {
		return nil, err
	}
	partitionsRead := func(held *shardRows) []partition.ID { return held.partitionsOf(request) }
	callClock, err := s.clockFor(ctx, arrived, clocksOf(request), request.Tables[0], partitionsRead)
	if err != nil {
		return nil, err
	}
	call := admission.From(ctx)
	if err := call.TakeTurn(); err != nil {
		return nil, err
	}
	defer call.EndTurn()
	held := s.rows.Load()
	b := held.batches.Get().(*batch)
	defer held.batches.Put(b)
	b.reset(callClock)
	b.knownLayers = row.Version(request.KnownLayerVersion)
	if err := s.fill(b, request); err != nil {
		return nil, err
	}
	response := &freshetv1.LookupManyResponse{Host: s.name, Region: held.Region()}
	err = b.read(ctx, sum, response)
	if err != nil {
		return nil, s.Refuse(err)
	}
	now := clock.Now()
	response.GoodFor = callClock.goodFor(now, b.validUntil)
	if err := held.CheckStillServed(now, request.MeansBase || len(request.Ids) == 0, request.Tables...); err != nil {
		return nil, s.Refuse(err)
	}
	b.count(request.Counts, response.Found)
	return response, nil
}

// checkColumns refuses a request whose columns do not fit each other.
func checkColumns(request *freshetv1.LookupManyRequest) error {
	if len(request.Tables) == 0 || len(request.Tables) > freshetv1.MaxLookupTables {
		return status.Errorf(codes.InvalidArgument, "tables: there are %d: name from 1 to %d", len(request.Tables), freshetv1.MaxLookupTables)
	}
	if len(request.Counts) != len(request.Tables) {
		return status.Errorf(codes.InvalidArgument, "counts: there are %d for %d tables: give one for each", len(request.Counts), len(request.Tables))
	}
	total := 0
	for _, count := range request.Counts {
		total += int(count)
	}
	if total*answer.WordBytes != len(request.Ids) {
		return status.Errorf(codes.InvalidArgument, "ids: there are %d bytes, and the counts come to %d ids: give 8 bytes for each", len(request.Ids), total)
	}
	return nil
}

// fill gives a batch the keys of a request, or returns a gRPC error.
func (s *Service) fill(b *batch, request *freshetv1.LookupManyRequest) error {
	revision := request.ReleasesRevision
	if len(request.Ids) == 0 {
		revision = 1 // clients open a connection with such a call, and no missed switch can make its answer wrong
	}
	for t, name := range request.Tables {
		held, table, err := s.find(b.clock, name, revision)
		if held == nil {
			return err
		}
		if err := cmp.Or(b.setModel(held.ModelOf(name), request.Tables[:t+1]), err); err != nil {
			return err
		}
		count := int(request.Counts[t])
		b.rowBytes += count * table.Width()
		if len(b.keys)+count > freshetv1.MaxLookupRows || b.rowBytes > freshetv1.MaxLookupBytes {
			return status.Errorf(codes.InvalidArgument, "ids: %d are too many for one lookup in table %q: ask for at most %d at a time",
				len(b.keys)+count, name, mostRows(table))
		}
		b.hasLayers = b.hasLayers || table.Dense()
		for range count {
			id := answer.Word(request.Ids, len(b.keys))
			key := table.Key(id)
			if p, isHeld := held.Locate(key); !isHeld {
				return status.Errorf(codes.FailedPrecondition, "ids: %d is in partition %d, outside shard %s of host %s: ask a host that holds it",
					id, p, s.shard, s.name)
			}
			b.keys = append(b.keys, key)
			b.tableOf = append(b.tableOf, table)
		}
	}
	return nil
}

// goodFor returns the time that is left from now, by the node's clock, until an answer stops being valid, or nil if it never does.
func (c callClock) goodFor(now, validUntil time.Duration) *durationpb.Duration {
	if validUntil == serving.Forever {
		return nil
	}
	return durationpb.New(validUntil - now - c.jump)
}

// find returns the shard and the named table, or a gRPC error.
func (s *Service) find(callClock callClock, name string, callersRevision uint64) (*shardRows, row.Table, error) {
	held := s.rows.Load()
	if held == nil {
		return nil, 0, s.Refuse(s.waiting())
	}
	if err := held.Node.Cluster.Trouble(); err != nil {
		return nil, 0, s.Refuse(err)
	}
	known, name := held.Catalog(), catalog.Recorded(name)
	if table, recorded := known.Table(name); recorded {
		return held, table, s.Refuse(held.CheckArrived(callClock.now, known, name, callersRevision))
	}
	// A catalog is only as fresh as the rows that it came with, so it is read again after the proof.
	if err := cmp.Or(held.Node.Ready(), held.ModelsReady(callClock.now(), known, name)); err != nil {
		return nil, 0, s.Refuse(err)
	}
	known = held.Catalog()
	if table, recorded := known.Table(name); recorded {
		return held, table, s.Refuse(held.CheckArrived(callClock.now, known, name, callersRevision))
	}
	return nil, 0, status.Errorf(codes.NotFound, "table: %q is unknown: use one of %q, or add it to the configuration", name, catalog.Choices(known.Names()))
}

// mostRows returns how many of a table's rows one answer may hold.
func mostRows(table row.Table) int {
	return min(freshetv1.MaxLookupRows, freshetv1.MaxLookupBytes/max(table.Width(), 1))
}

// Refuse turns a reason not to answer into the API's typed error. A gRPC error stays as it is, and so does nil.
func (s *Service) Refuse(reason error) error {
	if _, ok := reason.(interface{ GRPCStatus() *status.Status }); ok || reason == nil {
		return reason
	}
	switch reason.(type) {
	case *serving.Retired:
		return status.Error(codes.NotFound, reason.Error())
	case *serving.NoReleaseNamed:
		return status.Error(codes.FailedPrecondition, reason.Error())
	}
	detail := &freshetv1.NotReady{Host: s.name, Reason: reason.Error()}
	if notReady, ok := errors.AsType[*serving.NotReady](reason); ok {
		detail.Partition, detail.Age = uint32(notReady.Copy.Partition), durationpb.New(max(notReady.Age, 0))
		if held := s.rows.Load(); held != nil {
			detail.ReadyPartitions = numbers(held.ReadyPartitions(clock.Now(), notReady.Copy.Model))
		}
	}
	return notReadyError(detail)
}

func notReadyError(detail *freshetv1.NotReady) error {
	detail.Shorten()
	plain := status.Newf(codes.Unavailable, "host %s is not ready: %s", detail.Host, detail.Reason)
	detailed, err := plain.WithDetails(detail)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}

func numbers(partitions []partition.ID) (listed []uint32) {
	for _, p := range partitions {
		listed = append(listed, uint32(p))
	}
	return listed
}
