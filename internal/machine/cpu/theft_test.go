package cpu

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheftIsAPartOfTheTimeThatWasWanted(t *testing.T) {
	start := procfs.CPUStat{User: 100, Idle: 100, Steal: 100}
	for name, each := range map[string]struct {
		before, after procfs.CPUStat
		want          float64
	}{
		"half idle":              {start, procfs.CPUStat{User: 102, System: 1, Idle: 104, Steal: 101}, 0.25},
		"nearly idle":            {start, procfs.CPUStat{User: 100, Idle: 163, Steal: 101}, 1.0 / 16},
		"the first reading":      {procfs.CPUStat{}, start, 0},
		"a count that went back": {start, procfs.CPUStat{User: 101, Idle: 101, Steal: 3}, 0},
	} {
		if got := stolenBetween(each.before, each.after); got != each.want {
			t.Errorf("%s: %v was stolen, want %v", name, got, each.want)
		}
	}
}
