package origin

// A node that is short of memory has its groups refuse new ids, as at the capacity. The rows that exist go on training, and can be deleted.

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

var errShortOfMemory = errors.New("its memory is full, so its groups refuse new ids: delete rows, retire a release, or give it more memory")

// memoryStop passes word of full memory from this node to its groups, and from those to the intake.
type memoryStop struct {
	full, near atomic.Bool
	// fullGroups has group.Node.HasFullMember for each group, and is read for each publish.
	fullGroups []atomic.Bool
}

// takeAllowance follows each measurement of the node's memory.
func (o *origin) takeAllowance(a headroom.Allowance) {
	o.replica.SetSpareMemory(a.ForFeeds)
	o.memory.near.Store(a.Near)
	if wasFull := o.memory.full.Swap(a.Full); a.Full && !wasFull {
		o.log.Warn(errShortOfMemory.Error())
	} else if wasFull && !a.Full {
		o.log.Info("it has memory for new ids again")
	}
}

func (m *memoryStop) follow(node *group.Node, now time.Duration) {
	node.SetFull(m.full.Load())
	for number := range m.fullGroups {
		m.fullGroups[number].Store(node.HasFullMember(now, number))
	}
}

func (m *memoryStop) refusesNewIDs(group int) bool {
	return m.full.Load() || m.fullGroups[group].Load()
}

// holdBack comes before the node takes some messages. Their sender may have far more memory, and so send far more at once.
// Only the connection that carries entries waits, so heartbeats do not.
func (m *memoryStop) holdBack(messages []group.Message) {
	if !m.near.Load() {
		return
	}
	bytes := 0
	for _, message := range messages {
		if message.Bulky() {
			bytes += message.Size()
		}
	}
	headroom.AwaitMargin(bytes)
}

func (m *memoryStop) trouble() error {
	if m.full.Load() {
		return errShortOfMemory
	}
	return nil
}
