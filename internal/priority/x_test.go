package priority

import (
	"fmt"
	"os"
	"regexp"
	"sync"
	"testing"
)

var workloads = []workload{
	reference("reference", nil),
	reference("budget-0.8", func(w *workload) { w.budget = 0.8 }),
	reference("budget-0.6", func(w *workload) { w.budget = 0.6 }),
	reference("budget-1.4", func(w *workload) { w.budget = 1.4 }),
	reference("budget-2", func(w *workload) { w.budget = 2 }),
	reference("raw-1.25", func(w *workload) { w.raw, w.budget = true, 1.25 }),
	reference("raw-2", func(w *workload) { w.raw, w.budget = true, 2 }),
	reference("no-skew", func(w *workload) { w.skew = 0 }),
	reference("skew-0.7", func(w *workload) { w.skew = 0.7 }),
	reference("skew-1.4", func(w *workload) { w.skew = 1.4 }),
	reference("ekko", func(w *workload) { w.skew, w.churn, w.in, w.budget = 1.6, 0.043, 600, 0.15 }),
	reference("quickupdate", func(w *workload) { w.churn, w.in, w.skew, w.budget = 0.58, 600, 0.6, 1.3 }),
	reference("unrelated", func(w *workload) { w.unrelated = true }),
	reference("trends", func(w *workload) { w.trendEvery = 300 }),
	reference("unrelated-trends", func(w *workload) { w.unrelated, w.trendEvery = true, 300 }),
	reference("creeping", func(w *workload) { w.creeping = true }),
	reference("few-reads", func(w *workload) { w.reads /= 10 }),
	reference("burst", func(w *workload) { w.burst = 0.2 }),
	reference("uneven-share", func(w *workload) { w.unevenShare = true }),
	reference("frames-2", func(w *workload) { w.frameSeconds = 2 }),
	reference("frames-7", func(w *workload) { w.frameSeconds = 7 }),
	reference("takeover", func(w *workload) { w.takeoverAt = 2400 }),
}

func TestX(t *testing.T) {
	match := regexp.MustCompile(os.Getenv("W"))
	policy := Policy(tune("policy", 0))
	var jobs []func() string
	for _, w := range workloads {
		if match.MatchString(w.name) {
			jobs = append(jobs, func() string {
				f := newTrial(w, policy, bound, int(tune("rows", 85000)), uint64(tune("seed", 1))).steady()
				return fmt.Sprintf("%s %.2f/%.0f/%.0f/%.1f", w.name, f.mean, f.p99, f.worst, f.servedError)
			})
		}
	}
	for _, w := range []workload{workloads[0], reference("raw", func(w *workload) { w.raw = true }), workloads[7]} {
		for _, kind := range []string{"cut", "cold"} {
			if os.Getenv("W") == "recover" {
				jobs = append(jobs, func() string {
					t := newTrial(w, policy, bound, 40000, 1)
					if kind == "cut" {
						t.cutOff()
					} else {
						t.empty()
					}
					after, flaps := t.recover(120)
					return fmt.Sprintf("%s-%s %.1f flaps %d", kind, w.name, after, flaps)
				})
			}
		}
	}
	out := make([]string, len(jobs))
	var wg sync.WaitGroup
	for i, job := range jobs {
		wg.Go(func() { out[i] = job() })
	}
	wg.Wait()
	fmt.Println(out)
}
