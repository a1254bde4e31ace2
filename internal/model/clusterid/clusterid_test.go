package clusterid

import "testing"

var (
	a, b                    = New([16]byte{1}), New([16]byte{2})
	upgraded, otherUpgraded = NewUpgraded([16]byte{1}), NewUpgraded([16]byte{2})
)

func TestOnlyAnUpgradedClusterMatchesFoldersWithoutAnID(t *testing.T) {
	matching := map[[2]ID]bool{{Legacy, upgraded}: true, {Legacy, otherUpgraded}: true}
	all := []ID{None, Legacy, a, b, upgraded, otherUpgraded}
	for _, own := range all {
		for _, other := range all {
			want := own == other && own != None || matching[[2]ID{own, other}] || matching[[2]ID{other, own}]
			if own.Matches(other) != want {
				t.Errorf("%q matches %q: want %v", own, other, want)
			}
			if want := own == None && other != None || matching[[2]ID{own, other}]; own.MayBecome(other) != want {
				t.Errorf("%q may become %q: want %v", own, other, want)
			}
		}
	}
	if None.MayBecome("../elsewhere") {
		t.Error("a path was taken for an id")
	}
}

func TestPrevailing(t *testing.T) {
	for nodes, want := range map[[3]ID]ID{
		{None, None, None}:         None,
		{None, a, None}:            a,
		{b, a, a}:                  a,
		{a, b, None}:               None,
		{a, b, upgraded}:           None,
		{Legacy, Legacy, upgraded}: upgraded,
		{upgraded, Legacy, None}:   upgraded,
		{Legacy, Legacy, a}:        Legacy,
		{Legacy, a, a}:             a,
		{Legacy, a, None}:          None,
	} {
		if got := Prevailing(nodes[:]); got != want {
			t.Errorf("of %q: got %q, want %q", nodes, got, want)
		}
	}
}

func TestOneMisplacedPeerStopsNoNodeThatHasAGoodOne(t *testing.T) {
	good, other, left := Affiliation{a, Confirmed}, Affiliation{b, Confirmed}, Affiliation{a, Foreign}
	for relays, want := range map[[2]Affiliation]Standing{
		{good, other}:          Confirmed,
		{good, left}:           Confirmed,
		{{ID: b}, {ID: None}}:  Unconfirmed,
		{other, {ID: None}}:    Foreign,
		{left, {b, Confirmed}}: Foreign,
		{left, left}:           Foreign,
	} {
		upstream := Upstream{Relays: map[string]Affiliation{"1": relays[0], "2": relays[1]}}
		if got := upstream.HostStanding(a); got != want {
			t.Errorf("a host under %v: got %v, want %v", relays, got, want)
		}
	}
	// For a relay the origin outranks a sibling, but one origin node does not outrank two.
	upstream := Upstream{Origins: map[string]Affiliation{"1": other, "2": other, "3": {ID: a}}, Relays: map[string]Affiliation{"sibling": good}}
	if upstream.RelayStanding(a) != Foreign || upstream.RelayStanding(b) != Confirmed {
		t.Error("a relay did not follow most origin nodes")
	}
}
