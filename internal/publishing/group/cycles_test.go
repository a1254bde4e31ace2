package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestALargeNodeSavesInOnlySomeRoundsAndStillCutsItsLog(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		m := w.machines[2]
		w.checkpointBytes = 1 // which makes any node a large one
		m.stop(0)
		w.run(10 * time.Second)
		var saves, cuts int
		m.folder.Inject(func(operation disk.Operation, name string) error {
			switch {
			case strings.HasPrefix(name, "group-") && operation == disk.Rename:
				saves++
			case strings.HasPrefix(name, wal.SegmentPrefix) && (operation == disk.Rename || operation == disk.Remove):
				cuts++
			}
			return nil
		})
		w.await(10*time.Minute, func() string {
			if cuts < 40 {
				return "the log has seldom been cut"
			}
			return ""
		})
		if saves < 10 || saves > 25 {
			w.violate("it saved %d times in %d cycles", saves, cuts)
		}
		m.stop(0)
	})
}

// The trainers write the same few rows again and again, so only the tags grow.
func TestANodeKeepsRoomForTheTagsOfItsVersions(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		m := w.machines[0]
		w.checkpointBytes = 8 << 10
		m.stop(0)
		w.await(5*time.Minute, func() string {
			if m.process == nil || m.process.status(0).Last < 3000 {
				return "the log has few entries"
			}
			return ""
		})
		needed, held := m.process.node.Room()
		forLog, forTags := w.checkpointBytes*9/4, int64(2000*5)
		if needed < forLog+2*held+forTags {
			w.violate("it keeps %d bytes for %d of rows, which leaves too few for over 2,000 tags", needed, held)
		}
	})
}
