package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// An audit asks one question at a time, so a verification that waited for it would wait longer the more rows there are.
func TestAVerificationDoesNotWaitForAnAudit(t *testing.T) {
	t.Parallel()
	alone, audited := timeToReturn(t, false), timeToReturn(t, true)
	if audited > alone*5/4 {
		t.Errorf("the relay was restored after %v during an audit, and after %v without one", audited, alone)
	}
}

// timeToReturn restarts a relay from its disk beside a sibling that has kept up. With audit, that sibling
// asks for one as soon as each session has opened, and the audit must end too.
func timeToReturn(t *testing.T, audit bool) time.Duration {
	w, train, _, _ := newFillWorld(t, 12_000, 2)
	relay, sibling := w.named("east-relay-1"), w.named("east-relay-0")
	w.start(relay)
	w.awaitRestored(bound, []*node{relay}, train)
	for _, p := range partition.All(partitions) {
		w.save(relay, p)
	}
	w.stop(relay)
	w.run(2*time.Second, train)
	w.start(relay)
	asked := map[*replica.Copy]bool{}
	took := w.awaitRestored(bound, []*node{relay}, train, func() {
		for c := range sibling.replica.Copies {
			feedsRelay := slices.ContainsFunc(c.Outbound, func(out *replica.Outbound) bool { return out.Peer.Remote == relay.Identity })
			if audit && feedsRelay && !asked[c] {
				asked[c] = true
				c.AuditReceivers(nil)
			}
		}
	})
	if audit {
		w.run(target)
		for p, held := range relay.replica.Status(w.clock(relay)).Copies {
			if held.Audits == 0 {
				w.fatalf("the audit of partition %d has not ended", p)
			}
		}
	}
	t.Log(audit, took)
	return took
}
