package checkpoint

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

func versionAt(era uint64, second row.Version) row.Version {
	return (second * row.PerSecond).InEra(era)
}

// lossStep sets a partition aside on a node that has followed some overrides, and names the folder that must take it.
type lossStep struct {
	partition partition.ID
	highest   row.Version
	followed  []row.Version
	folder    int
}

func TestAFolderHoldsTheRowsOfOneLoss(t *testing.T) {
	at := versionAt
	first, second := []row.Version{at(1, 200)}, []row.Version{at(2, 400)}
	staggered := []row.Version{at(1, 200), at(1, 201), at(1, 202)}
	for name, steps := range map[string][]lossStep{
		"a host follows the override between two partitions of one loss": {
			{0, at(0, 100), nil, 1}, {3, at(0, 90), first, 1}, {1, at(0, 110), first, 1}, {2, at(5, 100), first, 1},
		},
		"a relay has set part of the first loss aside": {
			{1, at(0, 100), nil, 1}, {0, at(1, 300), first, 2}, {4, at(1, 300), first, 2}, {1, at(1, 300), first, 2},
		},
		"only one group had the first loss, and it follows the second override first": {
			{0, at(0, 100), nil, 1}, {0, at(1, 300), first, 2}, {1, at(0, 300), second, 2},
		},
		"a partition of the first loss comes last": {
			{0, at(1, 300), first, 1}, {1, at(0, 100), first, 2}, {3, at(0, 100), first, 2},
		},
		"one command overrode the groups at different times, and they have been idle since": {
			{0, at(1, 200), staggered, 1}, {1, at(1, 201), staggered, 1}, {2, at(1, 202), staggered, 1}, {3, at(1, 200), staggered, 1},
			{0, at(2, 500), second, 2}, {4, at(2, 500), second, 2},
		},
		"a group reaches the era of another by a much later override": {
			{0, at(1, 100), nil, 1}, {1, at(1, 300), first, 2},
		},
		"the first loss had a clock that was far ahead": {
			{0, at(0, 9000), nil, 1}, {1, at(0, 9001), first, 1}, {3, at(1, 300), first, 2},
		},
	} {
		t.Run(name, func(t *testing.T) { setAsideInTurn(t, steps) })
	}
}

// The override was at second 200, and the clocks were then set back.
func TestTwoLossesGetTwoFoldersThoughTheOriginsClocksWereWrong(t *testing.T) {
	if knownbug.StillFails(t, "step 1 did not go to folder 2") {
		return
	}
	setAsideInTurn(t, []lossStep{{0, versionAt(0, 100), nil, 1}, {1, versionAt(0, 150), []row.Version{versionAt(1, 200)}, 2}})
}

// Group 0 was overridden at second 200. It has since followed the override of second 400, with nothing to set aside.
func TestTwoLossesGetTwoFoldersThoughTheFirstOverrideIsForgotten(t *testing.T) {
	if knownbug.StillFails(t, "step 1 did not go to folder 2") {
		return
	}
	setAsideInTurn(t, []lossStep{{0, versionAt(0, 100), nil, 1}, {1, versionAt(0, 300), []row.Version{versionAt(2, 400)}, 2}})
}

// setAsideInTurn has three groups, so partitions 0 and 3 share one.
func setAsideInTurn(t *testing.T, steps []lossStep) {
	self := owner
	self.Partitions, self.Groups = 6, 3
	n, folders := start(t, disk.NewMemory(), self), map[string]disk.FS{}
	open := func(name string) (disk.FS, error) {
		if folders[name] == nil {
			folders[name] = disk.NewMemory()
		}
		return folders[name], nil
	}
	n.write(1, rows)
	for i, s := range steps {
		id, state := partition.BaseModel.Copy(s.partition), fmt.Sprintf("0a-%d-1", uint64(s.highest))
		if err := n.Quarantine(id, state, "", s.followed, n.copy, open); err != nil {
			t.Fatal(err)
		}
		folder, _ := open(fmt.Sprint(quarantinePrefix, s.folder))
		if names, _ := folder.List(); !slices.Contains(names, statePrefix+copyInName(id)+"-"+state) {
			t.Fatalf("step %d did not go to folder %d, which has %v", i, s.folder, names)
		}
	}
}
