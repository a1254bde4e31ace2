package salvage

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

func TestAnExportGivesAPositionOnlyIfItsFilesAreOfOneHistory(t *testing.T) {
	for name, c := range map[string]struct {
		earlier, later string
		ok             bool
	}{
		"one term":                  {"a:0", "a:0", true},
		"an election between":       {"a:0", "a:0 b:15", true},
		"a restore between":         {"a:0", "a:0 b:5", false},
		"too many terms between":    {"a:0", "c:15", false},
		"an earlier Freshet's file": {"", "", false},
	} {
		position, ok := furthestOf([]snapshot.Piece{{Last: 20, Terms: c.later}, {Last: 10, Terms: c.earlier}}, history.Position{})
		if ok != c.ok || ok != (position.Highest == 20) {
			t.Errorf("%s: got %+v, %v", name, position, ok)
		}
	}
}
