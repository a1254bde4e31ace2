package status

import (
	"strings"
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
		"behind a resume":         {before.Resumed(time.Now()), before, before, false},
		"the relay is behind":     {after, before, after, true},
		"a host is behind":        {after, after, before, true},
		"behind an empty relay":   {after, 0, before, true},
		"an empty host is behind": {after, after, 0, false},
		"all have followed":       {after, after, after, false},
	} {
		s := newScene(2)
		s.origins[1].Groups[0].Version = uint64(each.origin)
		if each.origin == after {
			s.origins[1].Groups[0].Overridden = uint64(after)
		}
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

func TestStatusSaysThatAHostHoldsLostPublishesOnlyOnceItHasSavedThem(t *testing.T) {
	const silent, done, unfinished = report.Keeping_KEEPING_UNSPECIFIED, report.Keeping_KEEPING_DONE, report.Keeping_KEEPING_UNFINISHED
	for hosts, holds := range map[[2]report.Keeping]bool{{silent, silent}: false, {done, unfinished}: false, {done, silent}: true} {
		s := newScene(2)
		s.origins[1].Groups[0].RelaysAhead = []string{"a host of r1"}
		s.hosts["h0"].Keeping, s.hosts["h1"].Keeping = hosts[0], hosts[1]
		said := newTestRelay("r1").observe(time.Hour, s.state())
		said.Sender = &report.Sender{Name: "r1"}
		s.origins[1].Relays = append(s.origins[1].Relays, said)
		text := ""
		for _, warning := range merge(testConfig(t), s.origins).Warnings {
			if warning.Code == "origin_behind" {
				text = warning.Text
			}
		}
		if strings.Contains(text, "holds publishes") != holds || strings.Contains(text, "SIGTERM") == holds {
			t.Errorf("of hosts that report %v, status says %q", hosts, text)
		}
	}
}
