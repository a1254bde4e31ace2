package feed

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// These tests count what one call does under the copy's lock, and so do not depend on the machine's speed.
// The heavy tests of package e2e do the same things to backlogs of millions of rows.
const (
	longBacklog = 45_000
	// One call may queue mostQueued rows, and add or remove mostChanged entries.
	mostQueued, mostChanged = 2_500, 20_000
)

// newLongBacklog returns a pair whose receiver has every row at version 1, and lacks it at version 2. The feed is on standby.
func newLongBacklog(t *testing.T) deltaPair {
	p := newDeltaPair(t)
	p.feed.Close()
	deltaPair{from: p.to}.publish(0, longBacklog)
	p.publish(0, longBacklog)
	p.feed = p.from.NewFeed(Options{Policy: priority.Priority, Delta: true})
	p.publish(0, longBacklog)
	return p
}

// inSteps calls begin, and then Step until a count has reached its goal. No call may move it by more than most.
func (p deltaPair) inSteps(what string, count func() int, goal, most int, begin func()) {
	p.Helper()
	for call, calls := begin, 0; calls == 0 || count() != goal; call, calls = func() { p.from.Step(0) }, calls+1 {
		before := count()
		call()
		if moved := max(count()-before, before-count()); moved > most {
			p.Fatalf("one call %s %d rows", what, moved)
		}
		if calls > 100 {
			p.Fatalf("after %d calls the count is %d, and not %d", calls, count(), goal)
		}
	}
}

// countedQueue counts the rows that are put in a queue.
type countedQueue struct {
	priority.Queue
	puts int
}

func (q *countedQueue) Put(now time.Duration, ticket priority.Ticket, item priority.Item) {
	q.puts++
	q.Queue.Put(now, ticket, item)
}

func (p deltaPair) countPuts() func() int {
	counted := &countedQueue{Queue: p.feed.order.queue}
	p.feed.order.queue = counted
	return func() int { return counted.puts }
}

func (p deltaPair) countBases() int { return int(p.from.BaseBytes()) / deltaTable.Width() }

// finish runs a new session until the receiver lacks nothing, and checks that it holds what the sender does.
// between runs before each turn.
func (p deltaPair) finish(between func()) {
	p.Helper()
	receiver, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	for !sender.Idle() {
		between()
		walking := sender.Walking()
		messages := sender.Next(0, Pace{Bytes: 64 << 10, BytesPerSecond: math.Inf(1)}, scratch, nil)
		if len(messages) == 0 && !walking {
			p.Fatalf("the session has stopped, with %d rows waiting", p.feed.backlog.Len())
		}
		for _, message := range messages {
			reply, err := receiver.Handle(context, message)
			if reply != nil {
				err = sender.HandleDifferences(0, reply)
			}
			if err != nil {
				p.Fatal(err)
			}
		}
	}
	if p.from.Rows.Digest(row.Range{}) != p.to.Rows.Digest(row.Range{}) {
		p.Fatal("the session is idle, and the copies differ")
	}
}

func TestANewLeaderQueuesItsBacklogInSteps(t *testing.T) {
	p := newLongBacklog(t)
	puts := p.countPuts()
	p.inSteps("queued", puts, longBacklog, mostQueued, func() { p.feed.Open(0, &wire.Subscribe{Frontier: 1}).Close() })
	// The leader has no marks for these rows. The first session that has hints dates them, and no later one.
	for range 2 {
		p.inSteps("queued", puts, 2*longBacklog, mostQueued, func() { p.feed.Open(0, &wire.Subscribe{Frontier: 1, AgeMs: 1000}).Close() })
	}
	p.finish(func() {})
}

func TestSessionsThatKeepBreakingStillQueueEveryRow(t *testing.T) {
	p := newLongBacklog(t)
	for range 2 * longBacklog / mostQueued {
		p.feed.Open(0, &wire.Subscribe{Frontier: 1}).Close()
	}
	for popped := range longBacklog {
		if _, found := p.feed.order.queue.Pop(0, math.Inf(1)); !found {
			t.Fatalf("only %d rows were queued", popped)
		}
	}
}

func TestABeliefThatIsOlderThanTheReceiverIsForgottenInSteps(t *testing.T) {
	p := newLongBacklog(t)
	p.inSteps("forgot", func() int { return p.feed.backlog.Len() }, 0, mostChanged, func() { p.feed.Open(0, &wire.Subscribe{Frontier: 2}) })
}

// Another sender has brought the receiver to version 2. Version 3 is in the same entries, and is forgotten with them.
func TestNoRowIsForgottenAfterItsRangeWasCompared(t *testing.T) {
	p := newLongBacklog(t)
	deltaPair{from: p.to}.publish(0, longBacklog)
	p.publish(0, longBacklog)
	p.from.SetStep(10_000)
	p.finish(func() {})
}

func TestAFeedImitatesAnotherInSteps(t *testing.T) {
	p := newLongBacklog(t)
	imitator := p.from.NewFeed(Options{Delta: true})
	p.inSteps("copied", func() int { return imitator.backlog.Len() }, longBacklog, mostChanged, func() { imitator.Imitate(p.feed) })

	// A session opens at once, and rows change meanwhile.
	p.feed = p.from.NewFeed(Options{Delta: true})
	p.feed.Imitate(imitator)
	turns := uint64(0)
	p.finish(func() {
		if turns++; turns < 20 {
			p.publish(longBacklog-1000*turns, 100)
		}
	})
}

func TestAClosedFeedReleasesItsBasesInSteps(t *testing.T) {
	p := newLongBacklog(t)
	p.inSteps("released the bases of", p.countBases, 0, mostChanged, p.feed.Close)
}

func TestBasesAreShedInSteps(t *testing.T) {
	p := newLongBacklog(t)
	p.from.account.memory.Fixed = 1 << 20
	p.inSteps("shed the bases of", p.countBases, 0, mostChanged, func() { p.from.Settle(2) })
	p.finish(func() {})
}

func TestADropLeavesOtherTablesRowsInTheQueue(t *testing.T) {
	p := newLongBacklog(t)
	p.from.Timeline.Add(frontier.Mark{Version: 1})
	p.inSteps("queued", p.countPuts(), longBacklog, mostQueued, func() { p.feed.Open(0, &wire.Subscribe{Frontier: 1}).Close() })
	queue := p.feed.order.queue
	p.from.DropTable(p.from.Rows.Table(row.NewTable("old", row.FP16, 128)), 3)
	if sender := p.feed.Open(0, &wire.Subscribe{Frontier: 1}); sender.Walking() || p.feed.order.queue != queue {
		t.Error("the drop of an empty table has the backlog queued again")
	}
}

func TestADroppedTablesRowsLeaveTheBacklogInSteps(t *testing.T) {
	p := newLongBacklog(t)
	p.inSteps("forgot", func() int { return p.feed.backlog.Len() }, 0, mostChanged, func() { p.from.DropTable(p.from.Rows.Table(deltaTable), 3) })
	if bases := p.countBases(); bases > 0 {
		t.Errorf("%d bases are left", bases)
	}
}

// The new rows take the slots that the entries of the dropped ones still name.
func TestATableIsFilledAgainBeforeItsDroppedRowsHaveLeftTheBacklog(t *testing.T) {
	p := newLongBacklog(t)
	p.feed.Open(0, &wire.Subscribe{Frontier: 1}).Close()
	for _, copy := range []*Partition{p.from, p.to} {
		copy.DropTable(copy.Rows.Table(deltaTable), 3)
	}
	p.from.Rows.Advance(3)
	p.publish(longBacklog/2, 1000)
	if saved, _ := p.feed.SaveBacklog(nil, 0); len(saved) != 1000*savedEntryBytes {
		t.Errorf("%d entries were saved, of 1000", len(saved)/savedEntryBytes)
	}
	p.finish(func() {})
}

func TestAnOverrideWritesNoRow(t *testing.T) {
	p := newLongBacklog(t)
	table := p.from.Rows.Table(deltaTable)
	p.from.Merge(table, row.Row{Key: deltaTable.Key(0), Version: 3}, Arrival{})
	before := table.Writes()
	p.from.Restamp(10)
	if writes := table.Writes() - before; writes > 1 {
		t.Errorf("one call wrote %d rows", writes)
	}
	for slot := range table.Scan(row.Range{}.Keys()) {
		if r := p.from.Rows.Read(table, slot); (r.Version == 10) == r.Deleted() || p.from.Rows.Damaged() {
			t.Fatalf("a row has version %d. Deleted: %t. Damaged: %t", r.Version, r.Deleted(), p.from.Rows.Damaged())
		}
	}
}
