package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Counts of lookups travel toward the feed that crosses into the region, which sends the most read rows first.
// A report names each row by a prefix of its key; see package tally.

// ReportLimit returns the most rows that a report of lookups should name.
func (c *Copy) ReportLimit() int {
	const oneRowIn, least = 16, 256
	rows, _, _ := c.Partition.Rows.Size()
	return max(rows/oneRowIn, least)
}

// PrefixBits returns how long a prefix a report needs, to name a row of a table.
func (c *Copy) PrefixBits(id row.Table) int {
	if table := c.Partition.Rows.Existing(id); table != nil {
		const spareBits = 5 // so that at most one prefix in 32 is shared
		return row.RangeBits(table.Len(), 1) + spareBits
	}
	return 64
}

// PostReads sends reports of lookups to the session's sender, if the connection has room. It needs no lock.
func (in *Inbound) PostReads(reports []*wire.Reads) {
	for _, report := range reports {
		in.PostIfRoom(&wire.Message{Body: &wire.Message_Reads{Reads: report}})
	}
}

// CountReads tells the session's feed of its receiver's lookups. It calls counted
// for each row that the copy holds, unless the report is a history of older lookups.
func (out *Outbound) CountReads(now time.Duration, report *wire.Reads, counted func(key row.Key, count float32)) {
	if report.Span != 0 {
		out.Sender.HandleReadRates(now, report)
		return
	}
	table := row.Table(report.Table)
	var firsts []row.Key
	for keys := range tally.Counts(report) {
		first, _ := keys.Keys()
		firsts = append(firsts, first)
	}
	done := 0
	for keys, count := range tally.Counts(report) {
		if done%prefetch.Batch == 0 {
			out.Sender.PrefetchReads(table, firsts[done:min(done+prefetch.Batch, len(firsts))])
		}
		done++
		if key, known := out.Sender.HandleRead(now, table, keys, count); known {
			counted(key, count)
		}
	}
}
