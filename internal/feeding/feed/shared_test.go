package feed

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

var sharedOptions = Options{Policy: priority.Priority, Delta: true, Noted: true, Shared: true}

// sharingOrigin is a leader that feeds two regions, and a follower with a twin of the feed to the east.
type sharingOrigin struct {
	*region
	east, west *hop
	twin       *Feed
}

// newSharingOrigin returns one whose regions have caught up, as its follower knows.
func newSharingOrigin(t *testing.T) *sharingOrigin {
	o := &sharingOrigin{region: &region{deltaPair: newDeltaPair(t)}}
	o.twin = newDeltaPair(t).to.NewFeed(sharedOptions)
	o.commit()
	o.east = o.reconnect(o.from.NewFeed(sharedOptions), o.to)
	o.west = o.reconnect(o.from.NewFeed(sharedOptions), newDeltaPair(t).to)
	o.east.drain()
	o.west.drain()
	o.note()
	return o
}

func (o *sharingOrigin) reconnect(feed *Feed, to *Partition) *hop {
	return o.connect(feed, to, func(*wire.Subscribe) {})
}

// commit changes every row, on both members.
func (o *sharingOrigin) commit() {
	o.version++
	step := 0.001
	if o.version == 1 {
		step = 0.1
	}
	before := o.from.Rows.Frontier
	trainer := newDeltaPair(o.T).to
	for id := uint64(0); id < deltaRows && before > 0; id++ {
		trainer.Merge(trainer.Rows.Table(deltaTable), o.from.Rows.Get(o.from.Rows.Table(deltaTable), deltaTable.Key(id)), Arrival{})
	}
	o.train(trainer, 0, o.version, step)
	for _, member := range []*Partition{o.from, o.twin.partition} {
		for id := range uint64(deltaRows) {
			written := trainer.Rows.Get(trainer.Rows.Table(deltaTable), deltaTable.Key(id))
			member.Merge(member.Rows.Table(deltaTable), written, Arrival{Now: o.now, Born: o.now})
		}
		member.Rows.Advance(o.version)
		member.LimitSharing(o.now)
	}
}

// note tells the follower what the east has been sent.
func (o *sharingOrigin) note() {
	feed := o.east.sender.feed
	o.twin.ApplySharedNote(o.now, feed.TakeSharedNote(), feed.Frontier())
	o.twin.ApplyDeliveries(o.now, feed.TakeDeliveries())
}

// expectSent drains a session, and checks how its rows went, and that they had their bases.
func (h *hop) expectSent(want SentRows) {
	h.Helper()
	h.sender.feed.TakeSent()
	h.raw = 0
	h.drain()
	if sent := h.sender.feed.TakeSent(); sent != want {
		h.Fatalf("sent %+v, want %+v", sent, want)
	}
	if perRow := h.raw / int(want.Shared+want.Own); perRow > deltaTable.Width()*2/3 {
		h.Fatalf("a row took %d bytes, so it had no base", perRow)
	}
}

func TestRegionsThatKeepUpAreSentTheSameBlocks(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.east.send()
	o.west.send()
	if east, west := o.east.inFlight[0].GetRows().Block, o.west.inFlight[0].GetRows().Block; &east[0] != &west[0] {
		t.Error("each region has a block of its own")
	}
	o.east.drain()
	o.west.drain()
	if left := o.from.shared.Bytes(); left != 0 {
		t.Errorf("the log keeps %d bytes that all have been sent", left)
	}
}

func TestARowThatChangesTwiceBeforeItIsCodedIsSharedOnce(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.commit()
	o.east.expectSent(SentRows{Shared: deltaRows})
	o.west.expectSent(SentRows{Shared: deltaRows})
}

func TestProgressGoesOnBesideSharedBlocksAndStaysBelowThem(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.west.drain()
	o.commit()
	for o.to.Rows.Frontier == 1 {
		o.east.turn() // which holds the rows to the frontier
	}
	if o.to.Rows.Frontier != 2 || o.east.sender.Idle() {
		t.Errorf("the frontier went to %d, and not to 2 while version 3 was still to be sent", o.to.Rows.Frontier)
	}
}

func TestALateRegionFallsBackWithItsBasesAndThenSharesAgain(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.west.drain()
	o.east.sender.feed.TakeSent()
	o.east.turn()
	early := o.east.sender.feed.TakeSent().Shared
	o.now += o.from.planner.Target() / 10
	o.east.expectSent(SentRows{Own: deltaRows - early})
	o.commit()
	o.east.expectSent(SentRows{Shared: deltaRows})
	o.west.expectSent(SentRows{Shared: deltaRows})
}

func TestARegionJoinsBesideChangesThatAreNotYetCoded(t *testing.T) {
	o := newSharingOrigin(t)
	o.east.sender.feed.stopSharing(o.now)
	o.commit()
	o.east.expectSent(SentRows{Own: deltaRows})
	o.commit()
	o.east.expectSent(SentRows{Shared: deltaRows})
	o.west.drain()
}

func TestTheSharedLogIsBounded(t *testing.T) {
	o := newSharingOrigin(t)
	for range mostSharedChanges/deltaRows + 2 {
		o.commit()
		o.west.expectSent(SentRows{Shared: deltaRows})
		if most := max(o.from.shared.Len(), o.twin.partition.shared.Len()); most > mostSharedChanges {
			t.Fatalf("a log has %d changes", most)
		}
	}
	o.east.drain()
}

func TestAnAuditBesideSharedBlocksRepairsNothing(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.west.drain()
	o.east.sender.audit = audit{running: newComparison(o.from.Rows, everyValue), began: o.now - o.from.planner.Target()} // so it no longer gives way
	o.east.send()
	o.commit()
	o.east.deliver()
	o.east.expectSent(SentRows{Own: deltaRows})
}

func TestAnAuditWaitsForTheSharedBlocksAndDoesNotEndThem(t *testing.T) {
	o := newSharingOrigin(t)
	o.now += o.from.planner.Target() // since it counts from the start of the audit
	o.commit()
	o.east.sender.Audit()
	o.east.send()
	o.commit()
	o.east.deliver()
	o.east.expectSent(SentRows{Shared: 2*deltaRows - o.east.sender.feed.sent.Shared})
	if o.east.sender.Auditing() || o.to.Repaired > 0 {
		t.Errorf("the audit is still running: %t, and has repaired %d rows", o.east.sender.Auditing(), o.to.Repaired)
	}
}

func TestANewLeaderHasTheBasesOfRowsThatNoNoteListed(t *testing.T) {
	o := newSharingOrigin(t)
	o.commit()
	o.east.drain()
	o.commit()
	if listed := o.east.sender.feed.TakeDeliveries(); len(listed) > 0 {
		t.Errorf("a note has %d bytes of rows", len(listed))
	}
	o.note()
	if o.twin.hasPendingRows() || o.twin.partition.shared.Len() != deltaRows {
		t.Errorf("the follower has a backlog, or %d changes in its log for %d unsent", o.twin.partition.shared.Len(), deltaRows)
	}
	o.reconnect(o.twin, o.to).expectSent(SentRows{Own: deltaRows})
}

func TestAFollowerKeepsBasesThroughACut(t *testing.T) {
	for name, told := range map[string]bool{"its leader tells it": true, "its leader has died": false} {
		t.Run(name, func(t *testing.T) {
			o := newSharingOrigin(t)
			o.commit()
			o.east.sender.Close()
			if told {
				o.note()
			} else {
				o.now += longestNoteWait + time.Second
			}
			o.commit()
			if o.twin.Sharing() {
				t.Error("the follower still takes the region to keep up")
			}
			o.reconnect(o.twin, o.to).expectSent(SentRows{Own: deltaRows})
		})
	}
}

func TestNoLinkIsSentBlocksThatWereCutForAWiderOne(t *testing.T) {
	for turnBytes, shares := range map[int]bool{1 << 10: false, 6 << 10: true} {
		o := newSharingOrigin(t)
		o.commit() // from which the log learns how small a row becomes
		o.east.drain()
		o.west.drain()
		thin := Pace{Bytes: turnBytes, BytesPerSecond: 1e4}
		o.east.sender.Next(o.now, thin, new(Scratch), nil)
		o.commit()
		o.west.sender.Next(o.now, Pace{Bytes: 64 << 10, BytesPerSecond: 1e9}, new(Scratch), nil)
		bytes := len(o.east.sender.Next(o.now, thin, new(Scratch), nil)[0].GetRows().Block)
		if sharing := o.east.sender.feed.Sharing(); bytes > 2*turnBytes || sharing != shares {
			t.Errorf("a turn of %d bytes has a block of %d, and sharing is %v", turnBytes, bytes, sharing)
		}
	}
}
