package feed

import (
	"github.com/larkfeed/freshet/internal/feeding/priority"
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
	for _, feed := range p.feeds {
		feed.StandBy()
		feed.ahead = nil
		forget := func(ref priority.Ref) {
			if ref.Table == table.Number && p.row(ref).Version <= version {
				feed.forget(ref)
			}
		}
		for _, entry := range feed.backlog.from(0) {
			forget(entry.ref)
		}
		feed.spill.each(table.Number, forget)
	}
	p.Changed += max(table.Bytes(), 1) // so that a checkpoint frees the disk too
	table.Dropped = version
	if table.RemoveUpTo(version) {
		p.planner.Forget(table.Number)
	}
}

func (p *Partition) drops() (drops []*wire.Drop) {
	for _, table := range p.Rows.Tables() {
		if table.Dropped != 0 {
			drops = append(drops, &wire.Drop{Table: uint64(table.ID()), Version: uint64(table.Dropped)})
		}
	}
	return drops
}
