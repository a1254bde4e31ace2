package lineage

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

var relay = Subscriber{Relay: "europe-1"}

func TestOnlyVersionsThatTheLogSkippedAreRefused(t *testing.T) {
	var before, l Lineage
	before.BeginTerm(0)
	before.Issue(100)
	before.Issue(101)
	before.BeginTerm(101) // restored from a backup, and then restarted again
	l.Reset(before.Gaps())
	l.BeginTerm(101)
	l.Issue(900)
	l.Issue(950)
	for at, want := range map[row.Version]bool{0: true, 101: true, 102: false, 251: false, 899: false, 900: true, 950: true} {
		if got := l.Admit(0, relay, at, 950); got != want || (len(l.Ahead(0)) == 0) != want {
			t.Errorf("%d: admitted is %v, and ahead are %v", at, got, l.Ahead(0))
		}
	}
	l.Reset(nil)
	if !l.Admit(0, relay, 251, 950) {
		t.Error("an override did not let the region in")
	}
}

func TestARelayAheadOfALeaderProvesALossOnlyOnceThatLeaderIsConfirmed(t *testing.T) {
	const at = 105
	// A deposed leader catches up before it is confirmed again. A restored one is confirmed as it is.
	for confirmed, lost := range map[row.Version]bool{105: false, 101: true} {
		var l Lineage
		if l.Admit(2*time.Second, relay, at, 101) {
			t.Fatal("a relay that is ahead was admitted")
		}
		l.Confirm(101, time.Second) // from before the relay spoke
		if len(l.Ahead(2*time.Second)) > 0 {
			t.Error("an old confirmation was taken for proof")
		}
		l.Confirm(confirmed, 3*time.Second)
		// The group's versions pass the relay's, and leave no gap.
		if admitted := l.Admit(4*time.Second, relay, at, 110); admitted == lost {
			t.Errorf("confirmed at %d: admitted is %v", confirmed, admitted)
		}
	}
}
