package status

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/knownbug"
)

func TestARelayReportsItsWorstHostsReleasesAndMemory(t *testing.T) {
	complete := catalog.Release{State: catalog.Complete}
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"base": complete, "v2": complete, "v3": complete}}
	host := func(heard time.Duration, refusal string, said *report.Releases) *member {
		return &member{heard: heard, report: &report.Host{Refusal: refusal, Releases: said}}
	}
	hosts := knownHosts{
		"ahead":    host(time.Hour, "", &report.Releases{Held: []string{"base", "v2", "v3"}, Read: []string{"v2", "unknown"}}),
		"behind":   host(time.Hour, "", &report.Releases{Held: []string{"base", "v2"}, RoomMib: new(uint64(7))}),
		"starting": host(time.Hour, "loading its checkpoints", nil),
		"gone":     host(time.Minute, "", &report.Releases{Read: []string{"base"}, RoomMib: new(uint64(0))}),
	}
	sum := hosts.sumReleases(time.Hour, known, &report.Releases{RoomMib: new(uint64(100))})
	if !slices.Equal(sum.Held, []string{"base", "v2"}) || !slices.Equal(sum.Read, []string{"v2"}) || sum.GetRoomMib() != 7 {
		t.Errorf("got %v", sum)
	}
}

func TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackUntilItsBound(t *testing.T) {
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"v2": {State: catalog.Complete, Created: 1, Changed: 3, Filled: []row.Version{9}}}}
	known.Bound = 15 * time.Minute
	known.Models = map[partition.Model]catalog.ModelSettings{"unbounded": {}}
	hosts := knownHosts{"cut off": &member{report: &report.Host{Releases: &report.Releases{Revision: 2, Held: []string{"v2"}}}}}
	for now, want := range map[time.Duration]int{14 * time.Minute: 0, 16 * time.Minute: 1} {
		hosts := maps.Clone(hosts)
		hosts.forgetLost(now, known)
		if sum := hosts.sumReleases(now, known, &report.Releases{}); len(sum.Held) != want {
			t.Errorf("after %v the relay says %v", now, sum)
		}
	}
}

func TestAHostThatHasMissedARollbackHoldsASwitchBack(t *testing.T) {
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"v2": {State: catalog.Complete, Created: 1, Changed: 3, Latest: []row.Version{9}}}}
	known.Bound = 15 * time.Minute
	hosts := knownHosts{"cut off": &member{report: &report.Host{Releases: &report.Releases{Revision: 2, Held: []string{"v2"}}}}}
	if sum := hosts.sumReleases(14*time.Minute, known, &report.Releases{}); len(sum.Held) != 0 {
		t.Errorf("the relay says %v", sum)
	}
}

func TestADeadHostThatHadTheLastFillingHoldsNoSwitchBack(t *testing.T) {
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"v2": {State: catalog.Complete, Created: 1, Refilled: 2, Changed: 3, Latest: []row.Version{9}}}}
	known.Bound = 15 * time.Minute
	hosts := knownHosts{"dead": &member{report: &report.Host{Releases: &report.Releases{Revision: 2, Held: []string{"v2"}}}}}
	if sum := hosts.sumReleases(14*time.Minute, known, &report.Releases{}); len(sum.Held) != 1 {
		t.Errorf("the relay says %v", sum)
	}
}

func TestARestartedRelayHoldsARefilledReleaseBackForTheHostsOfItsLastRun(t *testing.T) {
	filled := func(ago time.Duration) catalog.Release {
		return catalog.Release{State: catalog.Complete, Filled: []row.Version{row.Version(0).Next(time.Now().Add(-ago))}}
	}
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"once": {State: catalog.Complete}, "lately": filled(0), "long-ago": filled(time.Hour)}}
	known.Bound = 15 * time.Minute
	r := &Relay{known: known, hosts: knownHosts{}, recalled: roster{"cut off": 0}}
	expect := func(now time.Duration, want ...string) {
		t.Helper()
		if held := r.sumReleases(now, &report.Releases{}).Held; !slices.Equal(held, want) {
			t.Errorf("the relay holds %v, want %v", held, want)
		}
	}
	expect(14*time.Minute, "long-ago", "once")
	expect(16*time.Minute, known.ReleaseNames()...)
	r.hosts["cut off"] = &member{report: &report.Host{Releases: &report.Releases{Held: known.ReleaseNames()}}}
	expect(0, known.ReleaseNames()...)
}

func TestAHostThatIsCutOffBetweenTwoCompletionsHoldsASwitchBackWithNoBound(t *testing.T) {
	if knownbug.StillFails(t, "a host may serve a part") {
		return
	}
	known := &catalog.Catalog{Releases: map[string]catalog.Release{"v2": {State: catalog.Complete, Created: 1, Changed: 3, Filled: []row.Version{9}}}}
	hosts := knownHosts{"cut off": &member{report: &report.Host{Releases: &report.Releases{Revision: 2, Held: []string{"v2"}}}}}
	if held := hosts.sumReleases(5*time.Minute, known, &report.Releases{}).Held; len(held) > 0 {
		t.Errorf("the relay holds %v, though a host may serve a part of it", held)
	}
}
