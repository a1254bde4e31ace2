package mux

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
)

func TestLayersGoByDeadlineButASmallOneThatIsDueDoesNotWait(t *testing.T) {
	layer := func(bytes int64, by time.Duration) *Stream {
		stream := &Stream{}
		stream.demand[LayerLane] = priority.Demand{Target: priority.Due{Bytes: bytes, By: by}, Bound: priority.Due{Bytes: bytes, By: by + time.Second}}
		return stream
	}
	overdue := layer(1e6, 0)
	for name, each := range map[string]struct {
		queue []*Stream
		want  int
	}{
		"none is pressed":           {[]*Stream{layer(100, 9*time.Second), layer(100, 8*time.Second)}, 0},
		"the earlier deadline":      {[]*Stream{layer(9000, 9*time.Second), layer(5000, 8*time.Second)}, 1},
		"the one that is under way": {[]*Stream{layer(1e6, 0), overdue}, 1},
		"a small one that can wait": {[]*Stream{layer(100, 9*time.Second), overdue}, 1},
		"a small one that is due":   {[]*Stream{overdue, layer(900, time.Second/2)}, 1},
		"small ones by deadline":    {[]*Stream{overdue, layer(800, time.Second/2), layer(900, time.Second/4)}, 2},
		"one past only its target":  {[]*Stream{layer(100, time.Millisecond), overdue}, 1},
	} {
		c := &class{rate: 1000, credit: layerCredit{share: 1}, lastLayers: overdue}
		c.queues[LayerLane] = each.queue
		if got := c.neediestLayers(0); got != each.want {
			t.Errorf("%s: the turn goes to place %d, and should go to %d", name, got, each.want)
		}
	}
}
