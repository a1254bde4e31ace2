package catalog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

func TestNoTwoTablesGetOneIdentity(t *testing.T) {
	var c *Catalog
	for _, name := range []string{"feature_1487075", "feature_12107194"} {
		files := filesOfTwoRegions()
		files.Files[0].Tables = map[string]row.Table{name: row.NewTable(name, row.FP32, 4)}
		c = c.Amend(files)
	}
	if len(c.Tables) != 1 {
		t.Errorf("recorded %v", c.Tables)
	}
}

func TestRetiredReleasesLeaveRoomForNewTables(t *testing.T) {
	shapes := map[string]Shape{}
	for i := range MaxTables / 4 {
		shapes[fmt.Sprint("t", i)] = Shape{row.FP16, 8}
	}
	c := (*Catalog)(nil).Amend(filesOfTwoRegions())
	for i := range 5 {
		name := fmt.Sprint("v", i)
		var err error
		c, err = c.Edit(0, func(e Edit) error {
			return errors.Join(e.Create(partition.BaseModel, name, shapes, 0), e.Abort(name), e.Dropped(name))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Decode(c.Encode()); err != nil || c.Releases["v0"].State != Retired {
		t.Errorf("the oldest is %+v: %v", c.Releases["v0"], err)
	}
}

func TestRetrainingCanGoOnForEver(t *testing.T) {
	if knownbug.StillFails(t, "can have had at most") {
		return
	}
	c := (*Catalog)(nil).Amend(filesOfTwoRegions())
	c.Forgotten = maxTablesEver
	withCompleteV2(t, c)
}

func TestAReleaseThatWasFilledAnewHasAnotherCompletion(t *testing.T) {
	before := withCompleteV2(t, (*Catalog)(nil).Amend(filesOfTwoRegions()))
	c := edited(t, before, voidV2)
	c = edited(t, c, func(e Edit) error { e.ForgetLoads("v2"); return e.Complete("v2", pointAt(30, 40)) })
	if before.Releases["v2"].SameCompletion(c.Releases["v2"]) {
		t.Error("a host would answer from it without waiting for the new rows")
	}
}
