package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

func filesWithAds(bound time.Duration) Poll {
	poll := filesOfTwoRegions()
	poll.Files[0].Models = map[partition.Model]ModelSettings{"ads": {Target: time.Second, Bound: bound, Share: 0.3}}
	poll.Files[0].Tables["items@ads"] = row.NewTable("items@ads", row.FP16, 8)
	return poll
}

func TestEachModelSwitchesByItself(t *testing.T) {
	c := (*Catalog)(nil).Amend(filesOfTwoRegions()).Amend(filesWithAds(time.Minute))
	if c.Amend(filesWithAds(time.Minute)) != c || c.Amend(filesOfTwoRegions()) != c {
		t.Error("the same files, or files without the model, changed the catalog")
	}
	if c.ShareOf("ads") != 0.3 || c.ShareOf(partition.BaseModel) != 0.7 || !c.IsLive("ads") || !c.IsLive(BaseRelease) {
		t.Fatalf("recorded %+v", c)
	}
	c = edited(t, c, func(e Edit) error { return e.Create("ads", "ads-2", narrowItems, 0) })
	c = edited(t, c, func(e Edit) error { return e.Complete("ads-2", pointAt(5)) })
	for _, region := range c.Regions() {
		c = edited(t, c, func(e Edit) error { return e.Promote("ads-2", region, true, false) })
	}
	c = edited(t, c, func(e Edit) error { return e.Retire("ads") })
	c = edited(t, c, func(e Edit) error { return e.Dropped("ads") })
	if !slices.Equal(c.LiveIn(BaseRelease), c.Regions()) || !slices.Equal(c.LiveIn("ads-2"), c.Regions()) || c.IsLive("ads") {
		t.Errorf("the switches are %v", c.Switches)
	}
	if c.SwitchOf("ads", "a new region").Live != "ads-2" || c.SwitchOf(partition.BaseModel, "a new region").Live != BaseRelease {
		t.Errorf("a new region would begin wrongly after %v", c.Switches)
	}
	for table, want := range map[string]partition.Model{"items": partition.BaseModel, "items@ads": "ads", "items@ads-2": "ads"} {
		if got := c.ModelOfTable(table); got != want {
			t.Errorf("%s is of model %s, not %s", table, got, want)
		}
	}
}

func TestNoNameBelongsToTwoModels(t *testing.T) {
	c := (*Catalog)(nil).Amend(filesWithAds(time.Minute))
	c = edited(t, c, func(e Edit) error { return e.Create("ads", "v2", narrowItems, 0) })
	for model, why := range map[partition.Model]string{partition.BaseModel: "model ads has a release v2", "feed": `no model "feed"`} {
		_, err := c.Edit(0, func(e Edit) error { return e.Create(model, "v2", narrowItems, 0) })
		if err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("want a refusal with %q, got %v", why, err)
		}
	}

	c = (*Catalog)(nil).Amend(filesOfTwoRegions())
	c = edited(t, c, func(e Edit) error {
		return e.Create(partition.BaseModel, "ads", map[string]Shape{"users": {row.FP16, 8}}, 0)
	})
	if amended := c.Amend(filesWithAds(time.Minute)); amended != c {
		t.Errorf("a model took the name of a release: %+v", amended)
	}
}

// A change of relays waits out AnyBound, since a host that is cut off may go by it.
func TestAModelsFormerBoundIsRemembered(t *testing.T) {
	c := (*Catalog)(nil).Amend(filesWithAds(time.Hour))
	for _, each := range []*Catalog{c, c.Amend(filesWithAds(time.Minute))} {
		if each.AnyBound() != time.Hour {
			t.Errorf("with %+v, some node may go by %v", each.Models, each.AnyBound())
		}
	}
}

func TestARestoredOriginTakesBackAModel(t *testing.T) {
	backup := (*Catalog)(nil).Amend(filesOfTwoRegions())
	poll := filesOfTwoRegions()
	poll.Lost = []*Catalog{backup.Amend(filesWithAds(time.Minute))}
	if c := backup.Amend(poll); !c.HasModel("ads") || c.ModelOfTable("items@ads") != "ads" {
		t.Errorf("recorded %+v", c)
	}
}
