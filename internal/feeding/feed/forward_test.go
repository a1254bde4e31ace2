package feed

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// hop is one session. Any error fails the test, so none of these tests can pass by beginning a new one.
type hop struct {
	*testing.T
	now      *time.Duration
	from, to *Partition
	sender   *Sender
	receiver *Receiver
	// back is the feed, if any, in the other direction.
	back *Feed
	// inFlight is the messages that have been sent and not yet handled.
	inFlight []*wire.Message
	// raw and forwarded count the bytes of blocks that were sent in each way.
	raw, forwarded int
	// These are for each turn's Pace.
	narrow, strained, yields, serving bool
	// check, if set, replaces checkFrontier.
	check func()
}

// region is an origin's copy, and a relay that imports from it.
type region struct {
	deltaPair
	now      time.Duration
	version  row.Version
	relay    *Partition
	imported *hop
}

func newRegion(t *testing.T) *region {
	r := &region{deltaPair: newDeltaPair(t)}
	r.relay = r.to
	r.imported = r.connect(r.feed, r.relay, func(*wire.Subscribe) {})
	r.publish()
	return r
}

func (r *region) connect(feed *Feed, to *Partition, edit func(*wire.Subscribe)) *hop {
	receiver, request := to.Subscribe()
	request.TakesForwarded = true
	edit(request)
	return &hop{T: r.T, now: &r.now, from: feed.partition, to: to, receiver: receiver, sender: feed.Open(r.now, request)}
}

// local begins a session inside the region.
func (r *region) local(from, to *Partition) *hop {
	from.KeepLog()
	return r.connect(from.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}), to, func(*wire.Subscribe) {})
}

// newHost returns the session of a host that has caught up with the relay.
func (r *region) newHost() *hop {
	host := r.local(r.relay, newDeltaPair(r.T).to)
	host.settle()
	return host
}

// publish changes every row, and brings the changes to the relay.
func (r *region) publish() {
	r.version++
	step := 0.001
	if r.version == 1 {
		step = 0.1
	}
	r.train(r.from, 0, r.version, step)
	r.from.Rows.Advance(r.version)
	r.imported.drain()
}

// send takes one turn, and answers a ping.
func (h *hop) send() {
	pace := Pace{Bytes: 6 << 10, BytesPerSecond: math.Inf(1), Narrow: h.narrow, Strained: h.strained, Yields: h.yields, Serving: h.serving}
	h.inFlight = h.sender.Next(*h.now, pace, new(Scratch), h.inFlight)
	if h.sender.HasLayer() {
		h.inFlight = append(h.inFlight, h.sender.NextPiece(*h.now, pace))
	}
	if progress := h.sender.Progress(0, true); progress != nil {
		h.inFlight = append(h.inFlight, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
	}
}

// deliver hands over all that is in flight, and then the replies.
func (h *hop) deliver() {
	var replies []func() error
	for _, message := range h.inFlight {
		if message.GetAudited() != nil || message.GetVerified() != nil {
			continue // it is for the copy, and not for its Receiver
		}
		h.raw += len(message.GetRows().GetBlock())
		h.forwarded += len(message.GetForwarded().GetRows().GetBlock())
		differences, err := h.receiver.Handle(Context{Now: *h.now, Back: h.back, Decoder: new(coding.Decoder), Local: h.sender.feed.eager}, message)
		if err != nil {
			h.Fatal(err)
		}
		if differences != nil {
			replies = append(replies, func() error { return h.sender.HandleDifferences(*h.now, differences) })
		}
		if receipt := h.receiver.TakeReceipt(); receipt != nil {
			replies = append(replies, func() error { return h.sender.HandleReceipt(*h.now, receipt) })
		}
		h.checkFrontier()
	}
	h.inFlight = nil
	for _, reply := range replies {
		if err := reply(); err != nil {
			h.Fatal(err)
		}
	}
}

// checkFrontier relies on every version having changed every row.
func (h *hop) checkFrontier() {
	if h.check != nil {
		h.check()
		return
	}
	rows := h.to.Rows
	for id := uint64(0); id < deltaRows && rows.Frontier > 0; id += 7 {
		if held := rows.Get(rows.Table(deltaTable), deltaTable.Key(id)); held.Version < rows.Frontier {
			h.Fatalf("row %d is at version %d, under a frontier of %d", id, held.Version, rows.Frontier)
		}
	}
}

func (h *hop) turn() {
	h.send()
	h.deliver()
}

// drain sends everything, and checks that it arrived.
func (h *hop) drain() {
	for turns := 0; !h.sender.Idle() || h.sender.Auditing() || h.to.Rows.Frontier < h.from.Rows.Frontier; turns++ {
		if h.turn(); turns > 10_000 {
			h.Fatal("the receiver never catches up")
		}
	}
	h.turn()
	for _, table := range h.from.Rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			want := table.Row(slot)
			got := h.to.Rows.Get(h.to.Rows.Table(table.ID()), want.Key)
			if got.Version < want.Version || got.Version == want.Version && !bytes.Equal(got.Value, want.Value) {
				h.Fatalf("row %x of %v differs", want.Key, table.ID())
			}
		}
	}
}

// settle drains, waits out any backoff, and starts the counts again.
func (h *hop) settle() {
	h.drain()
	*h.now += longestBackoff
	h.turn()
	h.raw, h.forwarded = 0, 0
}

// forgetCatchingUp makes a session like one whose comparison has only just ended.
func (h *hop) forgetCatchingUp() {
	h.sender.state, h.sender.restored = Streaming, false
	h.sender.cursor.drainedAt, h.sender.cursor.restoredAt = 0, 0
}

func (h *hop) expectOnlyForwarded() {
	h.Helper()
	if h.drain(); h.raw > 0 || h.forwarded == 0 {
		h.Errorf("%d bytes went raw, and %d were forwarded", h.raw, h.forwarded)
	}
}

func TestReceiversThatHaveCaughtUpGetTheBytesThatCrossed(t *testing.T) {
	r := newRegion(t)
	sibling := r.newHost()
	direct, behindSibling := r.newHost(), r.local(sibling.to, newDeltaPair(t).to)
	behindSibling.settle()
	r.imported.raw = 0
	r.publish()
	if rows, _ := direct.sender.feed.Backlog(); rows > 0 {
		t.Errorf("a feed has recorded %d rows", rows)
	}
	for _, h := range []*hop{direct, sibling, behindSibling} {
		if h.expectOnlyForwarded(); h.forwarded != r.imported.raw {
			t.Errorf("%d bytes crossed, and %d were forwarded", r.imported.raw, h.forwarded)
		}
	}
	if r.relay.log.needed() != r.relay.log.End() {
		t.Error("the log is needed, though every receiver has acknowledged all of it")
	}
}

func TestABlockIsNotSentBackToItsSender(t *testing.T) {
	r := newRegion(t)
	there := r.newHost()
	back, host := r.local(there.to, r.relay), r.local(there.to, newDeltaPair(t).to)
	there.back = back.sender.feed
	back.settle()
	host.settle()
	r.publish()
	there.drain()
	host.expectOnlyForwarded()
	if there.to.log.needed() != there.to.log.End() {
		t.Error("the log is needed for the relay that sent its blocks")
	}
	if back.drain(); back.raw+back.forwarded > 0 {
		t.Errorf("%d bytes went back", back.raw+back.forwarded)
	}
}

func TestAReceiverThatTakesNoForwardedBlocksIsSentRawRows(t *testing.T) {
	r := newRegion(t)
	feed := r.relay.NewFeed(Options{Policy: priority.OldestFirst, Eager: true})
	older := r.connect(feed, newDeltaPair(t).to, func(request *wire.Subscribe) { request.TakesForwarded = false })
	older.settle()
	r.publish()
	if older.drain(); older.forwarded > 0 {
		t.Errorf("%d bytes were forwarded", older.forwarded)
	}
}

func TestAReceiverThatFallsOffTheLogLosesNothingAndHoldsNobodyUp(t *testing.T) {
	for _, memory := range []int64{1 << 30, 1 << 20} {
		r := newRegion(t)
		r.relay.account.memory.Fixed = memory
		fast, stalled := r.newHost(), r.newHost()
		for range 8 {
			r.publish()
			fast.expectOnlyForwarded()
			if _, limit := r.relay.logLimits(); r.relay.log.bytes() > limit {
				t.Fatalf("the log has %d bytes", r.relay.log.bytes())
			}
		}
		if stalled.sender.Forwarding() || stalled.sender.Comparing() {
			t.Fatal("it should be waiting for a round")
		}
		stalled.settle()
		r.publish()
		stalled.expectOnlyForwarded()
	}
}

func TestAReceiverWithOtherBasesIsSentThoseRowsRawInTheSameSession(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	// Another sender, which is ahead of the relay, gives the host one row.
	r.version++
	r.train(r.from, 0, r.version, 0.001)
	host.to.Merge(host.to.Rows.Table(deltaTable), r.from.Rows.Get(r.from.Rows.Table(deltaTable), deltaTable.Key(deltaRows/2)), Arrival{})
	r.publish()
	for !host.sender.Idle() {
		host.send() // every block and a Progress are on their way before the first reply
	}
	if host.deliver(); host.sender.Forwarding() || host.receiver.receipts.applied == 0 {
		t.Fatal("a block in the middle should have failed")
	}
	host.settle()
	r.publish()
	host.expectOnlyForwarded()
}

func TestABitThatFlipsInTheLogDoesNotArrive(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	r.publish()
	r.relay.log.At(host.sender.cursor.Next + 1).Block.rows.Block[100] ^= 1
	if host.drain(); host.raw == 0 {
		t.Error("nothing was sent again")
	}
}

func TestAReceiverWithTwoSendersWastesLittle(t *testing.T) {
	r := newRegion(t)
	sibling, first := r.newHost(), r.newHost()
	second := r.local(sibling.to, first.to)
	second.settle()
	const rounds = 20
	runs := map[uint64]bool{}
	for range rounds {
		r.now += shortestBackoff
		second.turn() // a ping
		r.publish()
		sibling.drain()
		first.drain()
		second.drain()
		runs[second.sender.cursor.Began] = true
	}
	if len(runs) > 5 {
		t.Errorf("the second sender began to forward %d times in %d rounds, though it is always too late", len(runs), rounds)
	}
	first.expectOnlyForwarded()
}

func TestBlocksAreForwardedWhileASessionComparesOrAudits(t *testing.T) {
	r := newRegion(t)
	old := r.newHost()
	old.sender.Close()
	old.sender.feed.Close()
	host := r.local(r.relay, old.to)
	if r.publish(); !host.sender.Comparing() {
		t.Fatal("the comparison is over already")
	}
	host.expectOnlyForwarded()
	host.sender.Audit()
	r.relay.StepJointAudit(r.now)
	host.turn()
	r.publish()
	for r.relay.StepJointAudit(r.now) {
		r.now += auditBurst
	}
	host.expectOnlyForwarded()
}

func TestAReceiverThatIsAlwaysBehindIsStillToldOfProgress(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	host.forgetCatchingUp()
	r.publish()
	for range 4 {
		behind, _ := host.sender.Backlog()
		r.publish()
		for left := behind + deltaRows; left > deltaRows/2; left, _ = host.sender.Backlog() {
			host.turn()
		}
	}
	if !host.sender.Forwarding() || host.to.Rows.Frontier < r.version-1 || host.receiver.State() != CaughtUp || !host.receiver.Restored {
		t.Errorf("its frontier is %d of %d, the session is %v, restored %v", host.to.Rows.Frontier, r.version, host.receiver.State(), host.receiver.Restored)
	}
}

func TestAReceiverIsNotLevelUntilItHasAcknowledgedTheBlocks(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	host.forgetCatchingUp()
	r.publish()
	for !host.sender.Idle() {
		host.send()
	}
	if progress := host.sender.Progress(0, true); progress.Drained || progress.Restored || progress.Advance > 0 {
		t.Errorf("with every block unacknowledged: %v", progress)
	}
}

func TestABlockWithARowThatTheRelayIgnoredIsNotForwarded(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	// The first row's version is under the relay's frontier: it was deleted, and its tombstone has been dropped.
	value := make([]byte, deltaTable.Width())
	gone, fresh := row.Row{Key: 1, Version: r.version, Value: value}, row.Row{Key: 2, Version: r.version + 1, Value: value}
	block := new(coding.Encoder).Append(nil, deltaTable, []coding.Change{{Row: gone}, {Row: fresh}})
	late := &wire.Message{Body: &wire.Message_Rows{Rows: &wire.Rows{Table: uint64(deltaTable), Block: block}}}
	if _, err := r.imported.receiver.Handle(Context{Decoder: new(coding.Decoder)}, late); err != nil {
		t.Fatal(err)
	}
	host.send()
	for _, message := range host.inFlight {
		if sent := blockOf(message).GetBlock(); sent != nil {
			rows, err := new(coding.Decoder).Decode(sent, deltaTable, &finder{table: host.to.Rows.Table(deltaTable)})
			if err != nil || len(rows) != 1 || rows[0].Key != fresh.Key {
				t.Errorf("a block of %d rows was sent, and not the new row alone: %v", len(rows), err)
			}
		}
	}
	host.deliver()
	host.expectOnlyForwarded()
}

func TestRowsAndLayersThatComeInNoBlockArriveToo(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	r.from.Merge(r.from.Rows.Table(row.NewTable("tower", row.FP32, 0)), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, 64<<10)}, Arrival{})
	r.publish()
	host.expectOnlyForwarded()
	r.relay.Merge(r.relay.Rows.Table(deltaTable), row.Row{Key: 1, Version: r.version + 1, Value: make([]byte, deltaTable.Width())}, Arrival{})
	if host.drain(); !host.sender.Forwarding() {
		t.Error("one raw row has ended the forwarding")
	}
}

func TestAReceiptForBlocksThatWereNotSentEndsTheSession(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	r.publish()
	if err := host.sender.HandleReceipt(0, &wire.Receipt{Run: host.sender.cursor.Began, Applied: 1}); err == nil {
		t.Error("it was believed")
	}
}

func TestInsideASiteAComparisonReadsEachRowOnce(t *testing.T) {
	r := newRegion(t)
	old := r.newHost()
	r.publish()
	for !old.sender.Idle() {
		old.send()
	}
	old.deliver() // every row is now above the host's frontier, and so would be listed
	old.sender.Close()
	old.sender.feed.Close()
	r.publish()

	host := r.local(r.relay, old.to)
	host.drain()
	if read := host.sender.opening.rowsRead; read > deltaRows {
		t.Errorf("it read %d rows, and there are %d", read, deltaRows)
	}
}
