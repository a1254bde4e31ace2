package stage

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
)

// forgetWithin is the model time that nodes get, once writes stop, to drop their tombstones.
const forgetWithin = time.Hour

// watchTombstones finds the most tombstones that a node has when writes have
// stopped, and the most that it keeps. That is slow, so a scenario must ask for it.
func (s *stage) watchTombstones(ctx context.Context) (report.Figures, error) {
	if s.cluster == nil || !slices.ContainsFunc(s.Expect, func(e scenario.Expectation) bool { return e.Figure == "tombstones_left" }) {
		return nil, nil
	}
	s.say("waiting for the tombstones to go")
	figures := report.Figures{}
	for deadline := s.now() + forgetWithin; ; sleep(ctx, time.Second) {
		var most float64
		for _, node := range s.cluster.Members() {
			count, err := s.cluster.Gauge(ctx, node, s.clients[node.Site], "freshet_tombstones")
			if err != nil {
				return nil, err
			}
			most = max(most, count)
		}
		figures["tombstones_seen"], figures["tombstones_left"] = max(figures["tombstones_seen"], most), most
		if most == 0 || s.now() > deadline {
			return figures, nil
		}
	}
}
