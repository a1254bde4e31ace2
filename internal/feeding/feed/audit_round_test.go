package feed

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// slowRegion has a host for which rows change faster than they cross, and one wrong row that never changes.
type slowRegion struct {
	*region
	host *hop
}

const coldKey = row.Key(1)

func newSlowRegion(t *testing.T) *slowRegion {
	r := &slowRegion{region: newRegion(t)}
	r.version++
	r.from.Merge(r.from.Rows.Table(deltaTable), row.Row{Key: coldKey, Version: r.version, Value: make([]byte, deltaTable.Width())}, Arrival{})
	r.publish()
	r.host = r.newHost()
	r.host.serving = true
	r.passTime(time.Minute, r.relay)
	table := r.host.to.Rows.Table(deltaTable)
	slot, _ := table.Find(coldKey)
	table.Set(slot, table.Row(slot).Version, bytes.Repeat([]byte{1}, deltaTable.Width()))
	return r
}

// step changes every row, and gives the host a few turns. It returns the result of a verification, if one came.
func (r *slowRegion) step(length time.Duration) (result *wire.Verified) {
	r.now += length
	r.publish()
	for range 4 {
		r.host.send()
		for _, message := range r.host.inFlight {
			if message.GetVerified() != nil {
				result = message.GetVerified()
			}
		}
		r.host.deliver()
	}
	return result
}

func (r *slowRegion) runUntilARoundIsInVain(step time.Duration) (steps int) {
	for before := r.host.sender.RoundsInVain(); r.host.sender.RoundsInVain() == before; steps++ {
		if r.step(step); steps > 200 {
			r.Fatal("no round ends in vain")
		}
	}
	return steps
}

func (r *slowRegion) expectMended() {
	r.Helper()
	if rows := r.host.to.Rows; rows.Get(rows.Table(deltaTable), coldKey).Value[0] != 0 || r.host.to.Repaired != 1 {
		r.Errorf("%d rows count as mended, and the wrong one should be the only one", r.host.to.Repaired)
	}
}

// Bug 1830.
func TestAHostThatNeverGetsBackToTheLogIsVerified(t *testing.T) {
	r := newSlowRegion(t)
	r.runUntilARoundIsInVain(0)
	r.host.receiver.AskToVerify()
	r.host.sender.Verify()
	for range 100 {
		if result := r.step(0); result != nil {
			if r.expectMended(); !r.host.receiver.HandleVerified(result) {
				t.Error("the verification does not count")
			}
			return
		}
	}
	t.Error("the verification never ends")
}

func TestAVerificationDoesNotWaitBehindALongReplay(t *testing.T) {
	r := newRegion(t)
	host := r.newHost()
	host.sender.Verify()
	for host.sender.Forwarding() {
		r.publish()
	}
	if _, why := host.sender.Setbacks(); why != outrunByLog {
		t.Errorf("the session stayed in the log until this: %v", why)
	}
}

// Bug 1832.
func TestAHostThatNeverGetsBackToTheLogIsAuditedWhileItsFrontierMoves(t *testing.T) {
	r := newSlowRegion(t)
	r.runUntilARoundIsInVain(0)
	before := r.host.to.Rows.Frontier
	r.host.sender.Audit()
	for steps := 0; r.host.sender.Auditing(); steps++ {
		if r.step(100 * time.Millisecond); steps > 100 {
			t.Fatal("the audit never ends")
		}
	}
	if r.expectMended(); r.host.to.Rows.Frontier == before {
		t.Error("the frontier stood still meanwhile")
	}
}

func TestAnAuditHardlyDelaysALongRound(t *testing.T) {
	r := newSlowRegion(t)
	r.runUntilARoundIsInVain(0)
	step := r.relay.planner.Target() / lagsPerTarget
	alone := r.runUntilARoundIsInVain(step)
	r.host.sender.Audit()
	if audited := r.runUntilARoundIsInVain(step); audited > alone+2 {
		t.Errorf("a round took %d steps, and %d beside an audit", alone, audited)
	}
}

// It could show no sign of life, since that is a block of no rows.
func TestASessionWithOnlyDenseLayersWaitsForNoPlace(t *testing.T) {
	r := newRegion(t)
	relay, to := newDeltaPair(t).to, newDeltaPair(t).to
	relay.KeepLog()
	relay.Merge(relay.Rows.Table(row.NewTable("tower", row.FP32, 0)), row.Row{Key: 1, Version: 1, Value: make([]byte, 64)}, Arrival{})
	relay.Rows.Advance(1)
	receiver, request := to.Subscribe()
	to.AskToRejoin(request)
	receiver.AskForFill(request)
	sender := relay.NewFeed(Options{Policy: priority.OldestFirst, Eager: true}).Open(r.now, request)
	(&hop{T: t, now: &r.now, from: relay, to: to, receiver: receiver, sender: sender, yields: true, check: func() {}}).drain()
}
