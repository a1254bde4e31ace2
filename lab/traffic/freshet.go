package traffic

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// untilUp repeats a dial or a call until it works or the context ends.
func untilUp[T any](ctx context.Context, dial func() (T, error)) (T, error) {
	for {
		connected, err := dial()
		if err == nil || !sleep(ctx, 100*time.Millisecond) {
			return connected, err
		}
	}
}

// FreshetPublisher is a Client and a Publisher made of Freshet's public client.
type FreshetPublisher struct{ *client.Publisher }

// DialPublisher opens a writer. Like the other dials, it waits for the cluster
// to come up until the context ends.
func DialPublisher(ctx context.Context, origins []string, writer string, options ...grpc.DialOption) (FreshetPublisher, error) {
	return untilUp(ctx, func() (FreshetPublisher, error) {
		publisher, err := client.NewPublisher(ctx, origins, writer, options...)
		return FreshetPublisher{publisher}, err
	})
}

// PublishWeights implements Client. Freshet's client does the rounding, as it does for any trainer.
func (p FreshetPublisher) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	// The lab makes room for its loads itself.
	whole := client.Batch{Table: b.Table, Bulk: b.Bulk, Paced: b.Bulk, Weights: b.Weights, IDs: make([]uint64, 0, len(b.Changes))}
	written := make([]int, 0, len(b.Changes))
	var deleted []int
	for i, change := range b.Changes {
		if change.Weights == nil {
			whole.Deletes = append(whole.Deletes, change.ID)
			deleted = append(deleted, i)
		} else {
			whole.IDs = append(whole.IDs, change.ID)
			written = append(written, i)
		}
	}
	receipt, err := p.Submit(ctx, whole)
	if err != nil {
		return nil, err
	}

	spare := spareValues.Get().(*roundedValues)
	spare.packed, spare.values = receipt.AppendValues(spare.packed[:0]), append(spare.values[:0], make([][]byte, len(b.Changes))...)
	for j, i := range written {
		width := len(spare.packed) / len(written)
		spare.values[i] = spare.packed[j*width:][:width]
	}
	rounded(Rounded{Values: spare.values, Step: receipt.Grid().Step, FinerShare: receipt.Grid().FinerShare})
	spareValues.Put(spare)

	if b.Acknowledged != nil {
		reportEarly(receipt, append(written, deleted...), b.Acknowledged)
	}
	versions, err := receipt.Wait()
	return inOrder(versions, written, deleted), err
}

type roundedValues struct {
	packed []byte
	values [][]byte
}

var spareValues = sync.Pool{New: func() any { return new(roundedValues) }}

// reportEarly passes on each origin node's acknowledgement as it comes. changeAt has the change for each of Freshet's places.
func reportEarly(receipt *client.Receipt, changeAt []int, acknowledged func(changes []int, versions []uint64)) {
	changes, ordered := make([]int, 0, len(changeAt)), make([]uint64, len(changeAt))
	for places, versions := range receipt.Acknowledged() {
		changes = changes[:0]
		for _, place := range places {
			changes = append(changes, changeAt[place])
			ordered[changeAt[place]] = versions[place]
		}
		acknowledged(changes, ordered)
	}
}

// inOrder takes Freshet's versions, which are for the writes and then the deletes, back to the places that those had.
func inOrder(versions []uint64, written, deleted []int) []uint64 {
	ordered := make([]uint64, len(versions))
	for j, i := range append(written, deleted...) {
		ordered[i] = versions[j]
	}
	return ordered
}

// Publish implements Publisher, for tables that are not dense.
func (p FreshetPublisher) Publish(ctx context.Context, table string, writes []Write) ([]uint64, error) {
	b := client.Batch{Table: table, Values: make([]byte, 0, len(writes)*len(writes[0].Value))}
	var written, deleted []int
	for i, write := range writes {
		if write.Value == nil {
			b.Deletes, deleted = append(b.Deletes, write.ID), append(deleted, i)
		} else {
			b.IDs, b.Values, written = append(b.IDs, write.ID), append(b.Values, write.Value...), append(written, i)
		}
	}
	versions, err := p.Publisher.Publish(ctx, b)
	return inOrder(versions, written, deleted), err
}

// FreshetReader is a Reader made of Freshet's public client.
type FreshetReader struct{ *client.Reader }

// DialReader connects to a region through its relays.
func DialReader(ctx context.Context, relays []string, options ...grpc.DialOption) (FreshetReader, error) {
	return untilUp(ctx, func() (FreshetReader, error) {
		reader, err := client.NewReader(ctx, relays, options...)
		return FreshetReader{reader}, err
	})
}

// Lookup implements Reader.
func (r FreshetReader) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	rows, err := r.Reader.Lookup(ctx, table, ids)
	return answersOf(rows), err
}

func answersOf(rows *client.Rows) []Answer {
	if rows == nil {
		return nil
	}
	answers := make([]Answer, len(rows.IDs))
	for i, id := range rows.IDs {
		answers[i] = Answer{ID: id, Version: rows.Versions[i], Value: rows.Value(i), Host: rows.Hosts[i], Failed: rows.Hosts[i] == ""}
	}
	return answers
}

// FreshetHost is a Host made of Freshet's public client.
type FreshetHost struct{ *client.Host }

// DialHost connects to one host, which need not be ready.
func DialHost(ctx context.Context, address string, options ...grpc.DialOption) (FreshetHost, error) {
	return untilUp(ctx, func() (FreshetHost, error) {
		host, err := client.DialHost(ctx, address, options...)
		return FreshetHost{Host: host}, err
	})
}

// Lookup implements Reader.
func (h FreshetHost) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	rows, err := h.Host.Lookup(ctx, table, ids)
	return answersOf(rows), err
}

// Scan implements Host.
func (h FreshetHost) Scan(ctx context.Context, table string, part client.Part, batch func([]Answer)) error {
	for rows, err := range h.ScanPart(ctx, table, part) {
		if err != nil {
			return err
		}
		batch(answersOf(rows))
	}
	return nil
}

// FreshetOrigin is an Origin made of Freshet's public client.
type FreshetOrigin struct{ *client.Origin }

// DialOrigin connects to the origin, for Finish.
func DialOrigin(ctx context.Context, origins []string, options ...grpc.DialOption) (FreshetOrigin, error) {
	return untilUp(ctx, func() (FreshetOrigin, error) {
		origin, err := client.DialOrigin(ctx, origins, options...)
		return FreshetOrigin{origin}, err
	})
}

// Lookup implements Reader.
func (o FreshetOrigin) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	rows, err := o.Read(ctx, table, ids)
	answers := make([]Answer, len(rows))
	for i, row := range rows {
		answers[i] = Answer{ID: ids[i], Version: row.Version, Value: row.Value}
	}
	return answers, err
}

// Versions implements Origin. It asks again for a page that fails.
func (o FreshetOrigin) Versions(ctx context.Context, table string, found func(id, version uint64)) error {
	for partition := range o.Partitions() {
		request := &freshetv1.ListRequest{Table: table, Partition: uint32(partition), WithoutValues: true}
		for more := true; more; more = request.From != 0 {
			page, err := untilUp(ctx, func() (*freshetv1.ListResponse, error) {
				limited, cancel := context.WithTimeout(ctx, publishTimeout)
				defer cancel()
				return o.List(limited, request)
			})
			if err != nil {
				return err
			}
			for i, id := range page.Ids {
				found(id, page.Versions[i])
			}
			request.From = page.Next
		}
	}
	return nil
}
