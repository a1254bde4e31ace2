package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestASilentSenderConfirmsNoBudget(t *testing.T) {
	sender := func(name string, budget float64) *report.Relay {
		return &report.Relay{Sender: &report.Sender{Name: name, Links: []*report.Link{{To: "origin", BudgetBitsPerSecond: budget}}}}
	}
	for name, c := range map[string]struct {
		current, silent []*report.Relay
		budget          float64
		unconfirmedBy   []string
	}{
		"both report":                 {current: []*report.Relay{sender("r1", 10e6), sender("r2", 10e6)}, budget: 10e6},
		"one last had the old budget": {[]*report.Relay{sender("r1", 10e6)}, []*report.Relay{sender("r2", 40e6)}, 40e6, []string{"r2"}},
		"neither was ever heard":      {budget: 10e6, unconfirmedBy: []string{"r1", "r2"}},
	} {
		for _, relay := range c.current {
			relay.Hosts = newHostCounts()
		}
		status := merge(testConfig(t), []*report.ReportResponse{{Enrolment: enrolled, Sender: &report.Sender{Name: "o1"}, Relays: c.current, SilentRelays: c.silent}})
		if back := status.Links[1]; back.BudgetBitsPerSecond != c.budget || !slices.Equal(back.UnconfirmedBy, c.unconfirmedBy) {
			t.Errorf("%s: status shows %v", name, back)
		}
	}
}

func TestAnEgressIsUnconfirmedUntilEveryOriginNodeObeysIt(t *testing.T) {
	cluster, origins := testConfig(t), newScene(0).origins
	cluster.Origin.Egress = 5e6
	printed := func() string {
		var text strings.Builder
		Print(&text, merge(cluster, origins))
		return strings.Join(strings.Fields(text.String()), " ")
	}
	for _, origin := range origins {
		if !strings.Contains(printed(), "origin -> (egress) 5Mbps (unconfirmed)") {
			t.Errorf("before %s had it, status showed: %s", origin.Sender.Name, printed())
		}
		origin.Sender.EgressBitsPerSecond = 5e6
	}
	if !strings.Contains(printed(), "origin -> (egress) 5Mbps 180%") {
		t.Errorf("once all had it, status showed: %s", printed())
	}
}
