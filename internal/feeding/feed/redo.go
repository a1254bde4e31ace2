package feed

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A partition can gather what it receives for a redo log, which package checkpoint keeps on
// disk. Replaying the log's batches on the rows that it began with repeats the changes (replay.go).
//
// Only ordinary rows, dense layers and drops are gathered. All other changes are rare: an audit's repairs, an
// override's new versions, a refill, starting over after damage. They end the log, and a new checkpoint takes them in.
// They need not say so. A batch is complete only if it accounts for all that Partition.Changed has
// counted, so a change that was made in any other way cannot be followed by a frontier that covers it.

// redo is the changes that have been gathered since the last batch was taken.
type redo struct {
	// steps is an encoded wire.RedoBatch that has only steps.
	steps []byte
	// changed is what Partition.Changed would be if all changes were in the steps.
	changed int64
	// plain is not nil while rows must be logged without bases.
	plain *plainEncoder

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

// The steps wait in memory for the disk. They may take a small share of the rows' size, within these limits.
const (
	redoShare      = 64
	leastRedoBytes = 4 << 20
	mostRedoBytes  = 256 << 20
)

// StartRedo begins to gather changes, as plain rows. Those can be replayed on a checkpoint that is written meanwhile.
func (p *Partition) StartRedo() {
	p.redo = &redo{changed: p.Changed, plain: &plainEncoder{}, frontier: p.Rows.Frontier, tables: len(p.Rows.Tables()), history: p.Rows.History}
}

// RedoBlocks has blocks gathered as they arrived from now on, bases or not.
func (p *Partition) RedoBlocks() {
	if p.redo != nil {
		p.redo.plain = nil
	}
}

// StopRedo forgets what was gathered, and gathers no more.
func (p *Partition) StopRedo() { p.redo = nil }

// gatherRedo follows the Merge of rows that added so much to Changed. block is what they were decoded from, or nil for a dense layer.
func (p *Partition) gatherRedo(table *rowset.Table, rows []row.Row, block *wire.Rows, changed int64) {
	if p.redo == nil || changed == 0 {
		return
	}
	if int64(len(p.redo.steps)) > min(max(p.account.rows/redoShare, leastRedoBytes), mostRedoBytes) {
		p.StopRedo()
		return
	}
	step := &wire.RedoStep{Frontier: uint64(p.Rows.Frontier)}
	switch {
	case table.ID().Dense():
		layer := rows[0]
		piece := &wire.Piece{Table: uint64(table.ID()), Key: uint64(layer.Key), Version: uint64(layer.Version), Data: layer.Value}
		step.Change = &wire.RedoStep_Layer{Layer: piece}
	case p.redo.plain != nil:
		step.Change = &wire.RedoStep_Rows{Rows: p.redo.plain.encode(table.ID(), rows)}
	default:
		step.Change = &wire.RedoStep_Rows{Rows: block}
	}
	p.redo.add(step, changed)
}

// gatherDrop is gatherRedo for a drop.
func (p *Partition) gatherDrop(table *rowset.Table, version row.Version, changed int64) {
	if p.redo != nil {
		p.redo.add(&wire.RedoStep{Change: &wire.RedoStep_Drop{Drop: &wire.Drop{Table: uint64(table.ID()), Version: uint64(version)}}}, changed)
	}
}

func (r *redo) add(step *wire.RedoStep, changed int64) {
	r.steps = appendBatch(r.steps, &wire.RedoBatch{Steps: []*wire.RedoStep{step}})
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

// appendBatch adds fields to an encoded batch: two encoded messages, end to end, decode as one.
func appendBatch(encoded []byte, fields *wire.RedoBatch) []byte {
	encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, fields) // fails only on a string, and a batch has none
	return encoded
}

// TakeRedo appends a batch of the changes since the last, or nothing if there were none.
// If any is missing, it reports that the log is not complete, and gathers no more.
func (p *Partition) TakeRedo(dst []byte) (_ []byte, complete bool) {
	r, rows := p.redo, p.Rows
	if r == nil || r.changed != p.Changed || rows.Damaged() {
		p.StopRedo()
		return dst, false
	}
	closing := &wire.RedoBatch{Frontier: uint64(rows.Frontier), Horizon: uint64(rows.Horizon), Restamped: uint64(rows.Restamped)}
	if len(rows.Tables()) != r.tables {
		for _, table := range rows.Tables() {
			closing.Tables = append(closing.Tables, uint64(table.ID()))
		}
	}
	if !slices.Equal(rows.History.Terms, r.history.Terms) || rows.History.Restamped != r.history.Restamped {
		closing.History = encodeHistory(rows)
	}
	if len(r.steps) == 0 && rows.Frontier == r.frontier && closing.Tables == nil && closing.History == nil {
		return dst, true
	}
	dst = appendBatch(append(dst, r.steps...), closing)
	r.frontier, r.tables, r.history = rows.Frontier, len(rows.Tables()), rows.History
	if cap(r.steps) > 4*len(r.steps) {
		r.steps = nil // the room that a burst made
	}
	r.steps = r.steps[:0]
	return dst, true
}

func encodeHistory(rows *rowset.Set) *wire.RedoHistory {
	encoded := &wire.RedoHistory{Restamped: uint64(rows.History.Restamped), Ceiling: uint64(rows.Ceiling()), Resumes: rows.History.Resumes.Words()}
	for _, term := range rows.History.Terms {
		encoded.Ids = append(encoded.Ids, term.ID)
		encoded.Afters = append(encoded.Afters, uint64(term.After))
	}
	return encoded
}
