package intake

import (
	"sync"
	"time"
)

// arrivals adds up how old requests were as they entered their groups' queues. On a node whose cores
// are full they wait before that, in its streams and for their turns, where its groups cannot see them.
type arrivals struct {
	mu    sync.Mutex
	count int64
	ages  time.Duration
}

func (a *arrivals) add(age time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.count, a.ages = a.count+1, a.ages+age
}

// Arrivals returns how many dated requests with rows the node has taken, and the sum of the times from their sending until then.
func (s *Service) Arrivals() (count int64, ages time.Duration) {
	s.arrivals.mu.Lock()
	defer s.arrivals.mu.Unlock()
	return s.arrivals.count, s.arrivals.ages
}
