package lineage

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
)

func subscription(theirs, own row.Version) exporter.Subscription {
	return exporter.Subscription{Relay: "europe-1", Theirs: theirs, Own: own}
}

func TestARelayOfAnotherHistoryIsReportedUntilAnOverride(t *testing.T) {
	var l Refusals
	diverged := subscription(row.Version(0).NextEra(time.Unix(1, 0)), 1<<62)
	diverged.Diverged = true
	if l.Admit(0, diverged) || len(l.Ahead(0)) != 1 || l.LostEra() != 1 {
		t.Errorf("ahead are %v, up to era %d", l.Ahead(0), l.LostEra())
	}
	l.Forget()
	diverged.Diverged = false
	if !l.Admit(0, diverged) || l.LostEra() != 0 {
		t.Error("an override did not let the region in")
	}
}

func TestARelayAheadOfALeaderProvesALossOnlyOnceThatLeaderIsConfirmed(t *testing.T) {
	const at = 105
	// A deposed leader catches up before it is confirmed again. A restored one is confirmed as it is.
	for confirmed, lost := range map[row.Version]bool{105: false, 101: true} {
		var l Refusals
		if l.Admit(2*time.Second, subscription(at, 101)) {
			t.Fatal("a relay that is ahead was admitted")
		}
		l.Confirm(101, time.Second) // from before the relay spoke
		if len(l.Ahead(2*time.Second)) > 0 {
			t.Error("an old confirmation was taken for proof")
		}
		l.Confirm(confirmed, 3*time.Second)
		// The group's versions pass those of a relay that knows no terms.
		if admitted := l.Admit(4*time.Second, subscription(at, 110)); admitted == lost {
			t.Errorf("confirmed at %d: admitted is %v", confirmed, admitted)
		}
	}
}
