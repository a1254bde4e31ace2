package replica

import (
	"maps"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/feed"
)

// sentRows counts the rows that a node has sent to each other site. It outlives feeds and copies, so it never falls.
type sentRows struct {
	mu     sync.Mutex
	bySite map[string]feed.SentRows
}

func (s *sentRows) add(site string, more feed.SentRows) {
	if more == (feed.SentRows{}) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySite == nil {
		s.bySite = map[string]feed.SentRows{}
	}
	sum := s.bySite[site]
	s.bySite[site] = feed.SentRows{Shared: sum.Shared + more.Shared, Own: sum.Own + more.Own}
}

func (s *sentRows) snapshot() map[string]feed.SentRows {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.bySite)
}
