package fitness

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
)

// A node may be the only one with rows for a region, or for one shard. If the network holds those rows up, it cannot
// tell its own slow path from a slow link or slow relays: the others' probes are too light to show that they would do better.
//
// So it yields: it hands its groups over for a while, and watches what its successor makes of the same work.
// It is sick only if that gets clearly more through. Otherwise it takes the groups back, and nobody has been named.

// These are in units of a judge's symptomTimeout.
const (
	// slowBeforeYield leaves time for a sick relay to be found first, and for its sibling to take over.
	slowBeforeYield = 3
	// longestYield allows for the handover, and for the successor's sessions to open.
	longestYield = 8
)

// slowPath is the way to a region, or to one set of its holders, on which the node has been held up.
type slowPath struct {
	// holders has no relays if the path is to the whole region.
	holders Holders
	slow    health.Symptom
	// delivered is the bytes a second that have lately got through.
	delivered float64
	// outdone is whether the successor does better. It is nil unless the node is yielding for this path.
	outdone *health.Symptom
	// A path that was as slow for the successor is not tried again until nextYield.
	nextYield     time.Duration
	betweenYields health.Backoff
}

// slowPaths decides when a node yields, and what that has shown.
type slowPaths struct {
	symptomTimeout time.Duration
	// paths is by a name for an operator.
	paths map[string]*slowPath
	// yielding lasts until yieldEnd at most.
	yielding bool
	yieldEnd time.Duration
}

// step returns evidence once a yield has shown the node to be at fault.
func (s *slowPaths) step(now time.Duration, own Vitals, state State, peers []*Report) (evidence string, found bool) {
	switch {
	case state == Sick:
		s.yielding = false
		clear(s.paths)
	case s.yielding:
		return s.watchSuccessor(now, own, peers)
	default:
		s.observe(now, own, peers)
		// Relays can be slow to one node on purpose. They must not keep a second from leading.
		if len(peers) > 0 && !slices.ContainsFunc(peers, func(peer *Report) bool { return peer.State != Healthy || peer.Yielding }) {
			s.yieldIfDue(now)
		}
	}
	return "", false
}

func (s *slowPaths) observe(now time.Duration, own Vitals, peers []*Report) {
	severities := map[string]float64{}
	for region, link := range own.Links {
		if link.HeldUp && link.Delivered < holdersRatio*link.Due && sumPeers(region, peers).leaders == 0 {
			severities[region] = s.noteSlow(region, Holders{Region: region}, link.Delivered)
		}
	}
	for _, holders := range own.Holders {
		// If another node's whole link is held up, the trouble is not at these relays.
		tellsMore := func(peer *Report) bool { return peer.Vitals.feeds(holders) || peer.Vitals.Links[holders.Region].HeldUp }
		if !own.feeds(holders) || slices.ContainsFunc(peers, tellsMore) {
			continue
		}
		name := holders.String()
		switch delivered, busiestFails, anyFails := own.deliveredTo(holders); {
		case busiestFails && !own.Links[holders.Region].HeldUp:
			severities[name] = s.noteSlow(name, holders, delivered)
		case anyFails:
			severities[name] = health.Unclear // on a slow path, one relay's probes may outdo the other's rows for a second
		}
	}
	for name, path := range s.paths {
		severity, examined := severities[name]
		if !examined {
			severity = health.Absent
		}
		path.slow.Observe(now, severity)
		if !examined && path.slow.Level() == 0 && now >= path.nextYield {
			delete(s.paths, name)
		}
	}
}

// noteSlow takes a second in which a path was held up, and returns its severity.
func (s *slowPaths) noteSlow(name string, holders Holders, delivered float64) float64 {
	if delivered < leastCarried {
		return health.Unclear // probes are enough to compare a total stall with
	}
	path := s.paths[name]
	if path == nil {
		path = &slowPath{
			slow: health.NewSymptom(slowBeforeYield * s.symptomTimeout), delivered: delivered,
			betweenYields: health.Backoff{First: firstBackoff * s.symptomTimeout, Longest: longestBackoff * s.symptomTimeout},
		}
		s.paths[name] = path
	}
	path.holders, path.delivered = holders, 0.8*path.delivered+0.2*delivered
	return health.Present
}

// deliveredTo returns the bytes a second that some holders took, and says whether the connection that carried most fails, and whether any does.
func (v Vitals) deliveredTo(holders Holders) (delivered float64, busiestFails, anyFails bool) {
	var busiest float64
	for _, relay := range holders.Relays {
		connection, exists := v.Connections[relay]
		delivered += connection.Delivered
		anyFails = anyFails || exists && connection.fails()
		if connection.Delivered > busiest {
			busiest, busiestFails = connection.Delivered, connection.fails()
		}
	}
	return delivered, busiestFails, anyFails
}

func (s *slowPaths) yieldIfDue(now time.Duration) {
	for _, path := range s.paths {
		path.outdone = nil
		if path.slow.Level() == 1 && now >= path.nextYield {
			s.yielding, s.yieldEnd = true, now+longestYield*s.symptomTimeout
			path.outdone = new(health.NewSymptom(s.symptomTimeout))
			path.nextYield = s.yieldEnd + path.betweenYields.Next()
		}
	}
}

func (s *slowPaths) watchSuccessor(now time.Duration, own Vitals, peers []*Report) (evidence string, found bool) {
	s.yielding = now < s.yieldEnd
	enough := holdersRatio
	if isOverloaded(own, peers) {
		enough = farLess
	}
	for _, name := range slices.Sorted(maps.Keys(s.paths)) {
		path := s.paths[name]
		if path.outdone == nil {
			continue
		}
		best := path.bestOf(peers)
		path.outdone.Observe(now, shortfall(path.delivered/max(best, 1), enough))
		if path.outdone.Lasts() {
			s.yielding = false
			return fmt.Sprintf("its rows for %s were held up, and the origin node that took over got %.1f times as many through", name, best/path.delivered), true
		}
	}
	return "", false
}

// bestOf returns the most bytes a second that one other node has delivered at the path's far end.
func (p *slowPath) bestOf(peers []*Report) (best float64) {
	if len(p.holders.Relays) > 0 {
		return peersAtHolders(p.holders, Vitals{}, peers).best
	}
	for _, peer := range peers {
		best = max(best, peer.Vitals.Links[p.holders.Region].Delivered)
	}
	return best
}
