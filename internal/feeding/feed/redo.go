package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A partition can gather what it receives for a redo log, which package checkpoint keeps on
// disk. Replaying the log's batches on the rows that it began with repeats the changes (replay.go).
//
// Every change of a row is gathered: blocks, dense layers, drops, an audit's repairs, a refill and an override's new versions.
// A frontier is logged only if the steps account for all that Partition.Changed has counted, so
// a change that was made in any other way cannot be followed by a frontier that covers it.
//
// Damage in memory is not logged, and the disk keeps the rows and the frontier that the copy gives up. The two may then
// differ in a block's bases. So the copy goes on with plain rows, which need none, until the next checkpoint.

// redo is the changes that have been gathered since TakeRedo.
type redo struct {
	steps redoQueue
	// borrowed is what the steps take beyond the partition's own share.
	borrowed int64
	// changed is what Partition.Changed would be if all changes were in the steps.
	changed int64
	// plain is not nil while rows must be logged without bases.
	plain *plainEncoder
	// startedOver says that the copy has discarded damage since StartRedo.
	startedOver bool
	// restamp, unless nil, is a last step that is still growing. restampBytes is what such steps take of the queue.
	restamp      *wire.RedoRestamp
	restampBytes int64

	// What the earlier batches have said.
	frontier row.Version
	tables   int
	history  history.History
}

type plainEncoder struct {
	coding.Encoder
	changes []coding.Change
	block   []byte
}

// The steps wait in memory for the disk. They may always take a small share of the rows' size, within these limits.
// Beyond that they borrow from the node's spare memory; see Memory.lendToRedo.
const (
	redoShare      = 64
	leastRedoBytes = 4 << 20
	mostRedoBytes  = 256 << 20
)

// StartRedo has changes gathered as plain rows from now on. Those can be replayed on a checkpoint that is written meanwhile.
// What has been gathered already is kept.
func (p *Partition) StartRedo() {
	if p.redo == nil {
		p.redo = &redo{changed: p.Changed, frontier: p.Rows.Frontier, tables: len(p.Rows.Tables()), history: p.Rows.History}
	}
	p.redo.plain, p.redo.startedOver = &plainEncoder{}, false
}

// RedoBlocks has blocks gathered as they arrived from now on, bases or not, unless the copy has started over since StartRedo.
func (p *Partition) RedoBlocks() {
	if p.redo != nil && !p.redo.startedOver {
		p.redo.plain = nil
	}
}

// RedoIsPlain reports whether changes are being gathered as plain rows.
func (p *Partition) RedoIsPlain() bool { return p.redo != nil && p.redo.plain != nil }

// startRedoOver follows the discarding of damage.
func (p *Partition) startRedoOver() {
	if p.redo != nil {
		p.redo.plain, p.redo.startedOver = &plainEncoder{}, true
	}
}

// StopRedo forgets what was gathered, and gathers no more.
func (p *Partition) StopRedo() {
	if p.redo != nil {
		p.borrowForRedo(0)
	}
	p.redo = nil
}

// borrowForRedo takes so many bytes in place of those that the steps had borrowed, and reports whether the node can spare them.
func (p *Partition) borrowForRedo(bytes int64) bool {
	more := bytes - p.redo.borrowed
	p.redo.borrowed = bytes
	return more == 0 || p.account.memory.lendToRedo(more)
}

// gathers reports whether a change that added so much to Changed is to be gathered. It ends the log if the disk has fallen behind.
// Restamps do not count for that: an override comes faster than any link, and takes only restampedRowBytes of a row.
func (p *Partition) gathers(changed int64) bool {
	if p.redo == nil || changed == 0 {
		return false
	}
	share := min(max(p.account.rows/redoShare, leastRedoBytes), mostRedoBytes)
	if !p.borrowForRedo(max(p.redo.steps.bytes-p.redo.restampBytes-share, 0)) {
		p.StopRedo()
	}
	return p.redo != nil
}

// gatherRedo follows the merge and the check of rows that added so much to Changed. block is what they were decoded from, or nil for a dense layer.
func (p *Partition) gatherRedo(table *rowset.Table, arrived arrivedRows, block *wire.Rows, changed int64) {
	if !p.gathers(changed) {
		return
	}
	if table.ID().Dense() || p.Rows.Damaged() { // each row then keeps the checksum that it came with, which a damaged one fails
		for i, r := range arrived.rows {
			p.redo.add(p.rowStep(table, r, arrived.sum(table, i)), 0)
		}
		p.redo.changed += changed
		return
	}
	if p.redo.plain != nil {
		block = p.redo.plain.encode(table.ID(), arrived.rows)
	}
	p.redo.add(&wire.RedoStep{Frontier: uint64(p.Rows.Frontier), Change: &wire.RedoStep_Rows{Rows: block}}, changed)
}

// gatherRow is gatherRedo for a row that was merged by itself.
func (p *Partition) gatherRow(table *rowset.Table, r row.Row, sum row.Sum, changed int64) {
	if p.gathers(changed) {
		p.redo.add(p.rowStep(table, r, sum), changed)
	}
}

// gatherRepair is gatherRow for a row that has replaced one of any version.
func (p *Partition) gatherRepair(table *rowset.Table, r row.Row, sum row.Sum, replaced row.Version, changed int64) {
	if p.gathers(changed) {
		step := p.rowStep(table, r, sum)
		step.Repairs = new(uint64(replaced))
		p.redo.add(step, changed)
	}
}

func (p *Partition) rowStep(table *rowset.Table, r row.Row, sum row.Sum) *wire.RedoStep {
	piece := &wire.Piece{Table: uint64(table.ID()), Key: uint64(r.Key), Version: uint64(r.Version), Data: r.Value, Checksum: uint64(sum)}
	return &wire.RedoStep{Frontier: uint64(p.Rows.Frontier), Change: &wire.RedoStep_Row{Row: piece}}
}

// restampedRowBytes is a key and half a checksum.
const restampedRowBytes = 12

// gatherRestamp is gatherRow for a row that has kept its value.
func (p *Partition) gatherRestamp(table *rowset.Table, restamped row.Row, sum row.Sum, changed int64) {
	if !p.gathers(changed) {
		return
	}
	r := p.redo
	if r.restamp.GetTable() != uint64(table.ID()) || r.restamp.GetVersion() != uint64(restamped.Version) {
		r.endRestamp()
		r.restamp = &wire.RedoRestamp{Table: uint64(table.ID()), Version: uint64(restamped.Version)}
	}
	r.restamp.Keys = append(r.restamp.Keys, uint64(restamped.Key))
	r.restamp.Sums = append(r.restamp.Sums, uint32(sum))
	r.changed += changed
}

func (r *redo) endRestamp() {
	if restamp := r.restamp; restamp != nil {
		r.restamp = nil
		r.restampBytes += restampedRowBytes * int64(len(restamp.Keys))
		r.add(&wire.RedoStep{Change: &wire.RedoStep_Restamp{Restamp: restamp}}, 0)
	}
}

// gatherDrop is gatherRedo for a drop.
func (p *Partition) gatherDrop(table *rowset.Table, version row.Version, changed int64) {
	if p.redo != nil {
		p.redo.add(&wire.RedoStep{Change: &wire.RedoStep_Drop{Drop: &wire.Drop{Table: uint64(table.ID()), Version: uint64(version)}}}, changed)
	}
}

func (r *redo) add(step *wire.RedoStep, changed int64) {
	r.endRestamp()
	r.steps.add(step)
	r.changed += changed
}

// encode returns a block that is good until the next call.
func (e *plainEncoder) encode(table row.Table, rows []row.Row) *wire.Rows {
	e.changes = e.changes[:0]
	for _, r := range rows {
		e.changes = append(e.changes, coding.Change{Row: r})
	}
	e.block = e.Append(e.block[:0], table, e.changes)
	return &wire.Rows{Table: uint64(table), Block: e.block}
}

// TakeRedo returns the changes since the last call, if there were any. The history and the tables come in the first batch,
// and the frontier in the last, so that a log may end after any of them.
// If any is missing, it reports that the log is not complete, and gathers no more.
// A damaged copy cannot trust its frontier, so it keeps its changes until it has started over.
func (p *Partition) TakeRedo() (_ []RedoBatch, complete bool) {
	r, rows := p.redo, p.Rows
	if r == nil || r.changed != p.Changed {
		p.StopRedo()
		return nil, false
	}
	if rows.Damaged() {
		return nil, true
	}
	r.endRestamp()
	closing := &wire.RedoBatch{Frontier: uint64(rows.Frontier), Horizon: uint64(rows.Horizon), Restamped: uint64(rows.Restamped)}
	opening := &wire.RedoBatch{}
	if len(rows.Tables()) != r.tables {
		for _, table := range rows.Tables() {
			opening.Tables = append(opening.Tables, uint64(table.ID()))
		}
	}
	if !slices.Equal(rows.History.Terms, r.history.Terms) || rows.History.Restamped != r.history.Restamped {
		opening.History = encodeHistory(rows)
	}
	if r.steps.bytes == 0 && rows.Frontier == r.frontier && opening.Tables == nil && opening.History == nil {
		return nil, true
	}
	r.frontier, r.tables, r.history = rows.Frontier, len(rows.Tables()), rows.History
	r.restampBytes = 0
	p.borrowForRedo(0)
	return r.steps.take(opening, closing), true
}

func encodeHistory(rows *rowset.Set) *wire.RedoHistory {
	encoded := &wire.RedoHistory{Restamped: uint64(rows.History.Restamped), Ceiling: uint64(rows.Ceiling()), Resumes: rows.History.Resumes.Words()}
	for _, term := range rows.History.Terms {
		encoded.Ids = append(encoded.Ids, term.ID)
		encoded.Afters = append(encoded.Afters, uint64(term.After))
	}
	return encoded
}
