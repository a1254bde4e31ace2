package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A drop deletes all of a table's rows up to a version, and is kept for ever.
// Every Start lists the sender's drops, and a copy that learns of a new one ends
// its sessions. So a receiver knows of a drop before its frontier passes any of the
// changes that the drop made the sender forget, and no comparison lists the rows.

// DropTable applies a drop that is new to this copy. No feed may have a session.
func (p *Partition) DropTable(table *rowset.Table, version row.Version) {
	p.StopSharing()
	if table.Newest() <= version {
		p.backlogs.DropTable(table.Number)
	}
	for _, feed := range p.feeds {
		feed.ahead = nil
		feed.backlog.ForgetOverflowedOf(table.Number) // the next comparison finds any that outlive the drop
		if table.Newest() <= version {
			feed.walks.beginSweeping()
		} else {
			feed.forgetUpTo(table, version)
		}
	}
	changed := max(table.Bytes(), 1) // so that a checkpoint frees the disk too
	p.Changed += changed
	p.log.changed += changed // every session begins with the drops
	p.gatherDrop(table, version, changed)
	table.SetDropped(version)
	if table.RemoveUpTo(version) {
		p.planner.Forget(table.Number)
	}
}

// forgetUpTo is for a table that has rows from after its drop. It goes through the whole backlog at once,
// but a copy hears of a drop ahead of any such row, so no ordinary drop comes here.
func (f *Feed) forgetUpTo(table *rowset.Table, version row.Version) {
	for ticket := range f.backlog.From(0) {
		if ref := f.backlog.At(ticket).Ref; ref.Table == table.Number && f.partition.row(ref).Version <= version {
			f.remove(ticket)
		}
	}
}

func (p *Partition) drops() (drops []*wire.Drop) {
	for _, table := range p.Rows.Tables() {
		if dropped := p.Rows.DroppedAt(table); dropped != 0 {
			drops = append(drops, &wire.Drop{Table: uint64(table.ID()), Version: uint64(dropped)})
		}
	}
	return drops
}
