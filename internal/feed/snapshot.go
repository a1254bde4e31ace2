package feed

import (
	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/wire"
)

// An origin saves its backlogs after its rows, so that even if all members
// restart, a region's waiting rows keep their bases and floors. Each entry is a
// fact about a row's history, and so stays true however late it was copied.
// Spilled rows are not saved: the next comparison finds them.

// savedBytes is about the size of one Lacks message.
const savedBytes = 128 << 10

// SaveBacklog returns some of the backlog, and where to go on. Start at zero;
// the end is an empty list. The backlog may change between calls.
func (f *Feed) SaveBacklog(from int) (saved []*wire.Lack, next int) {
	p := f.partition
	size, next := 0, from
	for ticket, entry := range f.backlog.from(priority.Ticket(from)) {
		lack := &wire.Lack{
			Table: uint64(p.table(entry.ref).ID()), Key: uint64(p.row(entry.ref).Key),
			Floor: uint64(entry.floor), Held: uint64(entry.held), HeldDeleted: entry.heldDeleted,
		}
		if f.earlierBase(entry.ref, entry.held) == 0 {
			lack.Base = append(lack.Base, p.bases.value(entry.ref.Table, entry.base)...)
		}
		saved, size = append(saved, lack), size+40+len(lack.Base)
		if next = int(ticket) + 1; size >= savedBytes {
			break
		}
	}
	return saved, next
}

// LoadBacklog takes back what SaveBacklog gave. Load feeds in the order in which they were made.
func (f *Feed) LoadBacklog(saved []*wire.Lack) {
	p := f.partition
	for _, each := range saved {
		table := p.Rows.Existing(row.Table(each.Table))
		if table == nil {
			continue
		}
		slot, present := table.Find(row.Key(each.Key))
		entry := lack{ref: refOf(table, slot), floor: row.Version(each.Floor), held: row.Version(each.Held), heldDeleted: each.HeldDeleted}
		// If the row was saved before the change that is lacked, replaying the log will record that.
		if _, twice := f.backlog.find(entry.ref); !present || twice || table.Row(slot).Version <= max(entry.floor, entry.held) {
			continue
		}
		if !f.admits(entry.ref) {
			continue
		}
		if f.delta {
			entry.base = f.earlierBase(entry.ref, entry.held)
		}
		if f.delta && entry.base == 0 && len(each.Base) > 0 && len(each.Base) == table.ID().Width() {
			entry.base = p.bases.keep(table.Number, each.Base)
		}
		entry.bytes = uint32(rawBytes(table.Row(slot)))
		f.adopt(entry)
	}
}

// earlierBase returns the base that an earlier feed keeps for that version of a row, if any.
func (f *Feed) earlierBase(ref priority.Ref, held row.Version) base {
	for _, other := range f.partition.feeds {
		if other == f {
			break
		}
		if ticket, waiting := other.backlog.find(ref); waiting {
			if entry := other.backlog.at(ticket); entry.held == held && entry.base != 0 {
				return entry.base
			}
		}
	}
	return 0
}
