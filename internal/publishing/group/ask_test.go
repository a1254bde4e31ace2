package group_test

import (
	"testing"
	"time"
)

// This is the short twin of BenchmarkFullShape.
func TestIdleQuestionsDoNotGrowWithTheNodesThatHaveNoSeat(t *testing.T) {
	const nodes, groups, seconds = 24, 8, 11
	w := newWorld(*from, nodes, groups)
	if err := w.play(func() {
		w.begin()
		w.calm = true
		w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
		w.run(time.Second)
		before := w.counts["questions"]
		w.run(seconds * time.Second)
		// Three members ask each other twice a second, which makes 12.
		if rate := (w.counts["questions"] - before) / groups / seconds; rate > 20 {
			w.violate("an idle group causes %d questions a second", rate)
		}
		w.calm = false
		w.moveTo("o20", "o21", "o22")
	}); err != nil {
		t.Error(err)
	}
}
