package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// A suspended relay is not fed until it has been recalled, and after a cut its region has little time to spare.
func TestNoRelayIsSuspendedForBeingTheLastToDialAfterACut(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, false).withSeals()
	relays := []string{"east-relay-0", "west-relay-0", "east-relay-1", "west-relay-1"}
	for _, name := range relays {
		w.cuts[[2]string{home, name}]++
	}
	w.run(longAbsence, w.train)
	for _, name := range relays {
		w.cuts[[2]string{home, name}]--
		w.run(1500*time.Millisecond, w.train, func() {
			if w.leader.lineage.CountSuspended() > 0 {
				w.fatalf("a relay was suspended once %s had connected", name)
			}
		})
	}
	w.converge()
}

// The question that has the first recall witnessed is too early for the second. The next must not wait its usual 2 s.
func TestARelayThatReturnsJustAfterAnotherIsRecalledAsQuickly(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, false).withSeals()
	relays := []string{"east-relay-0", "west-relay-0"}
	for _, name := range relays {
		w.cuts[[2]string{home, name}]++
	}
	w.run(longAbsence)
	if suspended := w.leader.lineage.CountSuspended(); suspended != len(relays) {
		w.fatalf("%d relays are suspended, so the test shows nothing", suspended)
	}
	healed := len(w.log)
	for _, name := range relays {
		w.cuts[[2]string{home, name}]--
		admits := func(e entry) bool {
			return slices.ContainsFunc(e.transitions, func(t lineage.Transition) bool { return t.Relay == name && t.To == lineage.Active })
		}
		for start := w.now; !slices.ContainsFunc(w.log[healed:], admits); w.run(step) {
			if waited := w.now - start; waited > 1200*time.Millisecond {
				w.fatalf("%s may not be fed yet, after %v", name, waited)
			}
		}
	}
}
