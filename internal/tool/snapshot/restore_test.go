package snapshot

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

func TestWhichSwitchesFollowAnImportIntoAnotherCluster(t *testing.T) {
	type live = map[string][]string
	v2Was, canary := live{"v2": {"old"}}, live{"base": {"europe"}, "v2": {"asia"}}
	for name, c := range map[string]struct {
		live live
		// exported has the releases with rows in the export, and leftOut one that the import did not take.
		exported, leftOut string
		state             releaseState
		// baseHasRows and v2IsComplete describe the cluster, in which base is live.
		baseHasRows, v2IsComplete bool
		want                      string
	}{
		"base was retired":                     {live: v2Was, exported: "v2", want: "map[v2:[asia europe]]"},
		"base was kept":                        {live: v2Was, exported: "base v2", baseHasRows: true, want: "map[v2:[asia europe]]"},
		"the import is run again":              {live: v2Was, exported: "v2", v2IsComplete: true, want: "map[v2:[asia europe]]"},
		"base was live":                        {live: live{"base": {"old"}}, exported: "base v2", baseHasRows: true, want: "map[]"},
		"a canary":                             {live: canary, exported: "base v2", baseHasRows: true, want: "map[v2:[asia]]"},
		"a canary, in regions of other names":  {live: live{"base": {"a"}, "v2": {"b"}}, exported: "base v2", baseHasRows: true, want: "does not say which"},
		"the cluster serves rows of its own":   {live: v2Was, exported: "v2", baseHasRows: true, want: "map[]"},
		"its own rows are left alone":          {live: v2Was, exported: "base v2", leftOut: "base", baseHasRows: true, want: "map[]"},
		"an operator has gone back to base":    {live: v2Was, exported: "base v2", baseHasRows: true, v2IsComplete: true, want: "map[]"},
		"the live release is left out":         {live: v2Was, exported: "v2 v3", leftOut: "v2", want: "map[]"},
		"the export began before it was whole": {live: v2Was, exported: "v2", state: wasLoading, want: "do not show that they have all"},
		"an old export of one release":         {exported: "v2", want: "map[v2:[asia europe]]"},
		"it names a release that it lacks":     {live: live{"v3": {"old"}}, exported: "v2", want: "map[v2:[asia europe]]"},
		"an old export of two":                 {exported: "v2 v3", want: "does not say which"},
		"an old export with base":              {exported: "base v2", baseHasRows: true, want: "map[]"},
	} {
		r := restoration{manifest: &Manifest{Live: c.live}, imported: map[string]bool{}}
		for _, release := range strings.Fields(c.exported) {
			piece := Piece{Table: catalog.NameIn(release, "items"), Rows: 1, Release: wasComplete}
			if c.state != "" {
				piece.Release = c.state
			}
			r.manifest.Pieces, r.imported[piece.Table] = append(r.manifest.Pieces, piece), release != c.leftOut
		}
		loading, complete := freshetv1.ReleaseState_RELEASE_STATE_LOADING, freshetv1.ReleaseState_RELEASE_STATE_COMPLETE
		r.releases = []*freshetv1.Release{{Name: "base", State: complete, LiveIn: []string{"asia", "europe"}}, {Name: "v2", State: loading}, {Name: "v3", State: loading}}
		if c.v2IsComplete {
			r.releases[1].State = complete
		}
		r.isEmpty = func(string) (bool, error) { return !c.baseHasRows, nil }
		switches, err := r.plan()
		if got := fmt.Sprint(switches); err == nil && got != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %s and error %v, want %s", name, got, err, c.want)
		}
	}
}

func TestWhichRestoresFailForWantOfASwitch(t *testing.T) {
	type live = map[string][]string
	for name, c := range map[string]struct {
		live                              live
		state                             releaseState
		imported                          string
		baseHasRows, v2IsComplete, isNext bool
		fails                             bool
	}{
		"only v2 is imported":             {live: live{"v2": {"old"}}, imported: "v2", fails: true},
		"both are imported":               {live: live{"v2": {"old"}}, imported: "base v2", baseHasRows: true, fails: true},
		"an old export with base":         {state: wasComplete, imported: "base v2", baseHasRows: true, fails: true},
		"an old export while v2 loaded":   {state: wasLoading, imported: "base v2", baseHasRows: true},
		"base was live":                   {live: live{"base": {"old"}}, imported: "base v2", baseHasRows: true},
		"the cluster has rows of its own": {live: live{"v2": {"old"}}, imported: "v2", baseHasRows: true},
		"an operator has kept base":       {imported: "base v2", baseHasRows: true, v2IsComplete: true},
		"an operator has chosen v2":       {live: live{"v2": {"old"}}, imported: "v2", isNext: true},
	} {
		r := restoration{manifest: &Manifest{Live: c.live}, imported: map[string]bool{}}
		for _, release := range []string{"base", "v2"} {
			table := catalog.NameIn(release, "items")
			r.manifest.Pieces, r.imported[table] = append(r.manifest.Pieces, Piece{Table: table, Rows: 1, Release: c.state}), strings.Contains(c.imported, release)
		}
		r.releases = []*freshetv1.Release{{Name: "base", LiveIn: []string{"europe"}}, {Name: "v2", State: freshetv1.ReleaseState_RELEASE_STATE_LOADING}}
		if c.v2IsComplete {
			r.releases[1].State = freshetv1.ReleaseState_RELEASE_STATE_COMPLETE
		}
		r.isEmpty = func(string) (bool, error) { return !c.baseHasRows, nil }
		if err := r.checkServed(func(string) bool { return c.isNext }); errors.Is(err, ErrUnserved) != c.fails {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
