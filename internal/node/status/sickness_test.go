package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestASickNodeIsNamedOnceAndNoRelayCanBlameAnOriginNode(t *testing.T) {
	s := newScene(2)
	s.status(t) // which gives the origin nodes their relays' reports
	paused := &report.Sickness{Node: "o3", Evidence: "it ran for only 40% of the time"}
	s.origins[0].Sender.Sicknesses = []*report.Sickness{paused}
	s.origins[1].Sender.Sicknesses = []*report.Sickness{paused}
	s.origins[0].Relays[0].Sender.Sicknesses = []*report.Sickness{{Node: "o1"}, {Node: "r2"}, {Node: "nobody"}}

	status := merge(testConfig(t), s.origins)
	var named []string
	for _, warning := range status.Warnings {
		named = append(named, warning.Code+" "+warning.Subject)
	}
	if want := []string{"node_sick o3", "node_sick r2"}; !slices.Equal(named, want) {
		t.Fatalf("got the warnings %q, want %q", named, want)
	}
	if text := status.Warnings[0].Text; !strings.Contains(text, paused.Evidence) {
		t.Errorf("the warning lacks the evidence: %s", text)
	}
}
