package group

import (
	"testing"
	"time"
)

// Tombstones go only once a checkpoint covers them, and a large node's cycle takes minutes.
func TestASlowRoundPutsTheNextOffOnlySoFar(t *testing.T) {
	for took, rest := range map[time.Duration]time.Duration{
		time.Millisecond: idleRest, time.Second: 100 * time.Second, 5 * time.Minute: 30 * time.Minute,
	} {
		r := cycles{ended: took}
		if r.rested(took+rest, 30*time.Minute) || !r.rested(took+rest+1, 30*time.Minute) {
			t.Errorf("after a cycle of %v, the rest is not %v", took, rest)
		}
	}
}

func TestANodeSavesInEveryFourthRoundOnlyIfItCanAffordTheLog(t *testing.T) {
	const held, rows = 1 << 30, 4 << 20
	for name, c := range map[string]struct {
		held, free int64
		tombstones int
		want       string
		// memory is what the machine has to spare, if the folder lies in memory.
		memory float64
	}{
		"ample room":      {held, 3 * held, rows / 100, "S---S---S", 0},
		"many tombstones": {held, 3 * held, rows / 10, "S-S-S-S-S", 0},
		"ample memory":    {held, 3 * held, 0, "S---S---S", 20 * held},
		"little memory":   {held, 3 * held, 0, "S-S-S-S-S", 4 * held},
		"little room":     {held, held, 0, "SSSSSSSSS", 0},
		"a small model":   {held / 100, 3 * held, 0, "SSSSSSSSS", 0},
	} {
		n := &Node{options: Options{CheckpointBytes: 64 << 20}, cycles: cycles{free: c.free, freeAfter: c.free}}
		n.groups = []*group{{condition: Condition{Held: c.held, Rows: rows, Tombstones: c.tombstones}}}
		if c.memory > 0 {
			n.options.SpareMemory = func() (float64, bool) { return c.memory, true }
		}
		got := ""
		for cycle := range len(c.want) {
			n.planCycle(time.Duration(cycle)*time.Hour, false)
			got += map[bool]string{true: "S", false: "-"}[n.cycles.saved]
		}
		if got != c.want {
			t.Errorf("with %s the cycles are %s, not %s", name, got, c.want)
		}
		if !n.cycles.rested(time.Duration(len(c.want))*time.Hour, 30*time.Minute) {
			t.Errorf("with %s it would not save once the log has stopped growing", name)
		}
	}
}
