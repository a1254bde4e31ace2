package cpu

import (
	"math"
	"testing"

	"github.com/prometheus/procfs"
)

var start = procfs.CPUStat{User: 100, Idle: 100, Steal: 100}

func TestTheftIsAPartOfTheTimeThatWasWanted(t *testing.T) {
	one := func(core procfs.CPUStat) usage { return usage{cores: map[int64]procfs.CPUStat{0: core}} }
	for name, each := range map[string]struct {
		before, after usage
		want          float64
	}{
		"half idle":              {one(start), one(procfs.CPUStat{User: 102, System: 1, Idle: 104, Steal: 101}), 0.25},
		"nearly idle":            {one(start), one(procfs.CPUStat{User: 100, Idle: 163, Steal: 101}), 1.0 / 16},
		"the first reading":      {usage{}, one(start), 0},
		"a count that went back": {one(start), one(procfs.CPUStat{User: 101, Idle: 101, Steal: 3}), 0},
	} {
		if got := stolenBetween(each.before, each.after, 1); got != each.want {
			t.Errorf("%s: %v was stolen, want %v", name, got, each.want)
		}
	}
}

// Four cores of 64 lose half of their time.
func TestTheftIsNotHiddenByCoresThatTheProcessDoesNotUse(t *testing.T) {
	robbed, idle, busy := procfs.CPUStat{User: 101, Idle: 100, Steal: 101}, start, start
	idle.Idle += 2
	busy.User += 2
	for name, each := range map[string]struct {
		others    procfs.CPUStat
		allowed   []uint64
		own, want float64
	}{
		"pinned, beside idle cores":    {idle, []uint64{0, 1, 2, 3}, 4, 0.5},
		"pinned, beside busy cores":    {busy, []uint64{0, 1, 2, 3}, 4, 0.5},
		"pinned to other cores":        {busy, []uint64{4, 5, 6, 7}, 8, 0},
		"under a quota":                {idle, nil, 4, 0.5},
		"under a quota, and near idle": {idle, nil, 0.1, 0.125},
	} {
		machine := func(first, others procfs.CPUStat) map[int64]procfs.CPUStat {
			cores := map[int64]procfs.CPUStat{0: first, 1: first, 2: first, 3: first}
			for number := int64(4); number < 64; number++ {
				cores[number] = others
			}
			return coresAmong(cores, each.allowed)
		}
		got := stolenBetween(usage{machine(start, start), 0}, usage{machine(robbed, each.others), each.own}, 4)
		if math.Abs(got-each.want) > 1e-9 {
			t.Errorf("%s: %v was stolen, want %v", name, got, each.want)
		}
	}
}
