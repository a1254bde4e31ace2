package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Usage is how a row is written and read, as far as a partition's feeds know.
type Usage struct {
	// WritesPerSecond is how often the row has been rewritten lately.
	WritesPerSecond float64
	// RowReads and TableReads are the shares of a region's lookups that go to the row and to its table,
	// as a mean over the regions. They mean nothing unless ReadsKnown.
	RowReads, TableReads float64
	ReadsKnown           bool
	// KeyBits is how many leading bits of its key name the row in a block.
	KeyBits int
}

// Usage returns a row's value, which is nil if it has none, and its usage. Its RowReads are
// a share of the lookups in this partition only.
func (p *Partition) Usage(now time.Duration, id row.Table, key row.Key) (value []byte, usage Usage) {
	table := p.Rows.Existing(id)
	if table == nil {
		return nil, usage
	}
	slot, present := table.Find(key)
	ref := refOf(table, slot)
	if present {
		value = table.Row(slot).Value
		usage.WritesPerSecond = p.planner.WriteRate(now, ref)
		usage.KeyBits = max(row.RangeBits(table.Len(), 2), table.TellingBits(key), 1)
	}
	var regions, rowReads, tableReads float64
	for _, feed := range p.feeds {
		if listener, listens := feed.order.queue.(priority.Listener); listens {
			if ofRow, ofTable, known := listener.Shares(ref); known {
				regions++
				rowReads += ofRow
				tableReads += ofTable
			}
		}
	}
	if regions > 0 {
		usage.ReadsKnown, usage.TableReads = true, tableReads/regions
		if present {
			usage.RowReads = rowReads / regions
		}
	}
	return value, usage
}
