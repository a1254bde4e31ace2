package catalog

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// pollOfEast has one file, which lists the region east. logged is the revision that each group has logged.
func pollOfEast(direct bool, logged ...uint64) Poll {
	proposed := file(4, time.Minute)
	proposed.Relays = map[string]placement.List{"east": {{Name: "a"}, {Name: "b"}}}
	if direct {
		proposed.Direct = map[string]Directness{"east": {}}
	}
	poll := Poll{Nodes: 1, Files: []*Catalog{proposed}}
	for _, revision := range logged {
		poll.Evidence.Groups = append(poll.Evidence.Groups, placement.Logged{Revision: revision})
	}
	return poll
}

func TestARegionIsMeshedOnlyOnceEveryGroupHasLoggedThatItIsLeaving(t *testing.T) {
	var c *Catalog
	step := func(story string, poll Poll, direct, meshed bool) {
		t.Helper()
		c = c.Amend(poll)
		if c.IsDirect("east") != direct || c.IsMeshed("east") != meshed {
			t.Fatalf("%s: direct is %t, and meshed is %t", story, c.IsDirect("east"), c.IsMeshed("east"))
		}
	}
	step("the region is not listed", Poll{Nodes: 1, Files: []*Catalog{file(4, time.Minute)}}, false, false)
	step("it is added", pollOfEast(true), true, false)
	step("it is given a link", pollOfEast(false, c.Revision, c.Revision), false, false)
	step("one group has logged that", pollOfEast(false, c.Revision, c.Revision-1), false, false)
	step("both have", pollOfEast(false, c.Revision, c.Revision), false, true)
	step("the link is taken away", pollOfEast(true, c.Revision, c.Revision), false, true)
}

func TestAFirstCatalogMakesNoRegionDirectIfThereAreRows(t *testing.T) {
	var none *Catalog
	poll := pollOfEast(true)
	if !none.Amend(poll).IsDirect("east") {
		t.Error("the region of a new cluster is not direct")
	}
	poll.Held = []row.Table{items(4)}
	if !none.Amend(poll).IsMeshed("east") {
		t.Error("the region of an older cluster is not meshed")
	}
}
