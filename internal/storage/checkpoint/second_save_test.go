package checkpoint

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestAHostsOldFileGivesWayOnADiskWithRoomForOne(t *testing.T) {
	for name, c := range map[string]struct {
		isHost, isLastCopy bool
		saved              row.Version
	}{
		"a host":                    {isHost: true, saved: 2},
		"a host with the last copy": {isHost: true, isLastCopy: true, saved: 1},
		"a relay":                   {saved: 1},
	} {
		folder := disk.NewMemory()
		folder.SetCapacity(int64(rows * items.Width() * 3 / 2))
		first := start(t, folder, owner)
		first.write(1, rows)
		first.SaveAll()
		first.Close()

		second := start(t, folder, owner)
		if c.isLastCopy {
			second.Keep(partition.BaseModel.Copy(0))
		}
		if c.isHost {
			second.RemoveOutdated(0)
		}
		second.write(2, rows)
		second.SaveAll()
		second.Close()
		if got := start(t, folder, owner).version(t); got != c.saved {
			t.Errorf("%s: version %d came back, not %d", name, got, c.saved)
		}
	}
}
