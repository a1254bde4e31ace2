package replica

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay that still lacks the marks of one partition has an oldest proof of a whole bound ago.
// On a machine that has just booted, that is before zero.
func TestAMarkChecksTheClockHoweverLongTheMachineHasBeenUp(t *testing.T) {
	const bound = 15 * time.Minute
	for _, now := range []time.Duration{time.Minute, time.Hour} {
		node := &Node{freezes: freeze.New(freeze.Options{Target: 10 * time.Minute})}
		node.freezes.SetOldestProof(now - bound)
		origin := &Peer{node: node}
		origin.noteMark(now, now, &wire.Progress{}, now)
		if checked := node.freezes.CheckedAt(); checked != now {
			t.Errorf("%v after boot, a new mark leaves the clock last checked at %v", now, checked)
		}
	}
}
