package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

var narrowItems = map[string]Shape{"items": {row.FP16, 8}}

// filesOfTwoRegions is a poll of one origin node.
func filesOfTwoRegions() Poll {
	return Poll{Nodes: 1, Files: []*Catalog{{
		Tables:   map[string]row.Table{"items": row.NewTable("items", row.FP16, 128)},
		Settings: Settings{Bound: time.Minute, Relays: map[string]placement.List{"asia": {{Name: "a"}}, "europe": {{Name: "e"}}}},
	}}}
}

// edited makes a change, and checks that making it again does nothing.
func edited(t *testing.T, c *Catalog, change func(Edit) error) *Catalog {
	t.Helper()
	next, err := c.Edit(0, change)
	if err == nil {
		next, err = Decode(next.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	if c.Merge(next) != next {
		t.Fatal("the edited catalog does not replace the old one")
	}
	if again, err := next.Edit(0, change); again != next {
		t.Fatalf("the same change was not a repeat: %v", err)
	}
	return next
}

func withCompleteV2(t *testing.T, first *Catalog) *Catalog {
	c := edited(t, first, func(e Edit) error { return e.Create(partition.BaseModel, "v2", narrowItems, 0) })
	return edited(t, c, func(e Edit) error { return e.Complete("v2", pointAt(10, 20)) })
}

func TestAReleaseGoesLiveRegionByRegion(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	if v2 := c.Releases["v2"]; !v2.HeldAt(0, 10) || v2.HeldAt(1, 19) {
		t.Error("a copy holds a release exactly from its own group's version on")
	}
	c = edited(t, c, func(e Edit) error { return e.Promote("v2", "asia", true, false) })
	c = edited(t, c, func(e Edit) error { return e.Promote("v2", "europe", false, true) })
	if c.SwitchOf(partition.BaseModel, "asia").Live != "v2" || c.SwitchOf(partition.BaseModel, "europe").Live != BaseRelease || c.Switches["europe"].Next != "v2" {
		t.Errorf("the switches are %v", c.Switches)
	}
	calledOff := edited(t, c, func(e Edit) error { return e.Promote(BaseRelease, "europe", false, false) })
	if calledOff.Switches["europe"].Next != "" {
		t.Error("promoting the live release did not call the switch off")
	}
	c = edited(t, c, func(e Edit) error { return e.Promote("v2", "europe", true, true) })
	c = edited(t, c, func(e Edit) error { return e.Retire(BaseRelease) })
	c = edited(t, c, func(e Edit) error { return e.Dropped(BaseRelease) })
	if c.SwitchOf(partition.BaseModel, "a new region").Live != "v2" || !c.StateOfTable("items").Ended() {
		t.Errorf("after the retirement: %v, %v", c.Releases, c.Switches)
	}
	if c.Amend(filesOfTwoRegions()) != c {
		t.Error("files that name no release changed the catalog")
	}
}

func TestWrongEditsAreRefused(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	c = edited(t, c, func(e Edit) error { return e.Create(partition.BaseModel, "v3", narrowItems, 0) })
	c = edited(t, c, func(e Edit) error { return e.Create(partition.BaseModel, "v4", narrowItems, 0) })
	c = edited(t, c, func(e Edit) error { return e.Abort("v4") })
	before := string(c.Encode())
	for want, change := range map[string]func(Edit) error{
		"cannot name a release": func(e Edit) error { return e.Create(partition.BaseModel, "v2.1", narrowItems, 0) },
		"cannot name a table": func(e Edit) error {
			return e.Create(partition.BaseModel, "v5", map[string]Shape{"a@b": {row.FP16, 1}}, 0)
		},
		"release base already": func(e Edit) error { return e.Create(partition.BaseModel, BaseRelease, narrowItems, 0) },
		"release v4 already":   func(e Edit) error { return e.Create(partition.BaseModel, "v4", narrowItems, 0) },
		"with other tables": func(e Edit) error {
			return e.Create(partition.BaseModel, "v3", map[string]Shape{"items": {row.FP16, 9}}, 0)
		},
		`no release "v9"`:      func(e Edit) error { return e.Promote("v9", "asia", true, true) },
		`no region "mars"`:     func(e Edit) error { return e.Promote("v2", "mars", true, true) },
		"not ready in asia":    func(e Edit) error { return e.Promote("v2", "asia", false, false) },
		"still loading":        func(e Edit) error { return e.Promote("v3", "asia", true, false) },
		"was retired":          func(e Edit) error { return e.Complete("v4", pointAt(5)) },
		"live in asia, europe": func(e Edit) error { return e.Retire(BaseRelease) },
		"is complete":          func(e Edit) error { return e.Abort("v2") },
		"is in use":            func(e Edit) error { return e.Dropped("v2") },
	} {
		if _, err := c.Edit(0, change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if string(c.Encode()) != before {
		t.Error("a refused edit changed the catalog")
	}
}

func TestAnOriginOnABackupUndoesNoSwitch(t *testing.T) {
	backup := (*Catalog)(nil).Amend(filesOfTwoRegions())
	lost := edited(t, withCompleteV2(t, backup), func(e Edit) error { return e.Promote("v2", "europe", true, false) })
	forked := edited(t, backup, func(e Edit) error { return e.Create(partition.BaseModel, "v3", narrowItems, 0) })
	for _, restored := range []*Catalog{backup, forked} {
		poll := filesOfTwoRegions()
		poll.Lost = []*Catalog{lost}
		merged := restored.Amend(poll)
		if !merged.Includes(lost) || merged.SwitchOf(partition.BaseModel, "europe").Live != "v2" || merged.SwitchOf(partition.BaseModel, "asia").Live != BaseRelease || merged.StateOfTable("items@v2") != Complete {
			t.Errorf("the successor has %v and %v", merged.Releases, merged.Switches)
		}
	}
}

func TestAnImportThatIsInterruptedWhileItsReleaseIsLiveHoldsALaterSwitchBack(t *testing.T) {
	c := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	region := c.Regions()[0]
	c = edited(t, c, func(e Edit) error { return openTable(e, "items") })
	c = edited(t, c, func(e Edit) error { return e.Promote("v2", region, true, false) })
	if _, err := c.Edit(0, func(e Edit) error { return e.Promote(BaseRelease, region, true, false) }); err == nil {
		t.Error("half of an import went live")
	}
}
