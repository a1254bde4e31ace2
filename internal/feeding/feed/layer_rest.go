package feed

import "time"

// Inside a site no budget divides a receiver's network, and each connection takes what it can. A layer that is published
// as often as it can be sent would take that for good, from the blocks of every relay that feeds the receiver.
// Only its newest value has to arrive. So a session that has been slow to send a layer rests before it begins another.

const (
	// slowLayer is the shortest transfer that a rest follows.
	slowLayer = 250 * time.Millisecond
	// restsPerTransfer leaves layers an eighth of the time, which is less than a host's network is meant to have spare.
	restsPerTransfer = 7
	// restsPerTarget limits a rest to that part of the staleness target.
	restsPerTarget = 4
)

// layerRest is a session's pause between two layers.
type layerRest struct {
	// until is when it ends at the latest. The zero value is no rest.
	until time.Duration
	// bytesPerSecond is how fast the last layer left.
	bytesPerSecond float64
}

func (r layerRest) lasts() bool { return r != layerRest{} }

// maybeRestAfter follows a transfer's last piece. A receiver that has yet to catch up needs every layer at once.
func (s *Sender) maybeRestAfter(now time.Duration, t *transfer) {
	if took := now - t.began; took >= slowLayer && s.forwarding != neverForwarding && s.restored {
		length := min(restsPerTransfer*took, s.feed.partition.planner.Target()/restsPerTarget)
		s.rest = layerRest{until: now + length, bytesPerSecond: float64(len(t.Value)) / took.Seconds()}
	}
}

// maybeEndRest also cuts a rest short, once the waiting layers need half of that rate to meet the bound.
func (s *Sender) maybeEndRest(now time.Duration) {
	if !s.rest.lasts() {
		return
	}
	pressing := s.rest.bytesPerSecond / 2
	if now >= s.rest.until || s.LayerDemand().Bound.Rate(now, pressing) >= pressing {
		s.rest = layerRest{}
	}
}
