package catalog

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/knownbug"
)

// The origin was resumed on a backup, and has created a release under the name of the one that the regions serve.
func TestARegionKeepsALostReleaseWhoseNameWasGivenAgain(t *testing.T) {
	if knownbug.StillFails(t, "asia now serves") {
		return
	}
	backup := (*Catalog)(nil).Amend(filesOfTwoRegions())
	lost := edited(t, withCompleteV2(t, backup), promoteV2)
	resumed, err := backup.Edit(100, func(e Edit) error { return e.Create(partition.BaseModel, "v2", narrowItems, 0) })
	if err != nil {
		t.Fatal(err)
	}
	files := filesOfTwoRegions()
	files.Lost = []*Catalog{lost}
	merged := resumed.Amend(files)
	if live := merged.SwitchOf(partition.BaseModel, "asia").Live; merged.Releases[live].Created != lost.Releases["v2"].Created {
		t.Errorf("asia now serves %s, which is %+v", live, merged.Releases[live])
	}
}
