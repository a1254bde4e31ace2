package intake

import (
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// measureEvery is how often a group's rows are measured while it is published to. So much of its growth can pass its capacity.
const measureEvery = 50 * time.Millisecond

// groupSize is the last measurement of a group's rows.
type groupSize struct{ bytes, dueAt atomic.Int64 }

// capacityFlag returns NoNewRows if a request's group is full. A rollback brings back only rows that there once was room for.
func (p *pass) capacityFlag(c *candidate) entry.Flags {
	switch {
	case c.Rows.Rollback:
		return 0
	case c.table.IsShortOfMemory != nil && c.table.IsShortOfMemory(p.began, int(c.Group), c.Stamp.GetWriter()):
		return entry.NoNewRows
	case c.table.GroupCapacity == nil:
		return 0
	}
	size := &p.sizes[c.Group]
	if dueAt := size.dueAt.Load(); int64(p.began) >= dueAt && size.dueAt.CompareAndSwap(dueAt, int64(p.began+measureEvery)) {
		size.bytes.Store(p.ledgers[c.Group].View().RowBytes())
	}
	if size.bytes.Load() < c.table.GroupCapacity(p.began, int(c.Group), c.Stamp.GetWriter()) {
		return 0
	}
	return entry.NoNewRows
}

// MostGrowth returns the memory that a batch takes if all its ids are new.
func MostGrowth(b batch.Batch) int64 {
	return int64(len(b.Values) + b.Len()*row.MemoryOverhead)
}

// checkMemory holds back a request that would add more to its group than a member can take. Its repeat adds nothing, once it has been applied.
func (p *pass) checkMemory(c candidate) error {
	if c.Rows == nil || c.table.Admit == nil {
		return nil
	}
	b := batch.FromRows(c.table.ID, c.Rows)
	if c.refusesNewIDs {
		b.IDs, b.Values = nil, nil
	}
	if b.Len() == 0 {
		return nil
	}
	of := p.ledgers[c.Group]
	return c.table.Admit(p.began, int(c.Group), MostGrowth(b), func() int64 { return of.View().Growth(b) })
}

func countRefused(versions []uint64) (count int) {
	for _, version := range versions {
		if version == batch.Refused {
			count++
		}
	}
	return count
}

// refusalOfNewIDs is for a caller that has not set takes_refusals, and so might not notice a row with no version. It names the first few of ids, if any.
func refusalOfNewIDs(count int, ids []uint64) error {
	const mostNamed = 10
	named := ""
	if len(ids) > 0 {
		named = fmt.Sprintf(", such as %d", ids[:min(len(ids), mostNamed)])
	}
	return status.Errorf(codes.InvalidArgument, "the origin has reached its capacity or filled its memory, and has refused %d new ids%s. The other rows are published. "+
		"Delete rows, or see `freshet status`. To be told of each refused id, set takes_refusals", count, named)
}

// checkNoneRefused takes the ids of a request and their versions.
func checkNoneRefused(ids, versions []uint64) error {
	var refused []uint64
	for i, id := range ids {
		if versions[i] == batch.Refused {
			refused = append(refused, id)
		}
	}
	if len(refused) == 0 {
		return nil
	}
	return refusalOfNewIDs(len(refused), refused)
}
