package status

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestStatusWarnsUntilEveryRelayAndHostHasFollowedAnOverride(t *testing.T) {
	before := row.Version(0).Next(time.Now())
	after := before.NextEra(time.Now())
	for name, each := range map[string]struct {
		origin, relay, host row.Version
		warns               bool
	}{
		"with no override":        {before, before, before, false},
		"the relay is behind":     {after, before, after, true},
		"a host is behind":        {after, after, before, true},
		"behind an empty relay":   {after, 0, before, true},
		"an empty host is behind": {after, after, 0, false},
		"all have followed":       {after, after, after, false},
	} {
		s := newScene(2)
		s.origins[1].Groups[0].Version = uint64(each.origin)
		ofHost := s.state().Copies
		ofHost[0].Ceiling = each.host
		s.hosts["h0"].Eras = erasOf(ofHost)
		state := s.state()
		state.Copies[0].Ceiling = each.relay
		said := newTestRelay("r1").observe(time.Hour, state)
		said.Sender = &report.Sender{Name: "r1"}
		s.origins[1].Relays = append(s.origins[1].Relays, said)
		warned := false
		for _, warning := range merge(testConfig(t), s.origins).Warnings {
			warned = warned || warning.Code == "override_unfinished"
		}
		if warned != each.warns {
			t.Errorf("%s: status warns: %v", name, warned)
		}
	}
}
