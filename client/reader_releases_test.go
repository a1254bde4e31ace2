package client

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/knownbug"
)

func TestARelayOnAnOldDiskTakesNoReaderBackToAnEarlierRelease(t *testing.T) {
	liveAt := func(revision uint64, name string) *freshetv1.DescribeResponse {
		return &freshetv1.DescribeResponse{Site: "europe", ReleasesRevision: revision, Releases: []*freshetv1.Release{
			{Name: "elsewhere", LiveIn: []string{"asia"}}, {Name: name, LiveIn: []string{"europe"}},
		}}
	}
	heard := releases{}.updated(liveAt(9, "v2")).updated(liveAt(8, "base")).updated(&freshetv1.DescribeResponse{})
	if heard.live() != "v2" {
		t.Errorf("older descriptions made %s live", heard.live())
	}
	if live := heard.updated(liveAt(10, "base")).live(); live != "base" {
		t.Errorf("after going back, %s is live", live)
	}
}

func TestAHostsWordOnReleasesStandsOnlyUntilARelayKnows(t *testing.T) {
	liveAt := func(role freshetv1.Role, revision uint64, name string) *freshetv1.DescribeResponse {
		live := []*freshetv1.Release{{Name: name, LiveIn: []string{"europe"}}}
		return &freshetv1.DescribeResponse{Role: role, Site: "europe", ReleasesRevision: revision, Releases: live}
	}
	heard := releases{}.updated(liveAt(freshetv1.Role_ROLE_HOST, 1<<60, "base")).updated(liveAt(freshetv1.Role_ROLE_RELAY, 9, "v2"))
	if heard.live() != "v2" {
		t.Errorf("%s is live", heard.live())
	}
}

func TestAReaderOfAClusterWithOneReleaseWaitsForNoConfirmation(t *testing.T) {
	heard := releases{}.updated(&freshetv1.DescribeResponse{ReleasesUnconfirmed: true})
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
	heard := releases{}.updated(liveAt(7, "base", "ads-v2")).updated(liveAt(8)).updated(liveAt(9, "v2"))
	if heard.live() != "v2" || heard.liveInPlaceOf("ads") != "ads-v2" {
		t.Errorf("%s and %s are live", heard.live(), heard.liveInPlaceOf("ads"))
	}
}

func TestARelayThatHasJustBeenCutOffTakesNoReaderBack(t *testing.T) {
	if knownbug.StillFails(t, "has gone back") {
		return
	}
	liveAt := func(role freshetv1.Role, revision uint64, name string) *freshetv1.DescribeResponse {
		return &freshetv1.DescribeResponse{Role: role, Site: "asia", ReleasesRevision: revision, Releases: []*freshetv1.Release{{Name: name, LiveIn: []string{"asia"}}}}
	}
	relay := liveAt(freshetv1.Role_ROLE_RELAY, 7, "base")
	if heard := (releases{}).updated(relay).updated(liveAt(freshetv1.Role_ROLE_HOST, 8, "v2")).updated(relay); heard.live() != "v2" {
		t.Errorf("the reader has gone back to %s", heard.live())
	}
}
