package client

import (
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// told is updated for a call that takes no time.
func (r releases) told(description *freshetv1.DescribeResponse) releases {
	return r.updated(description, time.Unix(1, 0), time.Unix(1, 0))
}

func liveInAsia(role freshetv1.Role, revision uint64, name string) *freshetv1.DescribeResponse {
	live := []*freshetv1.Release{{Name: name, LiveIn: []string{"asia"}}}
	return &freshetv1.DescribeResponse{Role: role, Site: "asia", ReleasesRevision: revision, Releases: live}
}

func TestARelayOnAnOldDiskTakesNoReaderBackToAnEarlierRelease(t *testing.T) {
	liveAt := func(revision uint64, name string) *freshetv1.DescribeResponse {
		return &freshetv1.DescribeResponse{Site: "europe", ReleasesRevision: revision, Releases: []*freshetv1.Release{
			{Name: "elsewhere", LiveIn: []string{"asia"}}, {Name: name, LiveIn: []string{"europe"}},
		}}
	}
	heard := releases{}.told(liveAt(9, "v2")).told(liveAt(8, "base")).told(&freshetv1.DescribeResponse{})
	if heard.live() != "v2" {
		t.Errorf("older descriptions made %s live", heard.live())
	}
	if live := heard.told(liveAt(10, "base")).live(); live != "base" {
		t.Errorf("after going back, %s is live", live)
	}
}

func TestAReaderOfAClusterWithOneReleaseWaitsForNoConfirmation(t *testing.T) {
	heard := releases{}.told(&freshetv1.DescribeResponse{ReleasesUnconfirmed: true})
	if heard.inDoubt() {
		t.Error("the reader would wait")
	}
}

func TestAModelWithNoChosenReleaseKeepsItsLastAndHoldsNoOtherBack(t *testing.T) {
	liveAt := func(revision uint64, live ...string) *freshetv1.DescribeResponse {
		all := []*freshetv1.Release{{Name: "base"}, {Name: "v2"}, {Name: "ads", Model: "ads"}, {Name: "ads-v2", Model: "ads"}}
		for _, name := range live {
			releaseNamed(all, name).LiveIn = []string{"asia"}
		}
		return &freshetv1.DescribeResponse{Site: "asia", ReleasesRevision: revision, Releases: all, ReleasesUnconfirmed: len(live) < 2}
	}
	heard := releases{}.told(liveAt(7, "base", "ads-v2")).told(liveAt(8)).told(liveAt(9, "v2"))
	if heard.live() != "v2" || heard.liveInPlaceOf("ads") != "ads-v2" {
		t.Errorf("%s and %s are live", heard.live(), heard.liveInPlaceOf("ads"))
	}
}

func TestAHostsWordOnReleasesStandsOnlyUntilARelayKnows(t *testing.T) {
	heard := releases{}.told(liveInAsia(freshetv1.Role_ROLE_HOST, 1<<60, "base"))
	if heard = heard.updated(liveInAsia(freshetv1.Role_ROLE_RELAY, 9, "v2"), time.Unix(11, 0), time.Unix(11, 0)); heard.live() != "v2" {
		t.Errorf("%s is live", heard.live())
	}
}

func TestARelayThatHasJustBeenCutOffTakesNoReaderBack(t *testing.T) {
	relay := liveInAsia(freshetv1.Role_ROLE_RELAY, 7, "base")
	switched := releases{}.told(relay).told(liveInAsia(freshetv1.Role_ROLE_HOST, 8, "v2"))
	for name, heard := range map[string]releases{
		"at once":                   switched.told(relay),
		"as it ceases to vouch":     switched.updated(relay, time.Unix(6, 0), time.Unix(6, 0)),
		"in an answer that is late": switched.updated(relay, time.Unix(2, 0), time.Unix(60, 0)),
	} {
		if heard.live() != "v2" {
			t.Errorf("%s, the reader has gone back to %s", name, heard.live())
		}
	}
}
