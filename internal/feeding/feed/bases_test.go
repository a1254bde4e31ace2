package feed

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// newHostBehind returns the session of a host that has fallen off the log, and lacks every row.
func (r *region) newHostBehind() *hop {
	host := r.newHost()
	for host.sender.Forwarding() {
		r.publish()
	}
	r.now += longestBackoff
	return host
}

// newHostWithUnsentBases returns the same, once it has begun to forward again and every row has changed once more.
func (r *region) newHostWithUnsentBases() *hop {
	host := r.newHostBehind()
	host.favoured = true
	host.turn()
	r.publish()
	if pending := host.sender.feed.pendingRows(); pending > 0 || len(host.sender.bases) == 0 {
		r.Fatalf("%d rows are in the backlog, and %d blocks have bases", pending, len(host.sender.bases))
	}
	return host
}

// Raw rows are about twice the size, so this connection cannot carry them as fast as they change.
func TestAReceiverCatchesUpWithATenthMoreRoomThanTheBlocksTake(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	host.favoured = true
	host.turn()
	r.imported.raw = 0
	for rounds := 0; rounds == 0 || !host.sender.Idle(); rounds++ {
		if rounds == 40 {
			t.Fatalf("the host's frontier is at %d of %d", host.to.Rows.Frontier, r.version)
		}
		r.publish()
		for host.raw+host.forwarded < r.imported.raw*11/10 && !host.sender.Idle() {
			host.turn()
		}
	}
	host.drain()
	if once := deltaRows * (deltaTable.Width() + keyAndVersionBytes); host.raw > once {
		t.Errorf("%d bytes went raw, where all rows take %d", host.raw, once)
	}
}

func TestUnsentBasesHoldTheFrontierBack(t *testing.T) {
	host := newRegion(t).newHostWithUnsentBases()
	if promised, held := host.sender.frontier(), host.to.Rows.Frontier; promised > held {
		t.Errorf("a host whose rows are at version %d would be promised %d", held, promised)
	}
	host.drain()
}

func TestUnsentBasesGoBackToTheBacklogWithTheirFloors(t *testing.T) {
	r := newRegion(t)
	host := r.newHostWithUnsentBases()
	r.relay.log.At(r.relay.log.First()).Block.rows.Block[100] ^= 1
	host.turn()
	if host.sender.Forwarding() || r.relay.log.baseBytes != 0 {
		t.Fatalf("after a block that failed, %d bytes of bases are kept", r.relay.log.baseBytes)
	}
	host.drain() // which checks each frontier that is promised
}

func TestUnsentBasesAreLimitedAndFreed(t *testing.T) {
	r := newRegion(t)
	r.newHostWithUnsentBases().sender.Close()
	if r.relay.log.baseBytes != 0 {
		t.Errorf("%d bytes of bases outlive their session", r.relay.log.baseBytes)
	}

	var stalled []*hop
	for range 4 {
		stalled = append(stalled, r.newHostBehind())
	}
	for _, host := range stalled {
		host.favoured = true
		host.turn()
	}
	r.relay.account.memory.Fixed = 5 << 20
	r.publish()
	if kept := r.relay.log.baseBytes; kept == 0 || kept > r.relay.quarterOfMemory() {
		t.Errorf("%d bytes of bases are kept", kept)
	}
	for _, host := range stalled {
		host.drain()
	}
}

func TestOldRowsLeaveThoughBlocksAreAlwaysWaiting(t *testing.T) {
	r := newRegion(t)
	host := r.newHostBehind()
	host.favoured = true
	host.turn()
	// These are other rows than those that the host lacks.
	r.train(r.from, deltaRows, r.version+1, 0.1)
	r.imported.drain()
	before := host.sender.feed.pendingRows()
	host.turn()
	if after := host.sender.feed.pendingRows(); after >= before || !host.sender.hasBlocksToSend() {
		t.Errorf("the backlog went from %d rows to %d", before, after)
	}
}

func TestOnlyAFavouredSessionForwardsBesideALongBacklogIfCodingAgainWouldCostMuch(t *testing.T) {
	for name, c := range map[string]struct {
		partitions                   int64
		favoured, strained, forwards bool
	}{
		"few rows":              {partitions: 1, forwards: true},
		"many rows":             {partitions: 100},
		"many rows, favoured":   {partitions: 100, favoured: true, forwards: true},
		"short of CPU":          {partitions: 1, strained: true},
		"short of it, favoured": {partitions: 1, strained: true, favoured: true, forwards: true},
	} {
		r := newPairedRegion(t)
		r.relay.account.set(0, 0) // so that all rows are a long backlog
		r.relay.account.memory.partitions.Store(c.partitions)
		r.host.favoured, r.host.strained = c.favoured, c.strained
		r.publish()
		r.host.sender.stopForwarding(r.now, blockFailed)
		r.now += time.Second
		r.publish()
		if r.host.turn(); r.host.sender.Forwarding() != c.forwards {
			t.Errorf("%s: the session forwards: %v", name, !c.forwards)
		}
		r.host.drain()
	}
}

func TestASenderThatIsShortOfCPUCodesNoBlockAgain(t *testing.T) {
	for _, strained := range []bool{false, true} {
		r := newPairedRegion(t)
		r.host.favoured, r.host.strained = true, strained
		r.publish()
		r.host.sender.stopForwarding(r.now, blockFailed)
		r.now += longestBackoff
		r.host.turn()
		r.host.sender.bases = append(r.host.sender.bases, blockBases{rows: &wire.Rows{}})
		if late := r.host.sender.needsRecoding(r.now); late == strained {
			t.Errorf("strained: %v, and its blocks are coded again: %v", strained, late)
		}
	}
}
