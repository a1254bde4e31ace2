package group

import (
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

func TestNoRoundBeginsWhileTheLogIsReplayed(t *testing.T) {
	n := &Node{cycles: cycles{grown: 1 << 30, free: 1 << 40}, err: errors.New("it runs no work")}
	g := &group{node: n}
	n.groups, g.member = []*group{g}, &member{group: g, hard: wal.State{Commit: 120}, replayTo: 100}
	for _, applied := range []uint64{99, 100} {
		g.member.handed.Index = applied
		g.member.storage = &storage{entries: make([]wal.Entry, 120)}
		n.maybeStartCycle(0)
		if n.cycles.running != (applied == 100) {
			t.Errorf("with %d of 100 entries replayed, that a cycle runs is %v", applied, n.cycles.running)
		}
	}
}
