package status

import (
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestHeldRowsAreShownBesideAMissingMirror(t *testing.T) {
	m := newMerger(testConfig(t), nil)
	m.expiryStatus([]*report.Table{{Name: "items", Expiry: &report.Expiry{HeldRows: 2700, HeldAmongRows: 3000, MissingMirrors: []string{"rank-1"}}}})
	if got := m.status.Warnings; len(got) != 2 || !strings.Contains(got[0].Text, "rank-1") || !strings.Contains(got[1].Text, "2,700 rows") {
		t.Errorf("the warnings are %v", got)
	}
}
