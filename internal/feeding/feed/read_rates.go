package feed

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A new leader, or a region that stands in for another, knows nothing of what its
// receiver reads. It says so in its Start, and the receiver goes once through its own read rates.

// readRatesRows is about how many rows one message of read rates covers.
const readRatesRows = 2 << 10

// Remember adds lookups of a row to the partition's read rates.
func (p *Partition) Remember(now time.Duration, id row.Table, key row.Key, count float32) {
	if table := p.Rows.Existing(id); table != nil {
		if slot, present := table.Find(key); present {
			p.readRates.Add(now, refOf(table, slot), count)
		}
	}
}

// ReadRates returns the next part of the read rates, which may be empty, if the sender has asked for it.
func (r *Receiver) ReadRates(now time.Duration, prefixBits func(row.Table) int) []*wire.Reads {
	rates := r.partition.readRates
	span := rates.Span(now)
	if !r.telling || span <= 0 {
		r.telling = false
		return nil
	}
	table, keys := r.told.Next(r.partition.Rows, readRatesRows, func(table *rowset.Table) bool { return table.Len() > 0 })
	if table == nil {
		r.telling = false
		return nil
	}
	reports := tally.Pack(table.ID(), prefixBits, func(yield func(row.Key, float32) bool) {
		for slot := range table.Scan(keys.Keys()) {
			count := math.Round(float64(span * rates.Rate(now, refOf(table, slot))))
			if count > 0 && !yield(table.Row(slot).Key, float32(count)) {
				return
			}
		}
	})
	for _, report := range reports {
		report.Span = span
	}
	return reports
}

// HandleReadRates takes in part of the receiver's read rates.
func (s *Sender) HandleReadRates(now time.Duration, report *wire.Reads) {
	listener, listens := s.feed.order.queue.(priority.Listener)
	if !listens {
		return
	}
	for keys, count := range tally.Counts(report) {
		s.eachRead(row.Table(report.Table), keys, func(ref priority.Ref, ticket backlog.Ticket) {
			listener.Recall(now, ref, ticket, count, report.Span)
		})
	}
}
