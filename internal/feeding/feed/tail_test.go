package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// beginFill opens a session with the relay for a copy that has just started, and sends it so many turns.
func (r *pairedRegion) beginFill(to *Partition, turns int) *hop {
	receiver, request := to.Subscribe()
	to.AskToRejoin(request)
	request.Held = nil // a start loses them
	receiver.AskForFill(request)
	feed := r.relay.NewFeed(Options{Policy: priority.OldestFirst, Eager: true})
	h := &hop{T: r.T, now: &r.now, from: r.relay, to: to, receiver: receiver, sender: feed.Open(r.now, request)}
	for range max(turns, 2) { // the first has only the Start
		h.turn()
	}
	if !h.sender.sendsTail() {
		r.Fatal("the fill is over already, or has no tail")
	}
	return h
}

func (s *Sender) sendsTail() bool { return s.forwarding == tailing && s.hasUnfilledKeys() }

// halfOfAFill is about how many turns that takes.
const halfOfAFill = 12

func (h *hop) expectNoBacklog() {
	h.Helper()
	if rows, _ := h.sender.feed.Backlog(); rows > 0 {
		h.Fatalf("the feed has recorded %d rows", rows)
	}
}

func TestAFillsTailNeedsNoBacklogAndEndsInForwarding(t *testing.T) {
	for name, start := range map[string]func(*pairedRegion) *Partition{
		"empty":       func(*pairedRegion) *Partition { return newDeltaPair(t).to },
		"an old disk": func(r *pairedRegion) *Partition { r.host.close(); r.publish(); return r.host.to },
		"interrupted": func(r *pairedRegion) *Partition {
			first := r.beginFill(newDeltaPair(t).to, halfOfAFill)
			first.close()
			r.publish()
			return first.to
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newPairedRegion(t)
			filled := r.beginFill(start(r), 1)
			for turn := 0; filled.sender.Comparing(); turn++ {
				if filled.turn(); turn == 8 {
					r.publish()
				}
				filled.expectNoBacklog()
			}
			filled.settle()
			if count, why := filled.sender.Setbacks(); count > 0 {
				t.Errorf("the session stopped forwarding, since %s", why)
			}
			r.publish()
			filled.expectOnlyForwarded()
		})
	}
}

// Every row changes twice in the first half of the fill, so the tail has more bytes than the fill has had.
func TestATailThatOutgrowsItsFillCostsOneSetbackAndNoBacklog(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, 1)
	for turn := 0; filled.sender.Comparing(); turn++ {
		if filled.turn(); turn == 5 || turn == 12 {
			r.publish()
		}
		filled.expectNoBacklog()
	}
	filled.settle()
	if count, why := filled.sender.Setbacks(); count > 1 || count == 1 && why != tailTooLong {
		t.Errorf("the session had %d setbacks, the last since %s", count, why)
	}
	r.publish()
	filled.expectOnlyForwarded()
}

func TestATailHasOnlyTheLastChangeOfTheRowsThatItsFillHasPassed(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	passed := filled.to.Rows.Table(deltaTable).Len()
	for range 3 {
		r.publish()
	}
	filled.drain()
	if sent := filled.raw / (deltaTable.Width() + keyAndVersionBytes/2); sent > (deltaRows+passed)*21/20 {
		t.Errorf("about %d rows were sent, for %d of which %d had been passed", sent, deltaRows, passed)
	}
}

func TestATailHasDeletesAndNewRows(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	r.version++
	r.train(r.from, deltaRows, r.version, 0.1)
	for id := uint64(1); id < deltaRows; id += 7 {
		r.from.Merge(r.from.Rows.Table(deltaTable), row.Row{Key: deltaTable.Key(id), Version: r.version}, Arrival{})
	}
	r.imported.drain()
	filled.expectNoBacklog()
	filled.drain()
}

func TestATailThatFallsBehindIsLeftToARound(t *testing.T) {
	r := newPairedRegion(t)
	r.relay.account.set(0, 0) // so that a tail may take only the least
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	for published := 0; filled.sender.sendsTail(); published++ {
		if r.publish(); published > 100 {
			t.Fatal("the tail grows without end")
		}
	}
	filled.expectNoBacklog()
	filled.drain()
}

// The row would not be found, and so would be left out.
func TestAFlippedBitInALoggedKeyIsMadeUpForByARound(t *testing.T) {
	r := newPairedRegion(t)
	filled := r.beginFill(newDeltaPair(t).to, halfOfAFill)
	r.publish()
	r.relay.log.At(r.relay.log.End() - 1).Block.keys[0] ^= 1
	filled.drain()
	for r.host.sender.cursor.Next < r.relay.log.End()-1 {
		r.host.turn()
	}
	if err := r.host.sender.HandleReceipt(r.now, &wire.Receipt{Run: r.host.sender.cursor.Began, Failed: true}); err != nil {
		t.Fatal(err)
	}
	r.host.drain()
	for _, h := range []*hop{filled, r.host} {
		if _, why := h.sender.Setbacks(); why != keysDamaged {
			t.Errorf("the last setback is %q", why)
		}
	}
}

func TestAHostThatWasAwayForLongerThanTheLogIsFilled(t *testing.T) {
	r := newPairedRegion(t)
	to, feed := r.host.to, func() *Feed { return r.relay.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}) }
	comeBack := func() *hop {
		return r.connect(feed(), to, func(request *wire.Subscribe) { r.relay.AddFill(request, to.Rows.Ceiling()) })
	}
	r.there.close()
	r.host.close()
	r.publish()
	if brief := comeBack(); brief.sender.Beginning() != Compared {
		t.Errorf("a host that has only lost its positions is %v", brief.sender.Beginning())
	} else {
		brief.close()
	}
	r.relay.trimOldBlocks(r.now + 2*keepFor)
	r.publish()
	host := comeBack()
	for host.sender.Comparing() {
		host.turn()
		host.expectNoBacklog()
	}
	host.drain()
}
