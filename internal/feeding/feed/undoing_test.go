package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestARestoredRowStaysFirstWhenItsBadValueTurnsOutToHaveCrossed(t *testing.T) {
	p := newDeltaPair(t)
	p.feed.Close()
	p.publish(0, 100)
	p.feed = p.from.NewFeed(Options{Policy: priority.Priority, Delta: true})
	p.from.Timeline.Add(frontier.Mark{Version: p.from.Rows.Frontier, AsOf: time.Second})
	p.publishAt(time.Second, 0, 100)
	bad, now := p.from.Rows.Frontier, 2*time.Second
	p.from.Timeline.Add(frontier.Mark{Version: bad, AsOf: now})

	table, key := p.from.Rows.Table(deltaTable), deltaTable.Key(50)
	p.from.Merge(table, row.Row{Key: key, Version: bad + 1, Value: make([]byte, deltaTable.Width())}, Arrival{Now: now, Born: now, Importance: priority.Undoing})
	slot, _ := table.Find(key)
	p.feed.believe(now, refOf(table, slot), holding{version: bad}, 0)
	p.feed.order.requeue(now, false) // the follower begins to lead

	restored, _ := p.feed.backlog.Find(refOf(table, slot))
	if first, _ := p.feed.order.queue.Pop(now, math.Inf(1)); first.Ticket != restored {
		t.Error("an ordinary row went first")
	}
}
