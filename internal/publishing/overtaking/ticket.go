package overtaking

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// leastPatience is how long a request's next copy is expected, beside twice the time that the last one took.
const leastPatience, longestPatience = 10 * time.Second, 10 * time.Minute

type ticketState uint32

const (
	// A void ticket is as good as none. Its claim has failed, or the members have let it lapse.
	void ticketState = iota
	// pending says that its claim has yet to be answered.
	pending
	issued
	// spent says that a copy has been published.
	spent
)

// ticket is the rank of a request that has been overtaken. It is never renewed while it is in force.
type ticket struct {
	// at is when its claim was made. The judge forgets it after until.
	at, until, patience time.Duration
	// version may be read once the state is not pending.
	version row.Version
	state   atomic.Uint32
}

func newTicket(now time.Duration, r request) *ticket {
	t := &ticket{at: now}
	t.state.Store(uint32(pending))
	t.keepFor(now, r)
	return t
}

// current takes a nil ticket for a void one.
func (t *ticket) current() ticketState {
	if t == nil {
		return void
	}
	return ticketState(t.state.Load())
}

// keepFor keeps the ticket for the copy after one that has just arrived.
func (t *ticket) keepFor(now time.Duration, r request) {
	t.patience = min(leastPatience+2*(now-r.sent), longestPatience)
	t.until = max(t.until, now+t.patience)
}

func (t *ticket) noteClaim(version row.Version, err error) {
	if err != nil {
		t.state.Store(uint32(void))
		return
	}
	t.version = version
	t.state.Store(uint32(issued))
}

func (t *ticket) noteUse(_ row.Version, err error) {
	if err == nil {
		t.state.Store(uint32(spent))
	} else if errors.Is(err, ErrLapsed) {
		t.state.CompareAndSwap(uint32(issued), uint32(void))
	}
}
