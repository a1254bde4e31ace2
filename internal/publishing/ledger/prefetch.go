package ledger

import (
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A copy waits for memory four times in a commit, however few its rows. A crowd of trainers, or a model of many tables, sends
// parts that have only a few for each copy. So the rows of several such parts are asked for together, before the first is applied.

const (
	// A part is small if it has fewRows in all, or fewRowsPerCopy. With more, each copy does better by itself.
	fewRows, fewRowsPerCopy = 16, 8
	// rowsTogether is the most rows that are asked for at once.
	rowsTogether = 2 * prefetch.Batch
)

// located is the likely slots of the rows of some parts, in order. They are good for as long as the copies are held.
type located struct {
	slots [rowsTogether]store.Slot
	// ends has where each part's slots end, and next is the part that is to be applied next.
	ends []int
	next int
	// ofPart is the slots of the part that is being applied, or nil.
	ofPart []store.Slot
}

func (d *located) forget() { d.ends, d.next, d.ofPart = d.ends[:0], 0, nil }

// locateNext prepares for the first of the remaining parts of a merged entry, and perhaps for some more. All the copies must be held.
func (l *Ledger) locateNext(parts [][]byte) {
	d := &l.located
	if d.next == len(d.ends) {
		l.locateParts(parts)
	}
	if d.next < len(d.ends) {
		start := 0
		if d.next > 0 {
			start = d.ends[d.next-1]
		}
		d.ofPart = d.slots[start:d.ends[d.next]]
		d.next++
	}
}

// locateParts takes as many of the first parts as are small and fit, which may be none.
// A slot is only a guess, so it need not know whether a part is damaged, or will be refused.
func (l *Ledger) locateParts(parts [][]byte) {
	d := &l.located
	d.forget()
	tables, keys := make([]*store.Table, 0, rowsTogether), make([]row.Key, 0, rowsTogether)
	for _, part := range parts {
		p, err := entry.Parse(part)
		if err != nil || p.Len() > min(max(fewRows, fewRowsPerCopy*l.partitionCount()), rowsTogether-len(keys)) {
			break
		}
		first := l.firstCopyOf(p.Table)
		for n := range p.Len() {
			key := p.Key(n)
			tables, keys = append(tables, l.tableOf(first, p.Table, key)), append(keys, key)
		}
		d.ends = append(d.ends, len(keys))
	}
	store.Locate(d.slots[:len(keys)], tables, keys)
	for i, slot := range d.slots[:len(keys)] {
		if slot != store.NoSlot {
			tables[i].PrefetchRow(slot, true)
		}
	}
}

// tableOf returns the part of a table that would have a key, or nil. first is from firstCopyOf.
func (l *Ledger) tableOf(first int, id row.Table, key row.Key) *store.Table {
	if at, ok := l.copyFrom(first, partition.Of(key, l.shape.Partitions)); ok {
		if table := l.copies[at].Partition.Rows.Existing(id); table != nil {
			return table.Table
		}
	}
	return nil
}
