package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// ErrFenced says that a newer Publisher has opened the same writer.
// This one will never publish again.
var ErrFenced = errors.New("another publisher has taken over this writer: stop this trainer")

var (
	errClosed         = errors.New("the publisher is closed")
	errOwnCopyDamaged = errors.New("the publisher's copy of the rows was damaged in memory: publish them again, and check this machine's memory")
)

// Batch is a set of changes to one table, of any size. No id may appear twice.
type Batch struct {
	Table string
	// IDs are the rows to write. For a table of dense layers, at most one.
	IDs []uint64
	// Values holds those rows end to end, as [Encode] makes them. If the table
	// has a [Grid], what is published is a copy that is rounded to it.
	Values []byte
	// Weights may be given in place of Values: the rows' true weights, end to end.
	// The grid is then applied before the format has lost any bits.
	Weights []float32
	// RoundedTo, unless nil, says that Values is already on that grid, and is to be published
	// bit for bit. [Publisher.Round] sets it. To keep any bytes from being rounded, use &Grid{}.
	RoundedTo *Grid
	// Deletes are the rows to delete.
	Deletes []uint64
	// Importance is empty, or for each of IDs a hint from 0 (none) upward.
	// With hints, a full link favours the rows that the trainer says matter: in one test, 1,052 of their versions arrived against 458 of
	// the others'. There are none by default because the distance that a row moved needs no help from the trainer, and hints make a
	// table staler on average, by an amount that was not measured. Give them if the trainer has a better measure. See
	// journal/a-cold-start.md.
	Importance []float32
	// Bulk marks an import or a first load. Its rows wait for room on the links, unless it is Paced already, so that they
	// make no host refuse. And `precision: auto` does not take it for the pace of training, and coarsen the grid.
	// The gain was not measured. It is off by default because auto must count ordinary training. Turn it on for any load that is not
	// training. See journal/steering-the-grid.md.
	Bulk bool
	// Paced says that the cluster has granted room for the rows. [Load.Parts] sets it.
	// A release that is live in no region takes no other writes.
	Paced bool
	// Rollback says that the rows go back to values that were published before. The table's guards and the origin's capacity do not apply to it.
	Rollback bool

	// sum is from Summed, or zero.
	sum uint64
}

// Summed returns b under a checksum of its table, ids, Values and deletes, for a batch that waits before it is
// submitted. Submit makes its own checksums, and then refuses the batch if any of those has changed.
func (b Batch) Summed() Batch {
	b.sum = b.checksum()
	return b
}

func (b Batch) checksum() uint64 {
	return batch.Batch{IDs: b.IDs, Values: b.Values, Deletes: b.Deletes}.ToRows(catalog.Recorded(b.Table)).Checksum
}

// Publisher is a trainer's connection to the origin. It is safe for concurrent use.
//
// It retries through failures and changes of leader, and each batch takes effect
// at most once. A table's batches take effect in the order in which their calls began. None waits for an earlier
// Bulk batch, which instead leaves out the rows that later ones have published, and returns their versions for those.
//
// A batch that has returned an error may have been published, but never over a publish
// of any writer that begins after that return. If its context is cancelled while the origin does
// not answer, the error therefore waits until the requests that were sent have expired: for up to
// 10 seconds, or longer on a path that has proved slower. It never waits beyond the context's deadline.
type Publisher struct {
	origin *Origin
	lanes  []*lane // by group
	order  order
	life   context.Context
	stop   context.CancelFunc
	active sync.WaitGroup
	writer string
}

// NewPublisher opens a writer, given the address of one or more origin nodes.
// Once it returns, earlier publishers of that writer are fenced. So give a
// trainer the name of the one that it replaces, and trainers that work side by
// side different names. ctx bounds only the opening.
func NewPublisher(ctx context.Context, origins []string, writer string, options ...grpc.DialOption) (*Publisher, error) {
	origin, err := DialOrigin(ctx, origins, options...)
	if err != nil {
		return nil, err
	}
	epoch, err := origin.leaders.OpenWriter(ctx, writer, origin.shape.Groups)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open writer %q: %w", writer, publishError(err)), origin.Close())
	}
	life, stop := context.WithCancel(context.Background())
	p := &Publisher{origin: origin, life: life, stop: stop, writer: writer}
	shared := new(allowance)
	for group := range origin.shape.Groups {
		l := &lane{group: group, writer: writer, epoch: epoch, stampSum: batch.NewStamp(writer, epoch).Checksum, allowance: shared}
		p.lanes = append(p.lanes, l)
		p.active.Go(func() { l.run(life, origin.leaders) })
	}
	return p, nil
}

// Epoch returns the one in which the writer was opened.
func (p *Publisher) Epoch() uint64 { return p.lanes[0].epoch }

// Close gives up on all batches that are still unacknowledged. It returns once those
// that were sent have been answered or have expired, so none lands over a later publish.
func (p *Publisher) Close() error {
	for _, l := range p.lanes {
		l.stopSending()
	}
	for _, l := range p.lanes {
		l.settle()
	}
	p.stop()
	p.active.Wait()
	return p.origin.Close()
}

// Tables returns the cluster's tables, as last heard.
func (p *Publisher) Tables() []Table { return p.origin.Tables() }

// Publish is [Publisher.Submit] and then [Receipt.Wait].
func (p *Publisher) Publish(ctx context.Context, b Batch) (versions []uint64, err error) {
	receipt, err := p.Submit(ctx, b)
	if err != nil {
		return make([]uint64, len(b.IDs)+len(b.Deletes)), err
	}
	return receipt.Wait()
}

// Submit checks a batch, rounds a copy to the table's grid and queues it. After an
// error nothing has been sent. Each origin node takes its rows at its own pace, and up to 64 MiB
// wait for those that are slow. Beyond that it blocks, which is how an overloaded origin slows a trainer.
// The same bytes are retried, even if the grid changes, until they are acknowledged or ctx ends.
//
// For a Bulk batch it also blocks until the regions have had room for every row, which may take
// minutes. If that wait fails after some rows have been sent, the error is the receipt's.
func (p *Publisher) Submit(ctx context.Context, b Batch) (*Receipt, error) {
	at := p.order.take(catalog.Recorded(b.Table), b.Bulk, len(p.lanes))
	defer p.order.release(at)
	if b.Bulk && !b.Paced {
		return p.submitPaced(ctx, b, at)
	}
	return p.submit(ctx, b, at)
}

func (p *Publisher) submit(ctx context.Context, b Batch, at *place) (*Receipt, error) {
	pieces, used, areIntact, err := p.cut(ctx, b)
	if err != nil {
		return nil, err
	}
	receipt := &Receipt{table: b.Table, rows: len(b.IDs) + len(b.Deletes), grid: used, pieces: pieces, parts: make([]*part, len(pieces))}
	recorded := catalog.Recorded(b.Table)
	for i, piece := range pieces {
		rows := piece.ToRows(recorded)
		if rows.Table != b.Table {
			rows.NamesRelease = new(true)
		}
		receipt.parts[i] = &part{ctx: ctx, rows: rows, number: i}
		receipt.bytes += len(piece.Values)
	}
	if !areIntact() || b.sum != 0 && b.sum != b.checksum() {
		return nil, errOwnCopyDamaged
	}
	at.awaitTurn(ctx)
	submitted, unsent := newSubmission(ctx, len(pieces), p.lanes), make(offers, 0, len(pieces))
	defer unsent.flush()
	for i := range pieces {
		receipt.parts[i].batch = submitted
		p.lanes[pieces[i].Group].push(receipt.parts[i], at.passageOf(&pieces[i], &receipt.leftOut), &unsent)
	}
	return receipt, nil
}

// cut returns a batch's checked and rounded parts, and the grid that they are on.
// Once the parts have their checksums, areIntact says whether those cover the right rows.
func (p *Publisher) cut(ctx context.Context, b Batch) (pieces []batch.Part, used Grid, areIntact func() bool, err error) {
	table, err := p.origin.table(ctx, b.Table)
	if err != nil {
		return nil, used, nil, err
	}
	shape, partRows := p.origin.shape, batch.PartRows(table.id())
	if onlyWeights := len(b.Weights) > 0 && len(b.Values) == 0 && b.RoundedTo == nil; onlyWeights && table.Dimension > 0 {
		whole, used := b.in(table), p.origin.grid(b.Table)
		if pieces, err = whole.SplitWeights(b.Weights, grid.Grid(used), shape, partRows); err != nil {
			return nil, used, nil, fmt.Errorf("publish to %s: %w", b.Table, err)
		}
		isDamaged := func(piece batch.Part) bool { return !piece.AsRounded() || !piece.HasIDsOf(whole) }
		return pieces, used, func() bool { return !slices.ContainsFunc(pieces, isDamaged) }, nil
	}
	whole, used, err := p.prepare(ctx, b)
	if err != nil {
		return nil, used, nil, err
	}
	pieces = whole.Split(shape, partRows)
	isDamaged := func(piece batch.Part) bool { return !piece.Matches(whole) }
	return pieces, used, func() bool { return !slices.ContainsFunc(pieces, isDamaged) && whole.AsRounded() }, nil
}

func publishError(err error) error {
	if stopped := asRolledBack(err); stopped != nil {
		return stopped
	}
	if status.Code(err) == codes.FailedPrecondition {
		return fmt.Errorf("%w (%s)", ErrFenced, status.Convert(err).Message())
	}
	return asGuardError(err)
}
