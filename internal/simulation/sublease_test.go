package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// maybeEditBudgets changes the budgets in one relay's file, and so the routes that it asks for.
func (w *world) maybeEditBudgets() {
	if w.chance(0.05) {
		n := pick(w.random, w.withRole(replica.Relay)...)
		n.plan = w.planWith(0, func() float64 { return pick(w.random, 1.0, 2, 10) })
		w.logf("%s has other budgets in its file", n.Name)
	}
}

// stepLoans checks every link at every step.
func TestNoLinkIsOverspentWhileFilesDisagreeAndRelaysChange(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		if !w.mesh || len(w.regions) == 1 {
			return
		}
		w.recordRelays()
		w.faultChance /= 2
		w.run(4*time.Second, w.train)
		w.run(8*bound, w.train, w.maybeFault, w.maybeChange, w.maybeSplitRegion, w.maybeEditBudgets)
	})
}

func TestALinkGoesToTheRelayThatFeedsOverItAndNoEditPausesIt(t *testing.T) {
	subleases := 0
	eachRecorded(t, func(w *world, relays []*node, _ *node) {
		if !w.mesh {
			return
		}
		w.run(3*loan.Term, w.train)
		for _, to := range w.regions {
			first, second := relays[0].holding.On(to), relays[1].holding.On(to)
			if sum := first.Fraction + second.Fraction; sum < 0.99-loan.Kept {
				w.fatalf("the relays have leases on only %.2f of the link to %s", sum, to)
			}
			for i, share := range []float64{first.Fraction, second.Fraction} {
				if feeds := w.feeds(relays[i], to); (feeds > 0 && w.feeds(relays[1-i], to) == 0) != (share > 0.75) {
					w.fatalf("%s feeds %d partitions to %s, on %.2f of the link", relays[i].Name, feeds, to, share)
				} else if share > 0.75 {
					subleases++
				}
			}
		}
		w.run(5*loan.Term, w.train, w.maybeEditBudgets, func() {
			if relays[0].holding.Fraction == 0 || relays[1].holding.Fraction == 0 {
				w.fatalf("an edit of the budgets has taken a relay's share away")
			}
		})
	})
	if subleases == 0 {
		t.Error("in no world did one relay feed a region alone")
	}
}

// feeds counts the partitions that a relay sends to another site.
func (w *world) feeds(relay *node, site string) (count int) {
	for held := range relay.replica.Copies {
		for _, out := range held.Outbound {
			if !out.Peer.Local() && out.Peer.Remote.Site == site {
				count++
			}
		}
	}
	return count
}
