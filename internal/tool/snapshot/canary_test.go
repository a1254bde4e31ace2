package snapshot

import (
	"fmt"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestThePrintedSwitchKeepsACanaryInItsRegions(t *testing.T) {
	type live = map[string][]string
	for name, c := range map[string]struct {
		live live
		want string
	}{
		"a canary":                {live{"base": {"asia"}, "v2": {"europe", "gone"}}, "promote v2 --when-ready --region europe`"},
		"regions of other names":  {live{"base": {"a"}, "v2": {"b"}}, "promote v2 --when-ready --region REGION`"},
		"it was live everywhere":  {live{"v2": {"europe"}}, "promote v2 --when-ready`"},
		"beside another model's":  {live{"v2": {"europe"}, "ads": {"europe"}}, "promote v2 --when-ready`"},
		"the files do not say so": {nil, "promote v2 --when-ready`"},
	} {
		r := restoration{
			manifest: &Manifest{Live: c.live, Salvage: &Salvage{}, Pieces: []Piece{{Table: "items", Rows: 1}, {Table: "items@v2", Rows: 1}}},
			imported: map[string]bool{"items": true, "items@v2": true},
			releases: []*freshetv1.Release{
				{Name: "base", LiveIn: []string{"asia", "europe"}}, {Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_LOADING}, {Name: "ads", Model: "ads"},
			},
			isEmpty: func(string) (bool, error) { return false, nil },
		}
		if err := r.checkServed(func(string) bool { return false }); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func TestASalvageNamesNoLiveReleaseIfANewerExportHasItInOtherRegions(t *testing.T) {
	salvage := &Salvage{Partitions: []SalvagedPartition{{Copies: []SalvagedCopy{{Frontier: 100}}}}}
	exported := &Exported{manifest: &Manifest{Live: map[string][]string{"v2": {"asia", "europe"}}, Pieces: []Piece{{Table: items.Name, Last: 150}}}}
	if !exported.mayKnowLaterSwitch(salvage, map[string][]string{"base": {"asia"}, "v2": {"europe"}}) {
		t.Error("the folders' canary stands, though it has been promoted since")
	}
	if exported.mayKnowLaterSwitch(salvage, map[string][]string{"v2": {"europe", "asia"}}) {
		t.Error("the two agree")
	}
}
