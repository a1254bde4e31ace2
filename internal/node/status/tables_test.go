package status

import (
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

// roundedScene has o2 lead group 0. o1 has yet to hear of its last grid, and o3 is no member.
func roundedScene() *scene {
	s := newScene(2)
	sample := func(added float64) *report.ErrorSums { return &report.ErrorSums{Count: 100, Added: added, Squares: 1} }
	for i, items := range []*report.Rounding{
		{Step: 0x1p-9, EverRounded: true, Stored: sample(10e-6)},
		{Step: 0x1p-7, HeldAtLimit: true, EverRounded: true, Stored: sample(30e-6), LookedUp: sample(500e-6)},
		nil,
	} {
		s.origins[i].Tables = []*report.Table{
			{Name: "items", Precision: "auto", Rounding: items},
			{Name: "users", Precision: "auto", Rounding: &report.Rounding{Step: 0x1p-10, FinerShare: 0.75, EverRounded: true}},
			{Name: "tower", Precision: "exact", Rounding: &report.Rounding{}},
		}
	}
	return s
}

func TestTablesHaveTheLeadersGridsAndEveryonesSamples(t *testing.T) {
	var got strings.Builder
	status := roundedScene().status(t)
	PrintTables(&got, status.Tables)
	const want = `
TABLE  PRECISION  STEP                           ROUNDING ERROR  IN LOOKUPS
items  auto       2^-7                           20.0e-6         500e-6
users  auto       2^-10 (2^-11 for 75% of rows)  -               -
tower  exact      none                           0               0
Auto holds items at its coarsest step, and rows still wait. For fresher rows, raise the budget or the table's max_step.
`
	if got.String() != want || len(status.Warnings) > 0 {
		t.Errorf("got:\n%s\nwant:\n%s\nand the warnings %v", got.String(), want, status.Warnings)
	}
}

func TestANodeWhoseFileRoundsOtherwiseIsNamed(t *testing.T) {
	for want, change := range map[string]func(*report.ReportResponse){
		"has users at precision exact, but o2 has auto": func(r *report.ReportResponse) { r.Tables[1].Precision = "exact" },
		"has items at max_step 2^-8, but o2 has none":   func(r *report.ReportResponse) { r.Tables[0].MaxStep = 0x1p-8 },
		"has feeds.waiting_weight 3, but o2 has 0":      func(r *report.ReportResponse) { r.WaitingWeight = 3 },
	} {
		s := roundedScene()
		change(s.origins[0])
		warnings := s.status(t).Warnings
		if len(warnings) != 1 || warnings[0].Code != "precisions_differ" || warnings[0].Subject != "o1" || !strings.HasPrefix(warnings[0].Text, want) {
			t.Errorf("got %v, want o1 %s", warnings, want)
		}
	}
}
