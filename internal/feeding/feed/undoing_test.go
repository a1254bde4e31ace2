package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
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

// restoreOneOfMany has every row wait, and then a rollback restore one of them. It returns that row's key.
func (p deltaPair) restoreOneOfMany(now time.Duration) row.Key {
	p.from.Timeline.Add(frontier.Mark{Version: p.from.Rows.Frontier, AsOf: now})
	p.publishAt(now, 0, deltaRows)
	restored := row.Row{Key: deltaTable.Key(50), Version: p.from.Rows.Frontier + 1, Value: make([]byte, deltaTable.Width())}
	p.from.Merge(p.from.Rows.Table(deltaTable), restored, Arrival{Now: now, Born: now, Importance: priority.Undoing})
	return restored.Key
}

func expectFirst(t *testing.T, f *Feed, now time.Duration, key row.Key) {
	t.Helper()
	f.order.requeue(now, false)
	first, found := f.order.queue.Pop(now, math.Inf(1))
	if !found {
		t.Fatal("no row is waiting")
	}
	if f.partition.row(f.backlog.At(first.Ticket).Ref).Key != key {
		t.Error("an ordinary row went first")
	}
}

func TestARestoredRowStaysFirstThroughACheckpoint(t *testing.T) {
	p, options := newDeltaPair(t), Options{Policy: priority.Priority, Delta: true}
	p.feed.Close()
	p.publish(0, 100)
	p.feed = p.from.NewFeed(options)
	key := p.restoreOneOfMany(time.Second)
	saved, _ := p.feed.SaveBacklog(nil, 0)
	p.feed.Close()
	p.feed = p.from.NewFeed(options)
	if err := p.feed.LoadBacklog(saved); err != nil {
		t.Fatal(err)
	}
	expectFirst(t, p.feed, time.Second, key)
}

func TestARelaySendsARestoredRowFirstToTheRegionThatItFeeds(t *testing.T) {
	r := newRegion(t)
	onward := r.relay.NewFeed(Options{Policy: priority.Priority, Delta: true})
	r.relay.Timeline.Add(frontier.Mark{Version: r.relay.Rows.Frontier, AsOf: time.Second})
	key := r.restoreOneOfMany(time.Second)
	r.imported.drain()
	expectFirst(t, onward, time.Second, key)
}

func TestARestoredRowGoesFirstThoughItCameInASharedBlock(t *testing.T) {
	o := newSharingOrigin(t)
	onward := o.to.NewFeed(Options{Policy: priority.Priority, Delta: true})
	o.to.Timeline.Add(frontier.Mark{Version: o.to.Rows.Frontier, AsOf: time.Second})
	key := o.restoreOneOfMany(time.Second)
	o.east.sender.feed.TakeSent()
	o.east.drain()
	if sent := o.east.sender.feed.TakeSent(); sent.Own > 0 {
		t.Fatalf("sent %+v, so the test shows nothing", sent)
	}
	expectFirst(t, onward, time.Second, key)
}

func TestARestoredRowGoesFirstInAFeedThatBeginsAfterIt(t *testing.T) {
	r, neighbour := newRegion(t), newDeltaPair(t).to
	r.local(r.relay, neighbour).drain()
	r.relay.Timeline.Add(frontier.Mark{Version: r.relay.Rows.Frontier, AsOf: time.Second})
	key := r.restoreOneOfMany(time.Second)
	r.imported.drain()
	onward := r.connect(r.relay.NewFeed(Options{Policy: priority.Priority, Delta: true}), neighbour, func(*wire.Subscribe) {})
	for onward.sender.Comparing() {
		onward.turn()
	}
	expectFirst(t, onward.sender.feed, time.Second, key)
}
