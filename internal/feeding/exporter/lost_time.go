package exporter

// An origin node that was frozen with its clock takes its old marks for young ones. Its members' clocks show that (see freeze.Members),
// but a relay may call before any of them has answered. So a connection gets no marks until the clock has been checked since it opened.
// One from before the freeze has been given up by its relay, unless the freeze was too short to matter.
// This guards a region that was frozen with the node. One that ran on shows the freeze itself; see freeze.Receivers.

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
)

// lostTime is how much of a freeze.Finding a node has acted on.
type lostTime struct {
	// foundAt is stored before the marks are aged, and counted afterwards.
	foundAt atomic.Int64
	counted atomic.Pointer[freeze.Finding]
}

// CountLostTime makes the node's marks older by what its clock has missed. One goroutine must call it, several times a second.
// Until its first call the clock is taken on trust.
func (n *Node) CountLostTime(found freeze.Finding) {
	lost := found.Lost
	if counted := n.lostTime.counted.Load(); counted != nil {
		lost -= counted.Lost
	}
	if lost > 0 {
		n.lostTime.foundAt.Store(int64(found.FoundAt))
		n.AgeProofs(lost)
	}
	n.lostTime.counted.Store(&found)
}

func (l *lostTime) checkedSince(since time.Duration) bool {
	counted := l.counted.Load()
	return counted == nil || counted.CheckedAt >= since
}

// mayPrecedeFreeze reports whether a mark that is only now being added has missed its ageing.
func (l *lostTime) mayPrecedeFreeze(asOf time.Duration) bool {
	foundAt := time.Duration(l.foundAt.Load())
	return foundAt != 0 && asOf < foundAt
}
