package mux

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

func TestOnlyASlowLinkWithAShortBacklogHasSmallTurns(t *testing.T) {
	c := New(0, Options{Partitions: 6, Target: 10 * time.Minute}, nil, func() {})
	if slow, faster := c.turnBytes(4000), c.turnBytes(100_000); slow != smallTurnBytes || faster != minTurnBytes {
		t.Errorf("with no backlog, turns have %d and %d bytes", slow, faster)
	}
	c.promisedAge = 10 * time.Minute
	if behind := c.turnBytes(4000); behind < 2*smallTurnBytes {
		t.Errorf("behind a long backlog, a turn has %d bytes", behind)
	}
}

func TestRowsGatherOnlyOnAWideLinkBetweenSites(t *testing.T) {
	for rate, rest := range map[float64]time.Duration{100_000: 0, 5e6: restAfterRows, math.Inf(1): 0} {
		c := New(0, Options{Partitions: 6, Target: 10 * time.Minute}, nil, func() {})
		c.noteForRest(Turn{BytesPerSecond: rate}, &wire.Message{Body: &wire.Message_Rows{}})
		if c.RestUntil() != rest {
			t.Errorf("at %g bytes a second the sender rests for %v", rate, c.RestUntil())
		}
	}
}
