package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/paged"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// roll holds each row's tickets in all of an origin's feeds, side by side. So one
// cache line tells a write which regions already lack the row. It takes four bytes
// for each row and feed, waiting or not, and so suits only a few, long backlogs.
type roll struct {
	// joined says which columns have a feed. Its length is fixed by the first page.
	joined []bool
	// tables holds pages of rows. A cell is the complement of a ticket, so that zero is none.
	tables [][][]priority.Ticket
}

// join returns an empty column, if there is one or there is still time to add one.
func (r *roll) join() (column int, ok bool) {
	if len(r.tables) == 0 && !slices.Contains(r.joined, false) {
		r.joined = append(r.joined, false)
	}
	if column = slices.Index(r.joined, false); column >= 0 {
		r.joined[column] = true
	}
	return column, column >= 0
}

// cell returns nil if no row of its page has ever waited.
func (r *roll) cell(ref priority.Ref, column int) *priority.Ticket {
	page, offset := paged.Locate(ref.Slot)
	if int(ref.Table) >= len(r.tables) || page >= len(r.tables[ref.Table]) {
		return nil
	}
	return &r.tables[ref.Table][page][offset*len(r.joined)+column]
}

func (r *roll) grow(ref priority.Ref) {
	for int(ref.Table) >= len(r.tables) {
		r.tables = append(r.tables, nil)
	}
	page, _ := paged.Locate(ref.Slot)
	for pages := &r.tables[ref.Table]; page >= len(*pages); {
		*pages = append(*pages, make([]priority.Ticket, paged.Size(len(*pages))*len(r.joined)))
	}
}

func (r *roll) prefetch(ref priority.Ref) {
	if cell := r.cell(ref, 0); cell != nil {
		prefetch.Value(cell)
	}
}

// finder finds a waiting row's ticket: in a column of a roll if it has one, and else in maps of its own.
type finder struct {
	roll    *roll
	column  int
	byTable []ticketMap
}

// find returns priority.NoTicket for a row that is not waiting.
func (f *finder) find(ref priority.Ref) (priority.Ticket, bool) {
	if f.roll != nil {
		if cell := f.roll.cell(ref, f.column); cell != nil {
			return ^*cell, *cell != 0
		}
	} else if int(ref.Table) < len(f.byTable) {
		return f.byTable[ref.Table].find(ref.Slot)
	}
	return priority.NoTicket, false
}

// prefetch prepares for a find.
func (f *finder) prefetch(ref priority.Ref) {
	if f.roll != nil {
		f.roll.prefetch(ref)
	} else if int(ref.Table) < len(f.byTable) {
		f.byTable[ref.Table].prefetch(ref.Slot)
	}
}

func (f *finder) list(ref priority.Ref, ticket priority.Ticket) {
	if f.roll != nil {
		f.roll.grow(ref)
		*f.roll.cell(ref, f.column) = ^ticket
		return
	}
	for int(ref.Table) >= len(f.byTable) {
		f.byTable = append(f.byTable, ticketMap{})
	}
	f.byTable[ref.Table].add(ref.Slot, ticket)
}

func (f *finder) unlist(ref priority.Ref) {
	if f.roll != nil {
		*f.roll.cell(ref, f.column) = 0
	} else {
		f.byTable[ref.Table].remove(ref.Slot)
	}
}
