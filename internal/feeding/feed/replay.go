package feed

import (
	"errors"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Replay applies a batch from TakeRedo. The partition must have been loaded from the log's checkpoint,
// have been given all earlier batches, and have no feeds. It may keep the batch's bytes, as a layer.
//
// The checkpoint may be ahead of the first batches in some rows, so nothing here moves backward.
// The history comes first and the frontier last, so that a batch that fails midway leaves a sound copy.
func (p *Partition) Replay(encoded []byte, decoder *coding.Decoder) error {
	batch, err := decodeBatch(encoded)
	if err != nil {
		return err
	}
	if batch.Horizon > batch.Frontier || batch.Restamped > batch.Horizon || len(batch.History.GetIds()) != len(batch.History.GetAfters()) {
		return errMalformed
	}
	rows := p.Rows
	if batch.History != nil && row.Version(batch.History.Ceiling) >= rows.Ceiling() {
		rows.History = decodeHistory(batch.History)
	}
	for _, id := range batch.Tables {
		if _, err := p.tableNamed(id); err != nil {
			return err
		}
	}
	replayer := Receiver{partition: p}
	for _, step := range batch.Steps {
		if err := replayer.replay(step, decoder); err != nil {
			return err
		}
	}
	rows.Advance(max(rows.Frontier, row.Version(batch.Frontier)))
	rows.RaiseHorizon(row.Version(batch.Horizon))
	rows.RaiseRestamped(row.Version(batch.Restamped))
	return nil
}

// replaySweep is what the last sweep of a replay has left: so many tombstones, all above a horizon.
type replaySweep struct {
	horizon    row.Version
	tombstones int
}

// TidyReplayed follows each Replay, and frees what the running copy did: the room of deleted rows, and the tombstones up to the horizon.
// A log would otherwise need memory for every id that has come and gone since its checkpoint.
func (p *Partition) TidyReplayed() {
	// A sweep goes through the whole index, so it waits until tombstones have grown by these parts of themselves and of the rows.
	const ofTombstones, ofRows = 8, 32
	last := &p.replaySweep
	rows, tombstones, _ := p.Rows.Size()
	if p.Rows.Horizon > last.horizon && tombstones > last.tombstones+last.tombstones/ofTombstones+rows/ofRows {
		for _, table := range p.Rows.Tables() {
			if table.Tombstones() > 0 {
				p.DropTombstones(table, row.Range{}, p.Rows.Horizon)
			}
		}
		last.horizon = p.Rows.Horizon
		_, last.tombstones, _ = p.Rows.Size()
	}
	for p.Compact(0, store.Tight) {
	}
}

func decodeHistory(encoded *wire.RedoHistory) history.History {
	decoded := history.History{Restamped: row.Version(encoded.Restamped), Resumes: history.ResumesOf(encoded.Resumes)}
	for i, id := range encoded.Ids {
		decoded.Terms = append(decoded.Terms, history.Term{ID: id, After: row.Version(encoded.Afters[i])})
	}
	return decoded
}

func (r *Receiver) replay(step *wire.RedoStep, decoder *coding.Decoder) error {
	p := r.partition
	if drop := step.GetDrop(); drop != nil {
		table, err := p.tableNamed(drop.Table)
		if err == nil && row.Version(drop.Version) > table.Dropped {
			p.DropTable(table, row.Version(drop.Version))
		}
		return err
	}
	if step.GetRow() != nil {
		return p.replaySingle(step)
	}
	if restamp := step.GetRestamp(); restamp != nil {
		return p.replayRestamp(restamp)
	}
	table, err := p.rowTableNamed(step.GetRows().GetTable())
	if err != nil {
		return err
	}
	arrived, err := r.decode(Context{Decoder: decoder, Local: true, replayedFrontier: row.Version(step.Frontier)}, table, step.GetRows())
	if err != nil {
		return err
	}
	ceiling := p.Rows.Ceiling()
	for i, slot := range r.finder.slotsOf(table, arrived.rows) {
		p.replayRow(table, slot, arrived.rows[i], row.Version(step.Frontier))
	}
	arrived.check(p, table, ceiling)
	return nil
}

// replayRow is Merge as it was at an earlier frontier. The planner is not told, or it would take an hour's writes for a burst.
func (p *Partition) replayRow(table *rowset.Table, likely store.Slot, logged row.Row, frontier row.Version) {
	if logged.Version <= max(frontier, p.Rows.Frontier, table.Dropped) {
		return
	}
	slot, old := p.findOrInsert(table, likely, &logged)
	if old.Version < logged.Version {
		p.set(table, slot, logged)
	}
}

// replaySingle applies a step that has one row.
func (p *Partition) replaySingle(step *wire.RedoStep) error {
	piece := step.GetRow()
	table, err := p.tableNamed(piece.Table)
	if err != nil {
		return err
	}
	logged := row.Row{Key: row.Key(piece.Key), Version: row.Version(piece.Version), Value: piece.Data}
	switch {
	case !table.ID().Dense() && !logged.Deleted() && len(logged.Value) != table.ID().Width():
		return errMalformed
	case piece.Checksum != 0 && row.Sum(piece.Checksum) != logged.Sum(table.ID()):
		// The copy discarded this row too, and a later step has it as it was fetched again.
	case step.Repairs == nil:
		p.replayRow(table, store.NoSlot, logged, row.Version(step.Frontier))
	case logged.Version > table.Dropped:
		// Any other version is from a later change, which the checkpoint has already.
		if slot, old := p.findOrInsert(table, store.NoSlot, &logged); old.Version <= logged.Version || old.Version == row.Version(step.GetRepairs()) {
			p.set(table, slot, logged)
		}
	}
	return nil
}

// replayRestamp fails if a row is not the one that the copy had, which only damage can bring about.
func (p *Partition) replayRestamp(restamp *wire.RedoRestamp) error {
	table, err := p.tableNamed(restamp.Table)
	if err != nil || len(restamp.Keys) != len(restamp.Sums) {
		return errMalformed
	}
	version := row.Version(restamp.Version)
	if version <= max(p.Rows.Frontier, table.Dropped) {
		return nil
	}
	for i, key := range restamp.Keys {
		slot, present := table.Find(row.Key(key))
		if !present {
			return errNotRestamped
		}
		stored := p.Rows.Read(table, slot)
		if stored.Version >= version {
			continue
		}
		stored.Version = version
		if uint32(stored.Sum(table.ID())) != restamp.Sums[i] {
			return errNotRestamped
		}
		p.set(table, slot, stored)
	}
	return nil
}

var errNotRestamped = errors.New("a row is not the one to which an override gave its version")
