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
	for at, want := range map[Position]bool{
		{}:                           true,
		{Frontier: 100, Marked: 101}: true,
		{Frontier: 101, Marked: 900}: true,
		{Frontier: 950}:              true,
		{Frontier: 251}:              false,
		{Frontier: 100, Marked: 251}: false,
		{Frontier: 251, Marked: 950}: false,
	} {
		if got := l.Admit(0, relay, at, 950); got != want || (len(l.Ahead(0)) == 0) != want {
			t.Errorf("%+v: admitted is %v, and ahead are %v", at, got, l.Ahead(0))
		}
	}
	l.Reset(nil)
	if !l.Admit(0, relay, Position{Frontier: 251}, 950) {
		t.Error("an override did not let the region in")
	}
}

func TestARelayAheadOfALeaderProvesALossOnlyOnceThatLeaderIsConfirmed(t *testing.T) {
	at := Position{Frontier: 105}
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
