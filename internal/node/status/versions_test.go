package status

import (
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAMixOfVersionsIsNamedAsTheCauseOnlyIfTheirProtocolsDiffer(t *testing.T) {
	cluster := &config.Config{Groups: 1, Origin: config.Origin{Nodes: []config.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}}}
	printed := func(protocolOfA string) string {
		origin := func(name, version, protocol string) *report.ReportResponse {
			return &report.ReportResponse{
				Sender: &report.Sender{Name: name, Software: version}, RaftProtocol: protocol, Enrolment: &report.Enrolment{ClusterId: "ours"},
				Groups: []*report.Group{{Waiting: "start b, or see `freshet override`"}},
			}
		}
		var text strings.Builder
		Print(&text, merge(cluster, []*report.ReportResponse{origin("a", "0.1.9", protocolOfA), origin("b", "", ""), origin("c", "", "")}))
		return strings.Join(strings.Fields(text.String()), " ")
	}
	if text := printed("new"); !strings.Contains(text, "a runs 0.1.9, b runs an older one") || strings.Contains(text, "override") {
		t.Errorf("with two protocols: %s", text)
	}
	if text := printed(""); !strings.Contains(text, "an older one b, c 0.1.9 a") || strings.Contains(text, "refuse each other") || !strings.Contains(text, "override") {
		t.Errorf("with one protocol: %s", text)
	}
}
