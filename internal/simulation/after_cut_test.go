package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/knownbug"
)

// A suspended relay is not fed until it has been recalled, and after a cut its region has little time to spare.
func TestARelayThatReturnsJustAfterAnotherIsRecalledAsQuickly(t *testing.T) {
	t.Parallel()
	w := twoRegions(t, false).withSeals()
	relays := []string{"east-relay-0", "west-relay-0", "east-relay-1", "west-relay-1"}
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

// The margin for a cut leaves a twelfth of the bound for dialling and comparing, which take seconds however short the bound is.
func TestAFullLinkOutlastsItsCutUnderAShortBound(t *testing.T) {
	if knownbug.StillFails(t, "refused for .* after the cut") {
		return
	}
	if refusalAfterACut(t, bound) > 0 {
		t.Fatal("the host refuses even if its region's connections outlast the cut, so the test shows nothing")
	}
	if refused := refusalAfterACut(t, silence); refused > 0 {
		t.Fatalf("the host refused for %v after the cut", refused)
	}
}

// refusalAfterACut cuts a full link for 8/15 of the bound. Connections break after a silence of timeout.
func refusalAfterACut(t *testing.T, timeout time.Duration) time.Duration {
	const rowCount, rowsInStep, cut = 1500, 100, bound * 8 / 15
	w, rows, _ := newLayerWorld(t, rowCount, 4)
	w.options.SurviveCut, w.timeout = cut, timeout
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	next, host, refused := 0, w.named("east-host-0"), time.Duration(0)
	train := func() {
		w.publish(rows[next:][:rowsInStep])
		next = (next + rowsInStep) % rowCount
	}
	w.run(3*bound, train)
	w.cutOffEast(cut)
	w.run(cut, train, func() { w.expectReady(host) })
	w.run(bound, train, func() {
		if host.serving.Ready(w.clock(host)) != nil {
			refused += step
		}
	})
	return refused
}
