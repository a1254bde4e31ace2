package port

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
)

// use is one kind of memory that a port holds for its gRPC callers. Each has its own
// limit, so that strangers cannot crowd out readers, nor readers a trainer.
type use int

const (
	// A request is counted from its first byte until a handler has taken it.
	unfinishedRequests use = iota
	unfinishedPublishes
	// A unary call is counted while its handler runs. Lookups and publishes have limits of their own for that.
	runningCalls
	// An answer, a refusal or a status is counted until it has been written to the socket. The rows of lookups are counted by package admission.
	unreadAnswers
	unreadRows
	unreadRefusals // those of callers without a certificate
	uses
)

type limit struct {
	bytes  int64
	excess admission.Excess
}

var defaultLimits = [uses]limit{
	unfinishedRequests:  {32 << 20, admission.UnfinishedRequests},
	unfinishedPublishes: {1 << 30, admission.UnfinishedRequests},
	runningCalls:        {256 << 20, admission.RunningCalls},
	unreadAnswers:       {256 << 20, admission.UnreadAnswers},
	unreadRows:          {1 << 30, admission.UnreadAnswers},
	unreadRefusals:      {16 << 20, admission.UnreadAnswers},
}

// isUnread reports whether the memory waits for its client. Only closing the connection frees that: gRPC keeps a cancelled call's answer.
func (u use) isUnread() bool { return u >= unreadAnswers }

// What a client has not read counts stalledWeight times against it once it has taken nothing for stalledAfter.
const (
	stalledAfter  = time.Second
	stalledWeight = 64
)

// memory adds up what all of a port's gRPC connections hold.
type memory struct {
	limits [uses]limit
	held   [uses]atomic.Int64

	mu      sync.Mutex // taken before any holder's
	holders map[*metered]bool
}

func newMemory() *memory { return &memory{limits: defaultLimits, holders: map[*metered]bool{}} }

// enforce evicts until every use is within its limit. The caller holds no connection's lock.
func (m *memory) enforce() {
	for u := range uses {
		for m.held[u].Load() > m.limits[u].bytes {
			worst := m.worst(u)
			if worst == nil {
				break
			}
			worst.shed(u)
		}
	}
}

// worst returns the connection that holds most, or nil.
func (m *memory) worst(u use) (worst *metered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := clock.Now()
	var most int64
	for holder := range m.holders {
		held := holder.held[u].Load()
		if u.isUnread() && now-time.Duration(holder.movedAt[u].Load()) > stalledAfter {
			held *= stalledWeight
		}
		if held > most {
			worst, most = holder, held
		}
	}
	return worst
}

func (m *memory) add(holder *metered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holders[holder] = true
}

func (m *memory) remove(holder *metered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.holders, holder)
}
