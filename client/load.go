package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

const (
	// reserveTimeout is how long a load waits for group 0 to have a leader.
	reserveTimeout = 2 * time.Minute
	// endLoadTimeout is short, since the origin also forgets a load that falls silent.
	endLoadTimeout = time.Second
)

// Load is bulk work, such as an import, that the cluster paces so that no region
// passes the staleness bound. It is safe for concurrent use.
type Load struct {
	origin  *Origin
	id      uint64
	options LoadOptions
	pacedBy atomic.Pointer[string]

	// turn lets one caller ask at a time, and guards what follows.
	turn         *semaphore.Weighted
	nextCall     time.Time
	bytesGranted uint64
}

// LoadOptions say how a load appears in the cluster's status.
type LoadOptions struct {
	Name string
	// Progress, if set, returns how much of the load is done, from 0 to 1.
	Progress func() float64
}

// BeginLoad announces a load. Call it before publishing anything: a load that begins in an empty cluster is not paced.
func (o *Origin) BeginLoad(ctx context.Context, options LoadOptions) (*Load, error) {
	l := o.newLoad(options)
	if _, err := l.call(ctx, &freshetv1.ReserveRequest{}); err != nil {
		return nil, err
	}
	return l, nil
}

func (o *Origin) newLoad(options LoadOptions) *Load {
	l := &Load{origin: o, id: rand.Uint64(), options: options, turn: semaphore.NewWeighted(1)}
	l.pacedBy.Store(new(string))
	return l
}

// End takes the load out of the cluster's status.
func (l *Load) End() { l.end(context.Background()) }

func (l *Load) end(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, endLoadTimeout)
	defer cancel()
	_, _ = l.call(ctx, &freshetv1.ReserveRequest{Finished: true})
}

// PacedBy returns the region that last held the load back, or "".
func (l *Load) PacedBy() string { return *l.pacedBy.Load() }

// Parts cuts a batch into parts, and yields each once the regions have room for it, which may take minutes.
// Publish each part at once. The parts are marked as Bulk and Paced, and share b's memory. A batch of no rows is one part.
func (l *Load) Parts(ctx context.Context, b Batch) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		// The origin sees one part at a time, so it could not refuse an id that is in two.
		if err := (batch.Batch{IDs: b.IDs, Deletes: b.Deletes}).CheckDistinct(); err != nil {
			yield(Batch{}, err)
			return
		}
		for done := 0; ; {
			part, err := l.nextPart(ctx, b, done)
			done += len(part.IDs) + len(part.Deletes)
			if !yield(part, err) || err != nil || done == len(b.IDs)+len(b.Deletes) {
				return
			}
		}
	}
}

// nextPart waits for room for some of the rows after the first done. Writes come before deletes.
func (l *Load) nextPart(ctx context.Context, b Batch, done int) (Batch, error) {
	part := Batch{Table: b.Table, RoundedTo: b.RoundedTo, Bulk: true, Paced: true, Rollback: b.Rollback}
	if writes := len(b.IDs); done < writes {
		width, err := l.rowBytes(ctx, b)
		if err != nil {
			return Batch{}, err
		}
		count, err := l.Reserve(ctx, b.Table, writes-done, width)
		if err != nil {
			return Batch{}, err
		}
		part.IDs = b.IDs[done:][:count]
		part.Values = someRows(b.Values, writes, done, count)
		part.Weights = someRows(b.Weights, writes, done, count)
		part.Importance = someRows(b.Importance, writes, done, count)
	} else {
		deletes := b.Deletes[done-writes:]
		count, err := l.Reserve(ctx, b.Table, len(deletes), 0)
		if err != nil {
			return Batch{}, err
		}
		part.Deletes = deletes[:count]
	}
	if b.sum != 0 {
		// In this order, one checksum or the other covers the rows at every moment.
		part = part.Summed()
		if b.sum != b.checksum() {
			return Batch{}, errOwnCopyDamaged
		}
	}
	return part, nil
}

// rowBytes returns the published size of each of a batch's writes, of which it must have some.
func (l *Load) rowBytes(ctx context.Context, b Batch) (int, error) {
	table, err := l.origin.table(ctx, b.Table)
	if err != nil {
		return 0, err
	}
	rows := len(b.IDs)
	if len(b.Values)%rows != 0 || len(b.Weights)%rows != 0 || len(b.Importance)%rows != 0 {
		return 0, errors.New("the batch's values, weights or hints do not divide among its ids: give as many for each id")
	}
	if table.Dimension > 0 {
		return table.Width(), nil
	}
	weightBytes := len(Encode(nil, table.Format, []float32{0}))
	return (len(b.Values) + weightBytes*len(b.Weights)) / rows, nil
}

// someRows returns count rows from first on, of a column that has so many rows in all.
func someRows[T any](column []T, rows, first, count int) []T {
	width := len(column) / rows
	return column[first*width:][:count*width]
}

// Reserve waits until at least one of some rows may be published, and returns how many may. It is for rows that are in no Batch.
func (l *Load) Reserve(ctx context.Context, table string, rows, rowBytes int) (int, error) {
	if rows == 0 {
		return 0, nil
	}
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer l.turn.Release(1)
	for {
		select {
		case <-time.After(time.Until(l.nextCall)):
		case <-ctx.Done():
			return 0, fmt.Errorf("wait for room on the links: %w", ctx.Err())
		}
		request := &freshetv1.ReserveRequest{Table: table, Rows: uint32(rows), RowBytes: uint32(rowBytes)}
		if l.PacedBy() == "" { // otherwise the rows of loads that have ended may be on their way too
			request.BytesGranted = new(l.bytesGranted)
		} else {
			request.BytesGrantedWhileHeld = new(l.bytesGranted)
		}
		granted, err := l.call(ctx, request)
		if err != nil {
			return 0, err
		}
		l.bytesGranted += granted.Bytes
		l.nextCall = time.Now().Add(granted.RetryAfter.AsDuration())
		if granted.PacedBy != "" {
			l.pacedBy.Store(&granted.PacedBy)
		}
		if granted.Rows > 0 {
			return min(int(granted.Rows), rows), nil
		}
		if granted.Stalled {
			return 0, fmt.Errorf("region %s has had no room for twice the staleness bound, and is not catching up: "+
				"slow the training or raise that region's budget, and load the rows again", granted.PacedBy)
		}
	}
}

func (l *Load) call(ctx context.Context, request *freshetv1.ReserveRequest) (response *freshetv1.ReserveResponse, err error) {
	request.Load, request.Name = l.id, l.options.Name
	if l.options.Progress != nil {
		request.Progress = new(min(max(l.options.Progress(), 0), 1))
	}
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	err = l.origin.leaders.Do(ctx, 0, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		response, err = freshetv1.NewBulkServiceClient(leader).Reserve(ctx, request)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("ask the origin for room on the links: %w", err)
	}
	return response, nil
}
