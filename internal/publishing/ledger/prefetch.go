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

// fewRowsPerCopy is the size of part above which asking twice costs more than it saves.
const fewRowsPerCopy = 8

// prefetchParts prepares for some of the first parts of a merged entry, and returns how many. All the copies must be held.
// It changes nothing but speed, so it need not know whether a part is damaged, or will be refused.
func (l *Ledger) prefetchParts(parts [][]byte) (count int) {
	const together = 2 * prefetch.Batch
	tables, keys := make([]*store.Table, 0, together), make([]row.Key, 0, together)
	for ; count < len(parts); count++ {
		p, err := entry.Parse(parts[count])
		if err != nil || p.Len() > min(fewRowsPerCopy*l.partitionCount(), together-len(keys)) {
			break
		}
		first := l.firstCopyOf(p.Table)
		for n := range p.Len() {
			at, ok := l.copyFrom(first, partition.Of(p.Key(n), l.shape.Partitions))
			if !ok {
				continue
			}
			if table := l.copies[at].Partition.Rows.Existing(p.Table); table != nil {
				tables, keys = append(tables, table.Table), append(keys, p.Key(n))
			}
		}
	}
	slots := make([]store.Slot, len(keys), together)
	store.Locate(slots, tables, keys)
	for i, slot := range slots {
		if slot != store.NoSlot {
			tables[i].PrefetchRow(slot, true)
		}
	}
	return max(count, 1)
}
