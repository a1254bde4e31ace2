package group_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// logBytesOnDisk is the size of the log that all of a machine's groups share.
func (m *machine) logBytesOnDisk() (bytes int64) {
	names, _ := m.folder.List()
	for _, name := range names {
		if file, err := m.folder.Open(name); err == nil && strings.HasPrefix(name, wal.SegmentPrefix) {
			size, _ := file.Size()
			bytes += size
		}
	}
	return bytes
}

// One entry that a member holds, and does not know to be committed, must not keep the log of the node's other groups from being cut.
func TestTheLogStaysShortWhileOneGroupOfANodeStandsStill(t *testing.T) {
	const checkpointBytes = 8 << 10
	// A healthy node keeps the log of two rounds, and that of the one that is running. The frames take more room than their entries.
	const limit = 16 * checkpointBytes
	for name, fault := range map[string]struct {
		nodes  int
		inject func(w *world)
	}{
		"control: no fault": {3, func(*world) {}},
		"the link between two of three nodes is cut": {3, func(w *world) {
			// The cut meets an entry on its way, as it always would in a busy group.
			for last := w.machines[0].process.status(1).Last; w.machines[0].process.status(1).Last == last; {
				w.run(50 * time.Microsecond)
			}
			w.sever(w.machines[0], w.machines[1], 2*time.Minute)
			w.sever(w.machines[1], w.machines[0], 2*time.Minute)
		}},
		"two of five nodes are down": {5, func(w *world) {
			for _, m := range w.machines[1:3] {
				m.keepDown()
				w.after(2*time.Minute, m.bringUp)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 3; seed++ {
				w := newWorld(seed, fault.nodes, fault.nodes)
				w.checkpointBytes = checkpointBytes
				if err := w.play(func() {
					w.begin()
					w.converge()
					w.calm = false
					w.run(3 * time.Second)
					fault.inject(w)
					sizes := make([][]int64, fault.nodes)
					for range 4 {
						w.run(25 * time.Second)
						for i, m := range w.machines {
							sizes[i] = append(sizes[i], m.logBytesOnDisk()>>10)
						}
					}
					var tooLong []string
					for i, m := range w.machines {
						if m.logBytesOnDisk() > limit {
							tooLong = append(tooLong, fmt.Sprintf("%s has had %v KiB", m.name, sizes[i]))
						}
					}
					if tooLong != nil {
						w.violate("with a round every %d KiB, the log should stay under %d KiB: every 25 s, %s", checkpointBytes>>10, limit>>10, strings.Join(tooLong, ", and "))
					}
					t.Logf("seed %d: KiB of log, every 25 s: %v", seed, sizes)
				}); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// A round is held up until the log has taken the last byte of the disk. Nobody frees any.
// Until then the disk overstates its room, as one does that something else is about to fill.
func TestANodeWhoseDiskHasFilledStartsAgainAndCutsItsLog(t *testing.T) {
	script(t, 3, 2, func(w *world) {
		m := w.machines[0]
		w.checkpointBytes = 16 << 10
		m.folder.SetCapacity(8 * w.checkpointBytes)
		w.bug.wrapDisk = func(folder disk.FS) disk.FS { return boastfulDisk{folder, w} }
		m.stop(0)
		w.run(20*time.Second + w.upTo(5*time.Second))
		if w.counts["exits on disk errors"] > 0 {
			w.violate("the test is wrong: the disk is too small")
		}
		for range 2000 { // each takes about 0.1 s
			m.process.Go(group.CheckpointLane, func(time.Duration) {}, func(time.Duration) {})
		}
		w.await(2*time.Minute, func() string {
			if w.counts["exits on disk errors"] == 0 {
				return "the disk has not filled"
			}
			return ""
		})
		w.run(20 * time.Second)
		if exits := w.counts["exits on disk errors"]; exits > 1 {
			w.violate("%s has exited %d times, and has %d bytes of log", m.name, exits, m.logBytesOnDisk())
		}
	})
}

// boastfulDisk claims to have ample room until some node has exited.
type boastfulDisk struct {
	disk.FS
	world *world
}

func (d boastfulDisk) Free() (int64, error) {
	if d.world.counts["exits on disk errors"] == 0 {
		return 1 << 40, nil
	}
	return d.FS.Free()
}

// The node leads one group and follows in the other, so it must hold back both proposals and appends.
func TestTheLogDoesNotFillTheDiskWhileARoundIsSlow(t *testing.T) {
	script(t, 3, 2, func(w *world) {
		m := w.machines[0]
		w.checkpointBytes = 16 << 10
		m.folder.SetCapacity(8 * w.checkpointBytes)
		m.stop(0)
		w.run(20*time.Second + w.upTo(5*time.Second))
		for range 600 { // each takes about 0.1 s
			m.process.Go(group.CheckpointLane, func(time.Duration) {}, func(time.Duration) {})
		}
		w.run(70 * time.Second)
		if w.counts["exits on disk errors"] > 0 {
			w.violate("%s has filled its disk", m.name)
		}
	})
}
