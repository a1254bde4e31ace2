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
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
)

// Lookup answers a batch, whole or not at all.
func (s *Service) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	start := clock.Now()
	response, err := s.lookup(ctx, start, request)
	if err == nil {
		s.rows.Load().Pacer.LookedUp(start)
	}
	s.metrics.record(len(request.Ids), clock.Now()-start, err)
	return response, err
}

func (s *Service) lookup(ctx context.Context, arrived time.Duration, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	callClock, err := s.clockFor(ctx, arrived, request.CallerTimeUs)
	if err != nil {
		return nil, err
	}
	held, table, err := s.find(callClock, request.Table)
	if err != nil {
		return nil, err
	}
	if most := mostRows(table); len(request.Ids) > most {
		return nil, status.Errorf(codes.InvalidArgument, "ids: %d are too many for one lookup in table %q: ask for at most %d at a time",
			len(request.Ids), request.Table, most)
	}
	b := held.batches.Get().(*batch)
	defer held.batches.Put(b)
	b.clock = callClock
	if outside, ok := b.fill(held, table, request.Ids); !ok {
		return nil, status.Errorf(codes.FailedPrecondition, "ids: %d is in partition %d, outside shard %s of host %s: ask a host that holds it",
			outside, partition.Of(table.Key(outside), len(held.copies)), s.shard, s.name)
	}
	response := &freshetv1.LookupResponse{
		Versions: make([]uint64, len(request.Ids)), Found: make([]bool, len(request.Ids)), Host: s.name, Region: held.region,
	}
	if table.Dense() {
		err = b.readLayers(ctx, table, response)
	} else {
		err = b.readRows(ctx, table, response)
	}
	if err != nil {
		return nil, s.Refuse(err)
	}
	response.GoodFor = callClock.goodFor(b.reader.Expiry())
	response.Checksum = b.sum.OfLookup(request, response)
	return response, nil
}

// goodFor returns the time that is left until an answer's expiry, or nil if it has none.
func (c callClock) goodFor(expiry time.Duration) *durationpb.Duration {
	if expiry == serving.NoExpiry {
		return nil
	}
	return durationpb.New(expiry - c.now())
}

// find returns the shard and the named table, or a gRPC error.
func (s *Service) find(callClock callClock, name string) (*shardRows, row.Table, error) {
	held := s.rows.Load()
	if held == nil {
		return nil, 0, s.Refuse(s.waiting())
	}
	if err := held.Node.Cluster.Trouble(); err != nil {
		return nil, 0, s.Refuse(err)
	}
	if table, recorded := held.Node.Replica.Catalog().Table(name); recorded {
		return held, table, nil
	}
	// A catalog is only as fresh as the rows that it came with, so it is read again after the proof.
	if err := cmp.Or(held.Node.Ready(), held.Node.Replica.Ready(callClock.now())); err != nil {
		return nil, 0, s.Refuse(err)
	}
	known := held.Node.Replica.Catalog()
	if table, recorded := known.Table(name); recorded {
		return held, table, nil
	}
	return nil, 0, status.Errorf(codes.NotFound, "table: %q is unknown: use one of %q, or add it to the configuration", name, known.Names())
}

// mostRows returns how many of a table's rows one answer may hold.
func mostRows(table row.Table) int {
	return min(freshetv1.MaxLookupRows, freshetv1.MaxLookupBytes/max(table.Width(), 1))
}

// Refuse turns a reason not to answer into the API's typed error. A gRPC error stays as it is.
func (s *Service) Refuse(reason error) error {
	if _, ok := reason.(interface{ GRPCStatus() *status.Status }); ok {
		return reason
	}
	detail := &freshetv1.NotReady{Host: s.name, Reason: reason.Error()}
	if notReady, ok := errors.AsType[*serving.NotReady](reason); ok {
		detail.Partition, detail.Age = uint32(notReady.Copy.Partition), durationpb.New(max(notReady.Age, 0))
		detail.ReadyPartitions = s.readyPartitions()
	}
	refusal, err := status.Newf(codes.Unavailable, "host %s is not ready: %v", s.name, reason).WithDetails(detail)
	if err != nil {
		return status.Errorf(codes.Unavailable, "host %s is not ready: %v", s.name, reason)
	}
	return refusal.Err()
}

func (s *Service) readyPartitions() (ready []uint32) {
	if held, now := s.rows.Load(), clock.Now(); held != nil {
		for _, p := range held.holds {
			if held.copies[p].Ready(now) == nil {
				ready = append(ready, uint32(p))
			}
		}
	}
	return ready
}

// batch is what one lookup works with. Batches are used again.
type batch struct {
	reader *serving.Reader
	clock  callClock
	keys   []row.Key
	sum    answer.Sum
}

// fill takes the keys of some ids, unless it meets one that is outside the shard.
func (b *batch) fill(held *shardRows, table row.Table, ids []uint64) (outside uint64, ok bool) {
	b.keys = b.keys[:0]
	b.sum.Reset()
	for _, id := range ids {
		key := table.Key(id)
		if held.copies[partition.Of(key, len(held.copies))] == nil {
			return id, false
		}
		b.keys = append(b.keys, key)
	}
	return 0, true
}

func (b *batch) readRows(ctx context.Context, table row.Table, response *freshetv1.LookupResponse) (err error) {
	width := table.Width()
	response.Values, err = answerBuffer(ctx, len(b.keys), width*len(b.keys))
	if err != nil {
		return err
	}
	return b.reader.Lookup(b.clock.now, partition.FirstRelease, table, b.keys, func(i int, r row.Row) {
		response.Versions[i], response.Found[i] = uint64(r.Version), !r.Deleted()
		into := response.Values[i*width:][:width]
		clear(into[copy(into, r.Value):])
		b.sum.Add(table, r)
		b.sum.Pad(width - len(r.Value))
	})
}

// readLayers copies after the locks are gone, since a layer is replaced and never written to.
func (b *batch) readLayers(ctx context.Context, table row.Table, response *freshetv1.LookupResponse) (err error) {
	layers, size := make([][]byte, len(response.Versions)), 0
	response.Lengths = make([]uint32, len(layers))
	if err := b.reader.Lookup(b.clock.now, partition.FirstRelease, table, b.keys, func(i int, r row.Row) {
		response.Versions[i], response.Found[i] = uint64(r.Version), !r.Deleted()
		layers[i], response.Lengths[i] = r.Value, uint32(len(r.Value))
		size += len(r.Value)
		b.sum.Add(table, r)
	}); err != nil {
		return err
	}
	if size > freshetv1.MaxLookupBytes {
		return status.Errorf(codes.InvalidArgument, "ids: these layers come to %d bytes, and an answer holds %d: ask for fewer at a time",
			size, freshetv1.MaxLookupBytes)
	}
	response.Values, err = joinLayers(ctx, layers)
	return err
}

// joinLayers copies layers into an answer's buffer.
func joinLayers(ctx context.Context, layers [][]byte) ([]byte, error) {
	size := 0
	for _, layer := range layers {
		size += len(layer)
	}
	values, err := answerBuffer(ctx, len(layers), size)
	if err != nil {
		return nil, err
	}
	values = values[:0]
	for _, layer := range layers {
		values = append(values, layer...)
	}
	return values, nil
}
