package origin

// A node that is full has its groups refuse new ids, as at the capacity. The rows that exist go on training, and can be deleted.
//
// Some writes cannot be refused row by row: tombstones of absent ids, dense layers, rollbacks, salvages, and imports that have begun.
// They may take a full node's working memory. Past that, any write that would add to the memory waits, and any other goes on.

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// growthSettles is about how long a write takes to show in what the members say of their memory.
	growthSettles = 500 * time.Millisecond
	// writesInFlight is about how many large writes a load sends before that.
	writesInFlight = 16
)

const waysToMakeRoom = "delete rows, retire a release, or give it more memory"

var (
	errShortOfMemory = errors.New("its memory is full, so its groups refuse new ids: " + waysToMakeRoom)
	errOutOfMemory   = errors.New("its memory is full, so its groups refuse new ids, and all writes that would add to it wait: " + waysToMakeRoom)
	errGrowthWaits   = status.Error(codes.ResourceExhausted, "an origin node's memory is full, and this write would add to it: see `freshet status`, and "+waysToMakeRoom)
)

// memoryStop passes word of memory from this node to its groups, and from those to the intake.
type memoryStop struct {
	full, near atomic.Bool
	// own is the last measurement, or nil.
	own atomic.Pointer[headroom.Allowance]
	// returnable was the replica's at that time.
	returnable atomic.Int64
	groups     []groupMemory
}

// groupMemory is what a group's members have said of their memory. It is read for each publish.
type groupMemory struct {
	// full has group.Node.HasFullMember.
	full  atomic.Bool
	spare atomic.Pointer[group.SpareMemory]

	mu sync.Mutex
	// unsettled is the growth that has been let in, until settlesAt.
	unsettled int64
	settlesAt time.Duration
}

// takeAllowance follows each measurement of the node's memory.
func (o *origin) takeAllowance(a headroom.Allowance) {
	o.replica.SetSpareMemory(a.ForFeeds)
	o.memory.near.Store(a.Near)
	o.memory.own.Store(&a)
	o.memory.returnable.Store(o.replica.ReturnableMemory())
	if wasFull := o.memory.full.Swap(a.Full); a.Full && !wasFull {
		o.log.Warn(errShortOfMemory.Error())
	} else if wasFull && !a.Full {
		o.log.Info("it has memory for new ids again")
	}
}

func (m *memoryStop) follow(node *group.Node, now time.Duration) {
	node.SetFull(m.full.Load())
	if own := m.own.Load(); own != nil {
		node.SetSpareMemory(own.ForRows, own.AtMost, m.returnable.Load())
	}
	for number := range m.groups {
		m.groups[number].full.Store(node.HasFullMember(now, number))
		m.groups[number].spare.Store(new(node.SpareMemory(now, number)))
	}
}

func (m *memoryStop) isFull(number int) bool { return m.full.Load() || m.groups[number].full.Load() }

func (m *memoryStop) spare(number int) group.SpareMemory {
	if spare := m.groups[number].spare.Load(); spare != nil {
		return *spare
	}
	return group.UnknownSpareMemory
}

// refusesNewIDs reports whether a group has no memory for a writer's new ids, beside what imports hold.
func (m *memoryStop) refusesNewIDs(now time.Duration, number int, writer string, reserved *reservations) bool {
	others, hasOwn := reserved.besides(now, writer)
	return !hasOwn && (m.isFull(number) || others.memory > 0 && m.spare(number).ForRows <= others.memory/int64(len(m.groups)))
}

// admit fails if a write must wait for memory. It calls growth only if the group is full, or has room for only a few writes of so many bytes.
//
// Members' word comes late. So such a group grows by only one write, or by half of its part of the room, until that has settled.
func (m *memoryStop) admit(now time.Duration, number int, most int64, growth func() int64) error {
	spare := m.spare(number)
	if !m.isFull(number) && most <= spare.AtOnce/writesInFlight {
		return nil
	}
	bytes := growth()
	if bytes <= 0 {
		return nil
	}
	g := &m.groups[number]
	g.mu.Lock()
	defer g.mu.Unlock()
	if now >= g.settlesAt {
		g.unsettled = 0
	}
	if bytes > spare.AtOnce || g.unsettled > 0 && g.unsettled+bytes > spare.AtMost/2 {
		return errGrowthWaits
	}
	if g.unsettled == 0 {
		g.settlesAt = now + growthSettles
	}
	g.unsettled += bytes
	return nil
}

// spareOfAllGroups returns by how much a copy of all groups can grow, going by one group's members. It reports whether any of them can tell.
func (m *memoryStop) spareOfAllGroups(number int) (forRows, atMost int64, isKnown bool) {
	spare, groups := m.spare(number), int64(len(m.groups))
	if spare == group.UnknownSpareMemory {
		return math.MaxInt64, math.MaxInt64, false
	}
	return spare.ForRows * groups, spare.ForRestores * groups, true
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
	if own := m.own.Load(); own != nil && own.AtMost <= 0 {
		return errOutOfMemory
	}
	if m.full.Load() {
		return errShortOfMemory
	}
	return nil
}
