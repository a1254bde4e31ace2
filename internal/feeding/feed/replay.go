package feed

import (
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Replay applies a batch from TakeRedo. The partition must have been loaded from the log's checkpoint,
// have been given all earlier batches, and have no feeds.
//
// The checkpoint may be ahead of the first batches in some rows, so nothing here moves backward.
// The history comes first and the frontier last, so that a batch that fails midway leaves a sound copy.
func (p *Partition) Replay(encoded []byte, decoder *coding.Decoder) error {
	var batch wire.RedoBatch
	if err := proto.Unmarshal(encoded, &batch); err != nil {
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
	if layer := step.GetLayer(); layer != nil {
		table, err := p.tableNamed(layer.Table)
		if err != nil || !table.ID().Dense() {
			return errMalformed
		}
		logged := row.Row{Key: row.Key(layer.Key), Version: row.Version(layer.Version), Value: layer.Data}
		p.replayRow(table, store.NoSlot, logged, row.Version(step.Frontier))
		return nil
	}
	table, err := p.rowTableNamed(step.GetRows().GetTable())
	if err != nil {
		return err
	}
	rows, err := r.decode(Context{Decoder: decoder}, table, step.GetRows())
	if err != nil {
		return err
	}
	ceiling := p.Rows.Ceiling()
	for i, slot := range r.finder.slotsOf(table, rows) {
		p.replayRow(table, slot, rows[i], row.Version(step.Frontier))
	}
	p.Rows.CheckArrived(table, rows, decoder.Sums(), ceiling)
	return nil
}

// replayRow is Merge as it was at an earlier frontier. The planner is not told, or it would take an hour's writes for a burst.
func (p *Partition) replayRow(table *rowset.Table, likely store.Slot, logged row.Row, frontier row.Version) {
	if logged.Version <= max(frontier, p.Rows.Frontier, table.Dropped) {
		return
	}
	slot, old := p.findOrInsert(table, likely, logged.Key)
	if old.Version < logged.Version {
		p.set(table, slot, logged)
	}
}
