package replica

import (
	"math"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// lookupStripes is how many counters lookups are spread over, so that cores seldom wait for each other.
const lookupStripes = 32

// Traffic counts what a node has done with each table since it started. Only status and metrics read it.
// It is safe for concurrent use.
type Traffic struct {
	// Published counts the writes and deletes that an origin node has acknowledged, and has the time of the last.
	Published tally.Totals
	// Sent counts the blocks and the pieces of layers that went to each other site, and sums their bytes.
	Sent tally.Totals
	// Staleness counts the lookups that each region has reported to an origin node, and sums their staleness in seconds.
	Staleness tally.Totals

	lookups    [lookupStripes]tally.Totals
	nextStripe atomic.Uint32
}

// Traffic returns the node's counters.
func (n *Node) Traffic() *Traffic { return &n.traffic }

// LookupCounter returns where to count the ids that were looked up, and to sum those not found. Keep it for many lookups.
func (t *Traffic) LookupCounter() *tally.Totals {
	return &t.lookups[t.nextStripe.Add(1)%lookupStripes]
}

// Lookups returns the sum of every LookupCounter.
func (t *Traffic) Lookups() map[tally.Subject]tally.Total {
	sums := map[tally.Subject]tally.Total{}
	for i := range t.lookups {
		for subject, total := range t.lookups[i].Snapshot() {
			sums[subject] = sums[subject].Plus(total)
		}
	}
	return sums
}

// Retain forgets the tables for which keep is false.
func (t *Traffic) Retain(keep func(row.Table) bool) {
	t.Published.Retain(keep)
	t.Sent.Retain(keep)
	t.Staleness.Retain(keep)
	for i := range t.lookups {
		t.lookups[i].Retain(keep)
	}
}

// countSent must see every message of a session across sites, since only a table's first block has its id.
func (out *Outbound) countSent(messages []*wire.Message) {
	count := func(table uint64, data []byte) {
		subject := tally.Subject{Site: out.Region.Site, Table: row.Table(table)}
		out.copy.Node.traffic.Sent.Add(subject, tally.Total{Count: 1, Sum: float64(len(data))})
	}
	for _, message := range messages {
		switch body := message.Body.(type) {
		case *wire.Message_Rows:
			count(out.tableOf(body.Rows), body.Rows.Block)
		case *wire.Message_Piece:
			count(body.Piece.Table, body.Piece.Data)
		}
	}
}

func (out *Outbound) tableOf(rows *wire.Rows) uint64 {
	if rows.Table == 0 {
		return out.numberedTables[rows.TableNumber]
	}
	if out.numberedTables == nil {
		out.numberedTables = map[uint32]uint64{}
	}
	out.numberedTables[rows.TableNumber] = rows.Table
	return rows.Table
}

// AddSizes counts the copy's live rows of each table, and sums the bytes of their values.
func (c *Copy) AddSizes(sizes map[tally.Subject]tally.Total) {
	c.RLock()
	defer c.RUnlock()
	for _, table := range c.Partition.Rows.Tables() {
		rows := table.Len() - table.Tombstones()
		bytes := rows * table.ID().Width()
		if table.ID().Dense() {
			for slot := range table.Scan(0, math.MaxUint64) {
				bytes += len(table.Row(slot).Value)
			}
		}
		subject := tally.Subject{Table: table.ID()}
		sizes[subject] = sizes[subject].Plus(tally.Total{Count: float64(rows), Sum: float64(bytes)})
	}
}
