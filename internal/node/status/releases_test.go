package status

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/status/report"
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
