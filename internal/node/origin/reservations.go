package origin

// An import that has been found to fit holds room under the capacity and in memory until it ends, so that nothing else can take that room halfway.
// Only leaders' memory has the reservations. An import renews its own every second, and at once if a new leader refuses an id.

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/entry"
)

const (
	// reservationLasts is how long the room of an import that was killed stays taken.
	reservationLasts = 30 * time.Second
	mostReservations = 1024
	// mostReservedBytes keeps their sum from overflowing.
	mostReservedBytes = math.MaxInt64 / mostReservations
)

// reservedRoom is for all groups together: the bytes of rows' values, and the memory that a copy of those rows takes.
type reservedRoom struct{ bytes, memory int64 }

type reservation struct {
	writer string
	reservedRoom
	endsAt time.Duration
}

// reservations is read for each publish, so its list is only ever replaced.
type reservations struct {
	changing sync.Mutex
	list     atomic.Pointer[[]reservation]
}

func (r *reservations) all() []reservation {
	if list := r.list.Load(); list != nil {
		return *list
	}
	return nil
}

// others returns a copy of the list, without a writer's own and those that have run out.
func (r *reservations) others(now time.Duration, writer string) []reservation {
	return slices.DeleteFunc(slices.Clone(r.all()), func(held reservation) bool { return held.writer == writer || held.endsAt <= now })
}

func (r *reservations) hold(now time.Duration, writer string, bytes, memory uint64) error {
	if writer == "" || len(writer) > entry.MaxWriterBytes {
		return errors.New("writer: give the name under which the rows are published")
	}
	r.changing.Lock()
	defer r.changing.Unlock()
	list := r.others(now, writer)
	if len(list) >= mostReservations {
		return fmt.Errorf("%d imports are running already: wait for some to end", len(list))
	}
	room := reservedRoom{int64(min(bytes, mostReservedBytes)), int64(min(memory, mostReservedBytes))}
	r.list.Store(new(append(list, reservation{writer, room, now + reservationLasts})))
	return nil
}

func (r *reservations) end(now time.Duration, writer string) {
	r.changing.Lock()
	defer r.changing.Unlock()
	r.list.Store(new(r.others(now, writer)))
}

// besides returns what other writers hold, and reports whether this one holds any room.
func (r *reservations) besides(now time.Duration, writer string) (others reservedRoom, hasOwn bool) {
	for _, held := range r.all() {
		switch {
		case held.endsAt <= now:
		case held.writer == writer:
			hasOwn = true
		default:
			others.bytes += held.bytes
			others.memory += held.memory
		}
	}
	return others, hasOwn
}

// leftOf returns how much of a capacity the rows may take before a writer's new ids are refused.
func (r *reservations) leftOf(capacity int64, now time.Duration, writer string) int64 {
	reserved, hasOwn := r.besides(now, writer)
	if hasOwn {
		return math.MaxInt64
	}
	return max(capacity-reserved.bytes, 0)
}
