package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// arrivedRows is the rows of one message, with the checksums that they are held to once they are stored.
type arrivedRows struct {
	rows []row.Row
	// A block's rows are staged, and so have the checksums that the store will keep. Any others have sums.
	staged *store.Staged
	sums   []row.Sum
}

// sum returns a checksum for a row that is to travel by itself. A row that has been damaged fails it.
func (a *arrivedRows) sum(table *rowset.Table, i int) row.Sum {
	if a.staged == nil {
		return a.sums[i]
	}
	sum := a.rows[i].Sum(table.ID())
	if !a.staged.Holds(i, &a.rows[i]) {
		return ^sum
	}
	return sum
}

// store writes a row to its slot.
func (a *arrivedRows) store(p *Partition, table *rowset.Table, slot store.Slot, i int) {
	if a.staged == nil {
		p.set(table, slot, a.rows[i])
		return
	}
	table.SetStaged(slot, a.staged, i)
	p.noteSet(&a.rows[i])
}

// check must follow the storing of the rows, before the write lock is released.
func (a *arrivedRows) check(p *Partition, table *rowset.Table, ceilingBefore row.Version) {
	if a.staged == nil {
		p.Rows.CheckArrived(table, a.rows, a.sums, ceilingBefore)
	} else {
		p.Rows.CheckStaged(table, a.rows, a.staged, ceilingBefore)
	}
}

// apply merges rows, and holds them to their checksums. block is what they were decoded from, if it may be forwarded.
func (r *Receiver) apply(context Context, table *rowset.Table, arrived arrivedRows, repair *wire.Repair, block *wire.Rows) {
	p, rows := r.partition, arrived.rows
	ceiling := p.Rows.Ceiling()
	// Merging hides history: a row's first change since our frontier may be that old.
	arrival := Arrival{Now: context.Now, Born: p.Timeline.AsOf(p.Rows.Frontier), From: context.Back}
	if block.GetUndoing() {
		arrival.Importance = priority.Undoing
		p.restores.add(rows)
	}
	if arrival.block = p.beginLogging(table, block, len(rows), context.Back); arrival.block != nil {
		arrival.block.rows = r.toPassOn(context, block)
	}
	slots, changed := r.finder.slotsOf(table, rows), p.Changed
	var recoded []coding.Change
	if arrival.block != nil {
		recoded = p.recodeTails(table, rows, slots, context.Back)
	}
	// Decoding has just read the rows that were bases. If all were, and no feed keeps state by row, nothing is left to fetch.
	cached := len(r.finder.bases) == len(rows) && p.onlyLogs(&arrival)
	inRuns := arrived.staged != nil && repair == nil && p.onlyLogs(&arrival)
	for i, fetched := 0, 0; i < len(rows); i++ {
		if i >= fetched {
			if fetched = len(rows); !cached {
				fetched = min(i+prefetch.Batch, len(rows))
				p.prefetchMerges(table, slots[i:fetched])
			}
		}
		if inRuns {
			if end := p.overwrite(table, slots[:fetched], &arrived, i, &arrival); end > i {
				i = end - 1
				continue
			}
		}
		before := p.Changed
		if slot, isNew := p.admit(table, slots[i], &rows[i], &arrival); isNew {
			arrived.store(p, table, slot, i)
		}
		if repair != nil {
			sum := arrived.sum(table, i)
			p.gatherRow(table, rows[i], sum, p.Changed-before)
			p.repair(table, rows[i], sum, row.Version(repair.SenderFrontier), r.audited)
		}
	}
	for i := range recoded {
		p.Rows.CheckLeaving(table, recoded[i].Row)
	}
	p.finishLogging(context, arrival.block, len(rows))
	arrived.check(p, table, ceiling)
	if repair == nil {
		p.gatherRedo(table, arrived, InOneForm(block, false), p.Changed-changed)
	}
}

// overwrite does what admit and arrivedRows.store would, for a run of staged rows that only give live rows newer values.
// No feed may need to record them. It returns where the run ended.
func (p *Partition) overwrite(table *rowset.Table, likely []store.Slot, arrived *arrivedRows, first int, arrival *Arrival) (end int) {
	end = table.Overwrite(likely, arrived.staged, first, p.covered(table), p.Rows.Ceiling())
	for i := first; i < end; i++ {
		p.noteWrite(arrival, refOf(table, likely[i]), arrived.rows[i].Key, true)
		p.noteSet(&arrived.rows[i])
	}
	return end
}

// toPassOn returns the block that has just been decoded, in all the forms that the rest of the site may want.
// It is a copy, since the bytes of a block that has been received are valid only while its message is handled.
func (r *Receiver) toPassOn(context Context, block *wire.Rows) *wire.Rows {
	return withBytes(block, slices.Concat(block.Block, context.Decoder.LocalForm()))
}

// InOneForm returns a block in the form that is cheapest to decode, or else in the shortest.
func InOneForm(block *wire.Rows, shortest bool) *wire.Rows {
	link, local := coding.Forms(block.GetBlock())
	switch {
	case len(link) == 0 || len(local) == 0:
		return block
	case shortest:
		return withBytes(block, link)
	}
	return withBytes(block, local)
}

// withBytes leaves the block as it is, since connections share it.
func withBytes(block *wire.Rows, bytes []byte) *wire.Rows {
	return &wire.Rows{Table: block.Table, Block: bytes, UpperSum: block.UpperSum, Recent: block.Recent, Undoing: block.Undoing}
}
