package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// A member's history need not be on its disk while replay can make it again. These tests take that log away, and then the power.

func TestANodeThatHasLeftAGroupKeepsItsHistoryThroughALossOfPower(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		leaver := w.machines[2]
		recorded := w.recordHistoryOn(leaver, 1<<30)
		w.beginMove()
		w.await(40*time.Second, func() string {
			if !leaver.process.node.Seatless(0) {
				return "it has not left: " + w.nudge(0, seating.Seats{"o0", "o1", "o3"})
			}
			return ""
		})
		w.expectDurableHistory(leaver, recorded)
	})
}

func TestANodeThatTakesASnapshotKeepsItsHistoryThroughALossOfPower(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		laggard := w.machines[2]
		recorded := w.recordHistoryOn(laggard, 1<<10)
		before := w.counts["snapshot loaded"]
		w.isolate(laggard, 4*time.Second)
		w.await(time.Minute, func() string {
			if w.counts["snapshot loaded"] == before {
				return "no snapshot has been loaded"
			}
			return ""
		})
		w.expectDurableHistory(laggard, recorded)
	})
}

// recordHistoryOn restarts the nodes in turn, with history, and returns a query for the last few seconds.
// One node saves no checkpoint, which would sync its history, and the others save after so many bytes.
func (w *world) recordHistoryOn(m *machine, othersSaveAfter int64) undo.Query {
	w.keepsHistory = true
	for _, each := range w.machines {
		if w.checkpointBytes = othersSaveAfter; each == m {
			w.checkpointBytes = 1 << 30
		}
		each.stop(0)
		w.run(time.Second)
		w.await(9*time.Second, func() string { return w.unwhole(w.now - time.Second) })
	}
	w.run(4 * time.Second)
	applied := m.process.watchers[0]
	newest := row.Version(w.histories[0].version) - row.PerSecond/10
	query, err := applied.View().Query(undo.PointAt(newest.Time().Add(-2*time.Second), newest), newest, []row.Table{table})
	if err != nil {
		w.violate("%s: %v", m.name, err)
	}
	return query
}

func (w *world) expectDurableHistory(m *machine, query undo.Query) {
	for range 20 {
		store, err := undo.Open(m.folder.Crash(w.random), 1)
		if err == nil {
			err = undo.Source(store.Log(0).Read).Each(query, func(undo.Record) {})
		}
		if err != nil {
			w.violate("after a loss of power on %s: %v", m.name, err)
		}
	}
}

// A short log is usually replayed before the first answer comes, so the node returns with a slow disk.
func TestANodeWhoseSeatWentWhileItHadNoPowerReplaysItsHistory(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		leaver := w.machines[2]
		recorded := w.recordHistoryOn(leaver, 1<<30)
		w.run(time.Second)
		leaver.keepDown()
		leaver.folder = leaver.folder.Crash(w.random)
		w.await(time.Minute, func() string {
			leader := w.leader(0)
			if leader == nil || leader.process.node.Replace(leader.process.clock(), 0, leaver.name, "") != nil {
				return "it has not been replaced"
			}
			return ""
		})
		usual := leaver.leastDiskTime
		leaver.leastDiskTime = 500 * time.Millisecond
		leaver.bringUp()
		w.await(40*time.Second, func() string {
			if !leaver.process.node.Seatless(0) {
				return "it has not left"
			}
			return ""
		})
		leaver.leastDiskTime = usual
		w.run(2 * time.Second)
		w.expectDurableHistory(leaver, recorded)
	})
}
