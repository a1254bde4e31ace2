package feed

import (
	"testing"
	"time"
)

// lagBy has the relay log so many changes of every row, of which the host is sent one turn's worth after a while, and another as much later.
func (r *pairedRegion) lagBy(changes int, while time.Duration) {
	for range changes {
		r.publish()
	}
	for range 2 {
		r.now += while
		r.host.turn()
	}
}

func TestAHostThatLagsByMoreBlocksThanItsRowsTakeIsSentTheRows(t *testing.T) {
	for _, changes := range []int{3, 60} {
		r := newPairedRegion(t)
		r.lagBy(changes, r.relay.planner.Target()/8)
		if r.host.sender.readsLog() || r.host.sender.Idle() {
			t.Fatalf("after %d changes, the session is still in the log", changes)
		}
		r.host.drain()
		if sent, once := r.host.raw+r.host.forwarded, deltaRows*(deltaTable.Width()+keyAndVersionBytes); sent > once*11/10 {
			t.Errorf("after %d changes %d bytes were sent, and the rows take %d", changes, sent, once)
		}
		r.host.settle()
		r.publish()
		r.host.expectOnlyForwarded()
	}
}

func TestAHostKeepsToTheLogWhileItsBlocksAreShorterOrItsLagIsBrief(t *testing.T) {
	r := newPairedRegion(t)
	r.lagBy(1, r.relay.planner.Target()/8)
	r.host.expectOnlyForwarded()
	r.lagBy(4, r.relay.planner.Target()/64)
	r.host.expectOnlyForwarded()
}

func TestAHostThatHasStalledAndIsGainingKeepsToTheLog(t *testing.T) {
	r := newPairedRegion(t)
	for range 8 {
		r.publish()
		r.now += r.relay.planner.Target() / 8
	}
	for !r.host.sender.Idle() {
		r.host.turn()
		r.now += r.relay.planner.Target() / 4096
	}
	r.host.expectOnlyForwarded()
}

func TestASenderThatIsShortOfCPUKeepsALaggingHostInTheLog(t *testing.T) {
	r := newPairedRegion(t)
	r.host.strained = true
	r.lagBy(4, r.relay.planner.Target()/8)
	r.host.expectOnlyForwarded()
}

func TestASessionThatGetsNoTurnsWhileTheLogFillsGoesOnWithoutAComparison(t *testing.T) {
	r := newPairedRegion(t)
	r.there.close()
	r.relay.account.set(0, 0) // so that the log is short
	_, limit := r.relay.logLimits()
	for range 20 {
		if r.publish(); r.relay.log.bytes() > limit {
			t.Fatalf("the log has %d bytes, of %d", r.relay.log.bytes(), limit)
		}
	}
	if _, why := r.host.sender.Setbacks(); why != logFull {
		t.Errorf("the last setback is %q", why)
	}
	r.host.drain()
}

func TestNoFrontierPassesBlocksThatWereLeftToARound(t *testing.T) {
	r := newPairedRegion(t)
	r.lagBy(60, r.relay.planner.Target()/8)
	promised := r.host.to.Rows.Frontier
	for range 2 { // before the round, and part way
		if progress := r.host.sender.Progress(0, true); progress.From+progress.Advance > uint64(promised) {
			t.Errorf("a receiver at %d is promised %d", promised, progress.From+progress.Advance)
		}
		r.host.turn()
	}
}
