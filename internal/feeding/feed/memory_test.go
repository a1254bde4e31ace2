package feed

import (
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// publish gives some rows a version, and a value that tells of it.
func (p deltaPair) publish(firstID, count uint64) { p.publishAt(0, firstID, count) }

func (p deltaPair) publishAt(now time.Duration, firstID, count uint64) {
	version := p.from.Rows.Frontier + 1
	table, value := p.from.Rows.Table(deltaTable), make([]byte, deltaTable.Width())
	value[0], value[2] = byte(version), byte(version>>8)
	for id := range count {
		p.from.Merge(table, row.Row{Key: deltaTable.Key(firstID + id), Version: version, Value: value}, Arrival{Now: now, Born: now})
	}
	p.from.Rows.Advance(version)
}

// weigh returns the live heap and the slabs of bases, whatever the accounts say.
func weigh(p *Partition) int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc) + p.backlogs.SlabBytes()
}

// countWithoutBase counts the pending rows that would cross whole.
func countWithoutBase(f *Feed) (rows int) {
	for ticket := range f.backlog.From(0) {
		if !f.backlog.At(ticket).Base.Kept() {
			rows++
		}
	}
	return rows
}

func TestFeedsThatAreCutOffStayUnderTheLimitAndGiveItBack(t *testing.T) {
	// Entries alone would take 13 MB, and bases another 15.
	for name, limit := range map[string]int64{"room for the entries": 60_000 * 256, "room for most": 8 << 20, "room for few": 3 << 20} {
		t.Run(name, func(t *testing.T) { cutOffFourFeeds(t, limit, true) })
	}
	t.Run("all between two calls of Settle", func(t *testing.T) { cutOffFourFeeds(t, 8<<20, false) })
}

func cutOffFourFeeds(t *testing.T, limit int64, settles bool) {
	const rows = 60_000
	p := newDeltaPair(t)
	p.from.account.memory.Fixed = limit
	p.publish(0, rows)
	p.session(1)
	p.from.Settle(0)
	p.from.Settle(0) // which frees the first load's entries, so that the cut cannot reuse them unweighed
	var cut []*Feed
	for range 3 {
		cut = append(cut, p.from.NewFeed(Options{Policy: priority.Priority, Delta: true}))
		cut[len(cut)-1].Open(0, &wire.Subscribe{Frontier: 1})
	}
	before := weigh(p.from)
	for first := uint64(0); first < rows; first += 100 {
		p.publish(first, 100)
		if settles && first%2000 == 0 {
			p.from.Settle(0)
		}
	}
	if grown := weigh(p.from) - before; grown > limit || grown < limit/2 {
		t.Errorf("feeds took %d bytes, with a limit of %d", grown, limit)
	}
	if pending, _ := p.feed.Backlog(); pending != rows || p.feed.Spilled() == 0 || p.feed.Frontier() != 1 {
		t.Errorf("%d rows are pending, %d spilled, and the frontier is %d", pending, p.feed.Spilled(), p.feed.Frontier())
	}
	for _, feed := range cut {
		feed.Close()
	}
	p.session(p.from.Rows.Frontier)
	for range 20 {
		p.from.Step(0) // which frees the closed feeds' entries
	}
	p.from.Settle(0)
	p.from.Settle(0)
	// The coder has built its tables since before, so weigh the feed by doing away with it.
	with, used := weigh(p.from), p.from.account.memory.Used()
	p.feed.Close()
	*p.feed = Feed{}
	p.from.backlogs.Reset()
	if kept := with - weigh(p.from); kept > 1<<20 || used > 0 {
		t.Errorf("after the cut, feeds keep %d bytes and are charged for %d", kept, used)
	}
}

func TestFeedsThatAreCutOffTakeNoMoreThanTheProcessHasRoomFor(t *testing.T) {
	const rows, room = 60_000, 12 << 20 // bases alone would take 15 MB
	p := newDeltaPair(t)
	memory := p.from.account.memory
	memory.Fixed = 0
	p.publish(0, rows)
	p.session(1)
	p.from.Settle(0)
	before := weigh(p.from)
	for first := uint64(0); first < rows; first += 2000 {
		memory.SetSpare(max(0, before+room-weigh(p.from)))
		p.publish(first, 2000)
		p.from.Settle(0)
	}
	if grown := weigh(p.from) - before; grown > room || grown < room/2 {
		t.Errorf("feeds took %d bytes, with room for %d", grown, room)
	}
	memory.SetSpare(1 << 40)
	if limit := memory.Limit(); limit != leastDefault {
		t.Errorf("with room to spare, the limit is %d", limit)
	}
}

func TestARegionThatIsCutOffLeavesTheOthersTheirBases(t *testing.T) {
	const rows = 20_000
	p := newDeltaPair(t)
	p.from.account.memory.Fixed = 2 << 20
	p.publish(0, rows)
	p.session(1)
	p.from.Settle(0)
	cut := p.from.NewFeed(Options{Delta: true})
	for first := uint64(0); first < rows; first += 1000 {
		p.publish(first, 1000)
		if countWithoutBase(p.feed) > 0 {
			t.Fatalf("a row has no base, after %d rows were cut off", first)
		}
		p.session(p.from.Rows.Frontier)
		p.from.Settle(p.from.Rows.Frontier - 1)
	}
	if cut.Spilled() == 0 {
		t.Error("the limit was never reached")
	}
}

func TestARegionThatIsCutOffLeavesTheOthersRoomForEntries(t *testing.T) {
	const rows, step = 40_000, 100 // whose entries would take 3 MB
	p := newDeltaPair(t)
	p.from.account.memory.Fixed = 1 << 20
	p.publish(0, rows)
	p.session(1)
	p.from.Settle(0)
	p.from.Settle(0)
	cut := p.from.NewFeed(Options{Delta: true})
	send, overflowed := p.open(), 0
	for first := uint64(0); first < rows; first += step {
		p.publish(first, step)
		overflowed += p.feed.backlog.Overflowed()
		send()
		p.from.Settle(p.from.Rows.Frontier - 1)
		p.from.Step(0)
	}
	if pending, _ := cut.Backlog(); overflowed > 0 || pending != rows || cut.Frontier() != 1 {
		t.Errorf("%d rows overflowed for the region that keeps up. The other lacks %d, from version %d", overflowed, pending, cut.Frontier())
	}
}

func TestBasesThatOnlyACutRegionStillNeedsGiveWay(t *testing.T) {
	const rows, step = 2800, 100
	p := newDeltaPair(t)
	p.from.account.memory.Fixed = 2 << 20
	p.publish(0, rows)
	p.session(1)
	p.from.NewFeed(Options{Delta: true})
	for range 3 {
		overdue := p.from.Rows.Frontier - 1
		for first := uint64(0); first < rows; first += step {
			p.publish(first, step)
			p.from.Settle(overdue)
		}
		if countWithoutBase(p.feed) > 0 {
			t.Fatalf("a row that is not overdue has no base, and %d are spilled", p.feed.Spilled())
		}
		p.session(p.from.Rows.Frontier)
	}
}

func TestTheFrontierMovesAndStaysTrueThoughRowsAreAlwaysSpilled(t *testing.T) {
	const rows, rounds = 1000, 300
	p := newDeltaPair(t)
	p.from.account.memory.Fixed = 16 << 10
	p.publish(0, rows)
	p.session(1)
	p.publish(0, rows)
	receiver, request := p.to.Subscribe()
	sender := p.feed.Open(0, request)
	var err error
	context, scratch := Context{Decoder: new(coding.Decoder)}, new(Scratch)
	changes := map[row.Key][]row.Version{}
	for round := 0; err == nil && round < rounds; round++ {
		p.from.Settle(p.from.Rows.Frontier)
		first := p.random.Uint64N(rows - 100)
		p.publish(first, 100)
		for id := first; id < first+100; id++ {
			changes[deltaTable.Key(id)] = append(changes[deltaTable.Key(id)], p.from.Rows.Frontier)
		}
		for _, message := range sender.Next(time.Duration(round), Pace{Bytes: 12 << 10}, scratch, nil) {
			reply, refusal := receiver.Handle(context, message)
			if err = refusal; reply != nil {
				err = sender.HandleDifferences(0, reply)
			}
		}
		for key, versions := range changes {
			held := p.to.Rows.Get(p.to.Rows.Table(deltaTable), key).Version
			for _, version := range versions {
				if held < version && version <= p.feed.Frontier() && !sender.Comparing() {
					t.Fatalf("the frontier is %d, but version %d of a row has not arrived", p.feed.Frontier(), version)
				}
			}
		}
		if p.feed.Spilled() == 0 {
			t.Fatal("no row is spilled")
		}
	}
	if lag := p.from.Rows.Frontier - p.feed.Frontier(); err != nil || lag > rounds/4 {
		t.Errorf("the frontier is %d versions behind: %v", lag, err)
	}
}
