package link

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

func TestARelayThatHasMovedIsNotDisplacedByItsOldProcess(t *testing.T) {
	t.Parallel()
	old, moved := start(t, "a", "eu", anyPort), start(t, "a", "eu", anyPort)
	sibling := start(t, "b", "eu", anyPort, func(e *end) {
		e.atRecordedAddress = func(remote replica.Identity) bool { return remote.Address == moved.remote.Address }
	})
	old.SetPeers([]Remote{sibling.remote})
	eventually(t, "the old process is heard while it is alone", func() bool { return old.received.Load() > 0 })
	moved.SetPeers([]Remote{sibling.remote})
	eventually(t, "the new process takes its place", func() bool { return moved.received.Load() > 0 })
	calls := old.opened.Load()
	eventually(t, "the old process calls again", func() bool { return old.opened.Load() >= calls+3 })
	time.Sleep(100 * time.Millisecond)
	if lost := moved.closed.Load(); lost > 0 {
		t.Errorf("the new process lost its connection %d times", lost)
	}
}
