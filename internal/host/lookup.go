package host

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/clock"
	"github.com/larkfeed/freshet/internal/partition"
	"github.com/larkfeed/freshet/internal/replica"
	"github.com/larkfeed/freshet/internal/row"
)

// Lookup answers a batch, whole or not at all.
func (h *host) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	start := clock.Now()
	response, err := h.lookup(ctx, request)
	h.metrics.record(len(request.Ids), clock.Now()-start, err)
	return response, err
}

func (h *host) lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	held, table, err := h.find(ctx, request.Table)
	if err != nil {
		return nil, err
	}
	if most := mostRows(table); len(request.Ids) > most {
		return nil, status.Errorf(codes.InvalidArgument, "ids: %d are too many for one lookup in table %q: ask for at most %d at a time",
			len(request.Ids), request.Table, most)
	}
	b := batches.Get().(*batch)
	defer batches.Put(b)
	if outside, ok := b.sort(held, table, request.Ids); !ok {
		return nil, status.Errorf(codes.FailedPrecondition, "ids: %d is in partition %d, outside shard %s of host %s: ask a host that holds it",
			outside, partition.Of(table.Key(outside), len(held.copies)), h.options.Shard, h.name)
	}
	response := &freshetv1.LookupResponse{
		Versions: make([]uint64, len(request.Ids)), Found: make([]bool, len(request.Ids)), Host: h.name,
	}
	if table.Dense() {
		err = b.readLayers(held, table, response)
	} else {
		err = b.readRows(held, table, response)
	}
	if err != nil {
		return nil, h.refuse(err)
	}
	return response, nil
}

// find returns the shard and the named table, or a gRPC error.
func (h *host) find(ctx context.Context, name string) (*shard, row.Table, error) {
	held := h.shard.Load()
	if held == nil {
		return nil, 0, h.refuse(h.directory.waiting())
	}
	table, ok := h.directory.table(ctx, name)
	if !ok {
		return nil, 0, status.Errorf(codes.NotFound, "table: %q is unknown: use one of %q, or add it to the configuration",
			name, slices.Sorted(maps.Keys(h.directory.cluster.Load().tables)))
	}
	return held, table, nil
}

// mostRows returns how many of a table's rows one answer may hold.
func mostRows(table row.Table) int {
	return min(freshetv1.MaxLookupRows, freshetv1.MaxLookupBytes/max(table.Width(), 1))
}

// refuse turns a reason not to answer into the API's typed error. A gRPC error stays as it is.
func (h *host) refuse(reason error) error {
	if _, ok := reason.(interface{ GRPCStatus() *status.Status }); ok {
		return reason
	}
	detail := &freshetv1.NotReady{Host: h.name, Reason: reason.Error()}
	if notReady, ok := errors.AsType[*replica.NotReady](reason); ok {
		detail.Partition, detail.Age = uint32(notReady.Partition), durationpb.New(max(notReady.Age, 0))
	}
	refusal, err := status.Newf(codes.Unavailable, "host %s is not ready: %v", h.name, reason).WithDetails(detail)
	if err != nil {
		return status.Errorf(codes.Unavailable, "host %s is not ready: %v", h.name, reason)
	}
	return refusal.Err()
}

// batch is a lookup's keys, sorted by partition so that each copy is locked once.
type batch struct {
	// parts is indexed as shard.holds is.
	parts []part
}

type part struct {
	keys []row.Key
	// places says where in the request each key was.
	places []int32
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// sort fills the batch, unless it meets an id that is outside the shard.
func (b *batch) sort(held *shard, table row.Table, ids []uint64) (outside uint64, ok bool) {
	b.parts = slices.Grow(b.parts[:0], len(held.holds))[:len(held.holds)]
	for i, old := range b.parts {
		b.parts[i] = part{old.keys[:0], old.places[:0]}
	}
	for place, id := range ids {
		key := table.Key(id)
		p := partition.Of(key, len(held.copies))
		if held.copies[p] == nil {
			return id, false
		}
		into := &b.parts[p-held.holds[0]]
		into.keys, into.places = append(into.keys, key), append(into.places, int32(place))
	}
	return 0, true
}

// read fills in the response's versions, and calls keep with each value,
// under the lock that keeps it from being torn.
func (b *batch) read(held *shard, table row.Table, response *freshetv1.LookupResponse, keep func(place int, value []byte)) error {
	var places []int32
	found := func(i int, r row.Row) {
		place := int(places[i])
		response.Versions[place], response.Found[place] = uint64(r.Version), !r.Deleted()
		keep(place, r.Value)
	}
	for i, part := range b.parts {
		if places = part.places; len(places) == 0 {
			continue
		}
		if err := held.copies[held.holds[i]].Lookup(clock.Now, table, part.keys, found); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) readRows(held *shard, table row.Table, response *freshetv1.LookupResponse) error {
	width := table.Width()
	response.Values = *valueBuffers.Get(width * len(response.Versions))
	return b.read(held, table, response, func(place int, value []byte) {
		into := response.Values[place*width:][:width]
		clear(into[copy(into, value):])
	})
}

// readLayers copies after the locks are gone, since a layer is replaced and never written to.
func (b *batch) readLayers(held *shard, table row.Table, response *freshetv1.LookupResponse) error {
	layers, size := make([][]byte, len(response.Versions)), 0
	response.Lengths = make([]uint32, len(layers))
	if err := b.read(held, table, response, func(place int, value []byte) {
		layers[place], response.Lengths[place] = value, uint32(len(value))
		size += len(value)
	}); err != nil {
		return err
	}
	if size > freshetv1.MaxLookupBytes {
		return status.Errorf(codes.InvalidArgument, "ids: these layers come to %d bytes, and an answer holds %d: ask for fewer at a time",
			size, freshetv1.MaxLookupBytes)
	}
	response.Values = (*valueBuffers.Get(size))[:0]
	for _, layer := range layers {
		response.Values = append(response.Values, layer...)
	}
	return nil
}
