package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

const usualSeeds = 24

var (
	seeds  = flag.Uint64("seeds", usualSeeds, "how many seeds to run")
	replay = flag.Uint64("seed", 0, "run this seed alone, with a trace")
)

func TestFaults(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) { runFaults(t, seed) })
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	first, last := uint64(1), *seeds
	if *replay != 0 {
		first, last = *replay, *replay
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// firstSeeds is for a scenario that usually runs on the seeds below usual. It runs on that many more as -seeds is raised.
func firstSeeds(usual uint64) uint64 { return max(usual, usual**seeds/usualSeeds) }

func runFaults(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.run(4*time.Second, w.train)
	w.run(8*bound, w.train, w.maybeFault)
	w.heal()
	w.run(target, w.train)
	w.converge()
	w.run(target)
	if w.answers == 0 {
		t.Fatal("no host ever answered")
	}
	return w
}

func TestASeedReplays(t *testing.T) {
	first, second := runFaults(t, 7), runFaults(t, 7)
	if first.crossed != second.crossed || first.answers != second.answers {
		t.Errorf("one run sent %d bytes and gave %d answers, the other %d and %d", first.crossed, first.answers, second.crossed, second.answers)
	}
}
