package status

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// listen has an origin node hear a relay at some times, and report at the last of them.
func (s *scene) listen(origin *report.ReportResponse, heard map[time.Duration]bool) {
	said := newTestRelay("r1").observe(0, s.state())
	said.Sender = &report.Sender{Name: "r1"}
	encoded, _ := proto.Marshal(said)
	var ear hearing
	for _, now := range slices.Sorted(maps.Keys(heard)) {
		var peers []replica.PeerStatus
		if heard[now] {
			peers = append(peers, replica.PeerStatus{Identity: replica.Identity{Name: "r1", Role: replica.Relay}, Report: encoded})
		}
		ear.hear(now, peers)
		origin.Uptime = inAgeUnits(now)
		origin.Relays, origin.SilentRelays = ear.reports(now)
	}
}

func TestASilentRegionGoesOnAgeing(t *testing.T) {
	for silence, advice := range map[time.Duration]string{10 * time.Minute: "refuse lookups in 3m30s", 14 * time.Minute: "are refusing lookups"} {
		s := newScene(2)
		s.listen(s.origins[0], map[time.Duration]bool{0: true, silence: false})
		status := merge(testConfig(t), s.origins)
		got := status.Regions[0].Silence
		if got.GetDuration().AsDuration() != silence || got.GetWorstAge().AsDuration() != s.age+silence || !strings.Contains(status.Warnings[0].Text, advice) {
			t.Errorf("after %v: %v, %v", silence, got, status.Warnings)
		}
	}
}

func TestAnOriginNodeIsCutOffOnlyOnceBothEndsHaveHadTime(t *testing.T) {
	type times = map[time.Duration]bool
	steady := times{0: true, time.Minute: true}
	for name, test := range map[string]struct {
		self, other times
		want        []string
	}{
		"it lost the relay":            {times{0: true, time.Minute: false}, steady, []string{"eu"}},
		"it never heard the relay":     {times{time.Minute: false}, steady, []string{"eu"}},
		"it hears the relay":           {steady, steady, nil},
		"it has just started":          {times{time.Second: false}, steady, nil},
		"the relay has just come back": {times{time.Minute: false}, times{0: true, time.Second: false, time.Minute: true}, nil},
	} {
		s := newScene(2)
		s.listen(s.origins[0], test.self)
		s.listen(s.origins[1], test.other)
		if got := merge(testConfig(t), s.origins).Origins[0].CutOffFrom; !slices.Equal(got, test.want) {
			t.Errorf("%s: cut off from %v, want %v", name, got, test.want)
		}
	}
}
