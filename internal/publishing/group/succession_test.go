package group

import (
	"testing"
	"time"
)

func TestALeaderCountsThoseWhoLatelyLedBeforeIt(t *testing.T) {
	first := founding.Term + 1
	for name, c := range map[string]struct {
		learnt []termStart // the last is its own
		want   int
	}{
		"a new cluster":         {[]termStart{{founding.Term, 59}, {first, 60}}, 0},
		"a long reign":          {[]termStart{{7, 0}, {8, 30}}, 0},
		"one failover":          {[]termStart{{6, 0}, {7, 40}, {8, 60}}, 1},
		"two in a row":          {[]termStart{{6, 0}, {7, 55}, {8, 60}}, 2},
		"a term that it missed": {[]termStart{{6, 0}, {8, 60}}, 2},
		"just after its start":  {[]termStart{{7, 58}, {8, 60}}, seats - 1},
	} {
		var s succession
		for _, start := range c.learnt {
			s.note(start.at*time.Second, start.term)
		}
		if got := s.before(time.Minute, c.learnt[len(c.learnt)-1].term, seats-1); got != c.want {
			t.Errorf("%s: %d former leaders; want %d", name, got, c.want)
		}
	}
}
