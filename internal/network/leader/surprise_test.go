package leader

import (
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestOnlyANewClockOrOneThatHasRunAheadIsASurprise(t *testing.T) {
	var c Clock
	for _, heard := range []struct {
		clock, milliseconds uint64
		surprises           bool
	}{{1, 5000, true}, {1, 5001, false}, {1, 4000, false}, {1, 3_600_000, true}, {2, 1, true}} {
		c.surprisedAt = 0
		c.Hear(&freshetv1.ClockReading{Clock: heard.clock, Milliseconds: heard.milliseconds})
		if (c.SurprisedAt() != 0) != heard.surprises {
			t.Errorf("%+v is taken otherwise", heard)
		}
	}
}
