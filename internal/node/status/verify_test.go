package status

import (
	"testing"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestVerifyNamesOnlyMembersFoundWrongSinceItBegan(t *testing.T) {
	reports := func(groups ...*report.Group) []*report.ReportResponse {
		return []*report.ReportResponse{{Enrolment: enrolled, Sender: &report.Sender{Name: "o1"}, Groups: groups}}
	}
	found := divergences(
		reports(&report.Group{Group: 0, Outvoted: 1}, &report.Group{Group: 1, Outvoted: 1}),
		reports(&report.Group{Group: 0, Outvoted: 1}, &report.Group{Group: 1, Outvoted: 2}, &report.Group{Group: 2, Disputed: true}))
	if len(found) != 2 || found[0].Group != 1 || !found[0].Outvoted || found[1].Group != 2 || found[1].Outvoted {
		t.Errorf("got %v", found)
	}
}
