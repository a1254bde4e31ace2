package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestALargeNodeSavesInEveryOtherRoundAndCutsItsLogInEach(t *testing.T) {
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
			w.violate("it saved %d times in %d rounds", saves, cuts)
		}
		m.stop(0)
	})
}
