package feed

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// pairedRegion is a region whose relay has a sibling, and a host that has heard only from the first. Rows are exact.
type pairedRegion struct {
	*region
	sibling           *Partition
	there, back, host *hop
}

func newPairedRegion(t *testing.T) *pairedRegion {
	r := &pairedRegion{region: newRegion(t), sibling: newDeltaPair(t).to}
	r.relay.BranchLog(1)
	r.sibling.BranchLog(2)
	r.there, r.back = r.join(r.relay, r.sibling), r.join(r.sibling, r.relay)
	r.there.back, r.back.back = r.back.sender.feed, r.there.sender.feed
	r.host = r.join(r.relay, newDeltaPair(t).to)
	for _, h := range []*hop{r.there, r.back, r.host} {
		h.settle()
		h.from.account.set(0, 64<<20) // as if it had so many rows, which its log is sized by
	}
	return r
}

func (r *region) join(from, to *Partition) *hop {
	return r.connect(from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}), to, to.AskToRejoin)
}

// moveHost ends the host's session, lets something happen, and begins one with a relay.
func (r *pairedRegion) moveHost(to *Partition, meanwhile func()) {
	r.host.close()
	meanwhile()
	r.host = r.join(to, r.host.to)
}

// refillARow gives the relay a row that comes in no block.
func (r *pairedRegion) refillARow() {
	table := row.NewTable("other", row.FP16, 4)
	r.relay.Merge(r.relay.Rows.Table(table), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, table.Width())}, Arrival{})
}

func (h *hop) close() {
	h.sender.Close()
	h.sender.feed.Close()
}

func (h *hop) expectRejoined() {
	h.Helper()
	if !h.sender.Rejoined() || h.sender.Comparing() {
		h.Fatal("the session compares rows")
	}
	h.expectOnlyForwarded()
}

func TestAHostThatWasAwayIsSentTheBlocksThatItMissed(t *testing.T) {
	r := newPairedRegion(t)
	r.imported.raw = 0
	r.moveHost(r.relay, func() {
		for range 4 {
			r.publish()
		}
	})
	if r.host.expectRejoined(); r.host.forwarded != r.imported.raw {
		t.Errorf("%d bytes crossed, and %d were forwarded", r.imported.raw, r.host.forwarded)
	}
}

func TestAHostRejoinsAtTheSiblingFromTheMiddleOfAVersion(t *testing.T) {
	r := newPairedRegion(t)
	r.imported.raw = 0
	r.publish()
	r.there.drain()
	r.host.turn()
	had := r.host.forwarded
	r.moveHost(r.sibling, func() {})
	if r.host.expectRejoined(); had == 0 || had+r.host.forwarded != r.imported.raw {
		t.Errorf("%d bytes crossed, and the host was sent %d and then %d", r.imported.raw, had, r.host.forwarded)
	}
}

func TestAHostRejoinsThoughItsFrontierIsOlderThanTheLog(t *testing.T) {
	r := newPairedRegion(t)
	trickle := func() { // as on a full link, where some old row is always waiting
		r.version++
		r.train(r.from, 0, r.version, 0.001)
		r.imported.drain()
		r.there.drain()
	}
	trickle()
	r.host.drain()
	r.back.drain()
	r.host.turn()
	r.sibling.Step(r.now + 2*keepFor)
	if r.sibling.log.bytes() > 0 || r.host.to.Rows.Frontier != 1 {
		t.Fatalf("the log keeps %d bytes, and the frontier is %d", r.sibling.log.bytes(), r.host.to.Rows.Frontier)
	}
	r.moveHost(r.sibling, trickle)
	r.host.expectRejoined()
}

func TestAHostAheadOfTheSurvivorKeepsItsRows(t *testing.T) {
	r := newPairedRegion(t)
	r.publish()
	r.host.drain()
	r.moveHost(r.sibling, r.there.close)
	r.imported.sender.Close()
	r.imported = r.connect(r.feed, r.sibling, func(*wire.Subscribe) {})
	r.host.turn()
	r.publish()
	r.host.expectRejoined()
}

func TestAHostThatFollowsBothRelaysAppliesEachBlockOnce(t *testing.T) {
	r := newPairedRegion(t)
	second := r.join(r.sibling, r.host.to)
	for _, order := range [][]*hop{{r.host, second}, {second, r.host}} {
		r.publish()
		r.there.drain()
		for _, h := range order {
			h.expectOnlyForwarded()
		}
	}
}

func TestLayersThatAHostMissedAreFoundWhenItRejoins(t *testing.T) {
	r := newPairedRegion(t)
	r.moveHost(r.relay, func() {
		r.from.Merge(r.from.Rows.Table(row.NewTable("tower", row.FP32, 0)), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, 64<<10)}, Arrival{})
		r.publish()
	})
	if r.host.expectOnlyForwarded(); !r.host.sender.Rejoined() {
		t.Error("a layer has left a gap in the log")
	}
}

func TestBlocksOfADroppedTableAreLeftOut(t *testing.T) {
	r := newPairedRegion(t)
	r.moveHost(r.relay, func() {
		r.publish()
		r.there.close()
		for _, p := range []*Partition{r.relay, r.host.to} {
			p.DropTable(p.Rows.Table(deltaTable), r.version+1)
		}
	})
	if r.host.send(); !r.host.sender.Rejoined() || !r.host.sender.Idle() || r.host.sender.cursor.Unacknowledged != r.relay.log.End() {
		t.Error("the session compares, or sends rows that were dropped")
	}
}

func TestAHostDoesNotRejoinWhereTheLogCannotHaveAllThatItLacks(t *testing.T) {
	for name, meanwhile := range map[string]func(r *pairedRegion){
		"a row came in no block": (*pairedRegion).refillARow,
		"a row came in no block, and then blocks did": func(r *pairedRegion) {
			r.refillARow()
			r.publish()
		},
		"its blocks have expired": func(r *pairedRegion) {
			r.publish()
			r.there.drain()
			r.relay.Step(r.now + keepFor + time.Second)
		},
		"it is below the horizon": func(r *pairedRegion) {
			r.publish()
			r.relay.Rows.RaiseHorizon(r.version)
		},
		"it has discarded damage": func(r *pairedRegion) { r.host.to.DiscardDamaged() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newPairedRegion(t)
			if r.moveHost(r.relay, func() { meanwhile(r) }); r.host.sender.Rejoined() {
				t.Error("it has rejoined")
			}
			r.host.drain()
		})
	}
}

func TestAHostIsGivenNoPositionWhileItLacksARowThatIsInNoBlock(t *testing.T) {
	r := newPairedRegion(t)
	// A session that heard of the refill would leave the log. This one only finds the row waiting, as after a repair.
	sender := r.host.sender
	sender.feed.sender = nil
	r.refillARow()
	sender.feed.sender = sender
	r.publish()
	r.host.inFlight = sender.AppendBlocks(Pace{Bytes: 1 << 30}, nil)
	if r.host.deliver(); r.host.forwarded == 0 || !sender.OwesRows() {
		t.Fatal("no block has overtaken the row")
	}
	r.moveHost(r.relay, func() {})
	r.host.drain()
}

func TestAHostThatCannotDecodeALongTailGetsPastTheBlockInEverySession(t *testing.T) {
	r := newPairedRegion(t)
	r.moveHost(r.relay, func() {
		for r.relay.log.bytes() < 2*r.relay.tailLimit() {
			r.publish()
		}
	})
	r.relay.log.At(r.host.sender.cursor.Next).Block.rows.Block[100] ^= 1
	for range 2 {
		r.moveHost(r.relay, func() {})
		for range 10 {
			r.host.turn()
		}
		if _, why := r.host.sender.Setbacks(); why != blockFailed || r.host.receiver.State() == CaughtUp || r.host.sender.Comparing() {
			t.Fatalf("the receiver is %v, and the last setback is %q", r.host.receiver.State(), why)
		}
	}
	r.host.drain()
}

// The two regions are one relay's two futures. Its machine is rolled back to a moment when a frame from each of two
// senders was waiting in its memory, and it takes them in the other order. The host has seen half of the first future.
func TestAHostMissesNoBlockWhenItsRelayIsRolledBackWithFramesWaiting(t *testing.T) {
	snapshot := func() *pairedRegion {
		r := newPairedRegion(t)
		r.train(r.from, deltaRows, r.version+1, 0.1)
		r.train(r.sibling, 2*deltaRows, r.version+1, 0.1)
		r.imported.send()
		r.back.send()
		return r
	}
	lost, r := snapshot(), snapshot()
	lost.imported.deliver()
	lost.host.drain()
	lost.host.close()

	r.back.deliver()
	r.imported.deliver()
	r.host.close()
	r.join(r.relay, lost.host.to).drain()
}
