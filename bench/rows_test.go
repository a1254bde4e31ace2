package bench

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/lab/workload"
)

// reference is the reference workload, with its budget of 2.5% of the model a minute.
func reference(b *testing.B) plan {
	w, err := workload.Load("reference")
	must(b, err)
	bytes := *size * 1e6
	return plan{
		workload: w, bytes: bytes, speed: *speed, regions: []string{"a", "b", "c", "d", "e", "f", "g", "h"}[:*regions],
		budget: config.Rate(8 * 0.025 * float64(bytes) / 60 * *speed),
	}
}

// BenchmarkCut stops every relay for half an hour of the model's time, with half the
// model's size allowed for feeds, which is less than they would take. No origin node
// may grow by more than that over its size under the same load with no backlog.
func BenchmarkCut(b *testing.B) {
	p := reference(b)
	limit := p.bytes / 2
	p.settings = fmt.Sprintf("feeds: {memory: %dB}", limit)
	c := load(b, p)
	c.setBudgets(unlimited)
	var without float64
	c.run(5*time.Minute, func() { without = c.usage(c.Origins).resident })
	c.setBudgets(p.budget)
	c.run(10*time.Minute, func() {})
	signal := func(signal syscall.Signal) {
		for _, relay := range c.allRelays() {
			must(b, relay.Signal(signal))
		}
	}
	signal(syscall.SIGSTOP)
	peak := c.measure(30 * time.Minute)["origin"]
	signal(syscall.SIGCONT)
	c.converge()
	c.run(5*time.Minute, func() {})
	c.converge()
	b.ReportMetric(without/float64(p.bytes), "origin-before")
	b.ReportMetric(c.usage(c.Origins).resident/float64(p.bytes), "origin-after")
	b.ReportMetric((peak-without)/float64(limit), "of-limit")
	if peak-without > float64(limit) {
		b.Errorf("an origin node grew by %.0f bytes, with a limit of %d", peak-without, limit)
	}
}

// BenchmarkGrowth puts the same load on a small table and a large one. Rows have
// 8 bytes and the link has room for all, so a row's cost is mostly that of finding it.
func BenchmarkGrowth(b *testing.B) {
	const rowBytes, rowsInBatch = 8, 8000
	for _, millions := range []int64{1, 100} {
		b.Run(fmt.Sprintf("%dM", millions), func(b *testing.B) {
			p := reference(b)
			p.bytes, p.regions, p.budget = millions*1e6*rowBytes, p.regions[:1], unlimited
			p.workload.Tables[0].Dimension = rowBytes / 2
			writes := &p.workload.Populations[0].Writes
			writes.Changed, writes.Within = rowsInBatch/float64(millions*1e6), time.Second
			c := load(b, p)
			c.run(5*time.Minute, func() {})
			c.measure(15 * time.Minute)
			c.converge()
		})
	}
}
