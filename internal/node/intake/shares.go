package intake

import (
	"fmt"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// A request gives its room back only when its group answers. If groups waited for one room, a group that is stuck would fill it,
// and then stop the streams that carry the other groups' requests. So each has a share, and is refused beyond it.
// A node whose groups are all slow holds its trainers back before that; see window.go. journal/a-room-for-each-group.md has the options.

const (
	// A group may hold as much of sharedBytes as is still free. So a lone group gets half, and some is always left for the next.
	sharedBytes = 256 << 20
	// leastShare is a group's whatever the others hold. It carries 40 MB a second while a commit takes 0.1 s.
	leastShare = 4 << 20
	// mostBytes bounds all groups together. It leaves their least shares to 64 groups beyond those that have filled sharedBytes.
	mostBytes = 512 << 20
)

var errShareIsFull = fmt.Errorf("%w: it has no room for more unanswered calls: send this one again later", group.ErrBusy)

// shares divides some memory among the groups. Nobody waits for it, and it takes no lock.
// Callers that race may each pass a group's share by one request, but never mostBytes.
type shares struct {
	all *room
	// held is by group. The last is for all numbers that name no group.
	held []atomic.Int64
}

func newShares(groups int) *shares {
	return &shares{all: newRoom(mostBytes), held: make([]atomic.Int64, groups+1)}
}

func (s *shares) heldBy(number uint32) *atomic.Int64 {
	return &s.held[min(int64(number), int64(len(s.held)-1))]
}

// isFull does not ask for the size of the next request, so that small ones cannot starve a large one.
func (s *shares) isFull(number uint32) bool {
	free := sharedBytes - (mostBytes - s.all.free.Load())
	return s.heldBy(number).Load() >= max(free, leastShare)
}

// take counts a request against its group's share, until give is called.
func (s *shares) take(number uint32, weight int64) error {
	if s.isFull(number) {
		return errShareIsFull
	}
	return s.takeBeyondShare(number, weight)
}

// takeBeyondShare is take for what cannot pile up.
func (s *shares) takeBeyondShare(number uint32, weight int64) error {
	if !s.all.tryTake(weight) {
		return errNoRoom
	}
	s.heldBy(number).Add(weight)
	return nil
}

func (s *shares) give(number uint32, weight int64) {
	s.heldBy(number).Add(-weight)
	s.all.give(weight)
}
