package replica

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Read calls found with one row. It proves nothing about freshness.
// What it found must not be used if the copy is Damaged afterwards. The same goes for List.
func (c *Copy) Read(id row.Table, key row.Key, found func(row.Row)) {
	c.RLock()
	defer c.RUnlock()
	rows := c.Partition.Rows
	rows.LendKey(rows.Existing(id), key, found)
}

// List is ScanRows from a key on, under the lock. It also returns the frontier.
func (c *Copy) List(id row.Table, from row.Key, limit int, found func(row.Row)) (next row.Key, frontier row.Version) {
	c.RLock()
	defer c.RUnlock()
	next, _ = c.ScanRows(id, from, math.MaxUint64, limit, found)
	return next, c.Partition.Rows.Frontier
}

// ScanRows calls found for up to limit rows and tombstones, in order of key. If there are more it returns where to go on.
func (c *Copy) ScanRows(id row.Table, from, last row.Key, limit int, found func(row.Row)) (next row.Key, more bool) {
	rows := c.Partition.Rows
	if table := rows.Existing(id); table != nil {
		for slot := range table.Scan(from, last) {
			limit--
			if limit < 0 {
				next, more = rows.Read(table, slot).Key, true
				break
			}
			rows.Lend(table, slot, found)
		}
	}
	return next, more
}

// Digest sums the live rows of a key range, for comparison with the other members' copies.
func (c *Copy) Digest(keys row.KeyRun) uint64 {
	c.RLock()
	defer c.RUnlock()
	return c.Partition.Rows.Digest(keys)
}

// Shortened is rowset.Set.Shortened, under the lock.
func (c *Copy) Shortened(keys row.Span, bytes int) row.Span {
	c.RLock()
	defer c.RUnlock()
	return c.Partition.Rows.Shortened(keys, bytes)
}

// DescribeRow says which version of a row the copy has, and for which of some regions the row is waiting.
func (c *Copy) DescribeRow(now time.Duration, question *wire.Question, regions []*RegionFeed) *wire.Answer {
	rows, id, key := c.Partition.Rows, row.Table(question.Table), row.Key(question.Key)
	held := rows.Get(rows.Existing(id), key)
	answer := &wire.Answer{Version: uint64(held.Version), Found: !held.Deleted(), AgeMs: c.Age(now).Milliseconds()}
	for _, region := range regions {
		if since, pending := region.Feed.IsPending(id, key); pending {
			answer.Waits = append(answer.Waits, &wire.Wait{Region: region.Site, AgeMs: ageSince(now, since).Milliseconds()})
		}
	}
	return answer
}
