package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// docs/origin.md: "Two empty or damaged members make the group wait." Here one folder is empty, and the other has
// lost a file of its log. The third member had been down. The group must not go on as if nothing had been acknowledged.
func TestAnEmptyMemberAndOneThatLostALogFileMakeTheGroupWait(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, fromEnd := range map[string]int{"the newest file": 1, "control: the one before": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 3; seed++ {
				w := newWorld(seed, 3, 1)
				w.checkpointBytes = 64 << 20
				if err := w.play(func() {
					w.begin()
					w.converge()
					for range 2 { // each start begins a file
						w.blackOut(nil)
						w.converge()
					}
					w.calm = false
					emptied, damaged, laggard := w.machines[0], w.machines[1], w.machines[2]
					laggard.keepDown()
					w.run(2 * time.Second)

					folder := damaged.folder.Clone()
					names, _ := folder.List()
					var files []string
					for _, name := range names {
						if strings.HasPrefix(name, wal.SegmentPrefix) {
							files = append(files, name)
						}
					}
					_ = folder.Remove(files[len(files)-fromEnd])
					emptied.swapDisk(disk.NewMemory())
					damaged.swapDisk(folder.Clone())
					laggard.bringUp()
					w.expectStuck(laggard, "freshet override")
				}); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}
