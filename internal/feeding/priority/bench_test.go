package priority

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var workloads = []workload{
	reference("reference", nil),
	reference("budget-0.6", func(w *workload) { w.budget = 0.6 }),
	reference("budget-0.8", func(w *workload) { w.budget = 0.8 }),
	reference("budget-1.4", func(w *workload) { w.budget = 1.4 }),
	reference("budget-2", func(w *workload) { w.budget = 2 }),
	reference("raw-1.25", func(w *workload) { w.raw, w.budget = true, 1.25 }),
	reference("raw-2", func(w *workload) { w.raw, w.budget = true, 2 }),
	reference("no-skew", func(w *workload) { w.skew = 0 }),
	reference("skew-0.7", func(w *workload) { w.skew = 0.7 }),
	reference("skew-1.4", func(w *workload) { w.skew = 1.4 }),
	// The two published extremes of churn, on links that make them hard but possible.
	reference("ekko", func(w *workload) { w.skew, w.churn, w.in, w.budget = 1.6, 0.043, 600, 0.15 }),
	reference("quickupdate", func(w *workload) { w.skew, w.churn, w.in, w.budget = 0.6, 0.58, 600, 1.3 }),
	reference("unrelated", func(w *workload) { w.unrelated = true }),
	reference("trends", func(w *workload) { w.trendEvery = 300 }),
	reference("unrelated-trends", func(w *workload) { w.unrelated, w.trendEvery = true, 300 }),
	reference("creeping", func(w *workload) { w.creeping, w.budget = true, 0.6 }),
	reference("few-reads", func(w *workload) { w.reads /= 10 }),
	reference("burst", func(w *workload) { w.burst = 0.2 }),
	reference("uneven-share", func(w *workload) { w.unevenShare = true }),
	reference("large-frames", func(w *workload) { w.frameSeconds = 7 }),
	reference("takeover", func(w *workload) { w.takeoverAt = 2400 }),
}

// partitionRows is a 24th of the lab's default model.
const partitionRows = 85_000

// BenchmarkFreshness measures order, not speed. Run it with -benchtime 1x.
func BenchmarkFreshness(b *testing.B) {
	for _, w := range workloads {
		for _, policy := range []Policy{Priority, OldestFirst, TopK} {
			b.Run(w.name+"/"+policy.String(), func(b *testing.B) {
				got := newTrial(w, policy, partitionRows, 1).steady()
				b.ReportMetric(got.mean, "mean-s")
				b.ReportMetric(got.p99, "p99-s")
				b.ReportMetric(got.worst, "worst-s")
				b.ReportMetric(got.servedError, "error-ppm")
			})
		}
	}
}

// BenchmarkMargin is like BenchmarkFreshness. It shows what the margin for a cut of 8 minutes costs, and how much of it is kept.
func BenchmarkMargin(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.name, func(b *testing.B) {
			w.cut = 8 * time.Minute
			got := newTrial(w, Priority, partitionRows, 1).steady()
			b.ReportMetric(got.mean, "mean-s")
			b.ReportMetric(got.p99, "p99-s")
			b.ReportMetric(got.worst, "worst-s")
			b.ReportMetric(got.servedError, "error-ppm")
		})
	}
}

// BenchmarkTopKRounds searches for the schedule that suits TopK best on the reference link, with raw rows as in QuickUpdate.
// A load of 1 selects as many rows as the link carries.
func BenchmarkTopKRounds(b *testing.B) {
	const rowsInSecond = 0.025 / 60 * payload * 256 / (256 + 10) // as a share of all rows
	raw := reference("raw", func(w *workload) { w.raw = true })
	for _, every := range []time.Duration{5 * time.Second, 15 * time.Second, time.Minute, 3 * time.Minute, 5 * time.Minute, 10 * time.Minute} {
		for _, load := range []float64{0.22, 0.8, 1, 1.2, 1.5, 2, 3, 5, 10, 100} {
			schedule := TopKSchedule{Every: every, Share: min(1, load*rowsInSecond*every.Seconds())}
			b.Run(fmt.Sprintf("every=%v/load=%g/share=%.4f", every, load, schedule.Share), func(b *testing.B) {
				t := newTrial(raw, TopK, partitionRows/4, 1)
				t.planner.SetSchedule(schedule)
				got := t.steady()
				b.ReportMetric(got.mean, "mean-s")
				b.ReportMetric(got.worst, "worst-s")
				b.ReportMetric(got.servedError, "error-ppm")
			})
		}
	}
}

// BenchmarkRecovery is like BenchmarkFreshness.
func BenchmarkRecovery(b *testing.B) {
	faults := []struct {
		name  string
		apply func(*trial)
	}{{"cut", (*trial).cutOff}, {"empty", (*trial).empty}}
	for _, w := range []workload{
		reference("reference", nil),
		reference("raw-1.1", func(w *workload) { w.raw, w.budget = true, 1.1 }),
		reference("no-skew", func(w *workload) { w.skew = 0 }),
	} {
		for _, fault := range faults {
			for _, policy := range []Policy{Priority, OldestFirst} {
				b.Run(w.name+"/"+fault.name+"/"+policy.String(), func(b *testing.B) {
					t := newTrial(w, policy, partitionRows/2, 1)
					fault.apply(t)
					readyAfter, flaps := t.recover(150)
					b.ReportMetric(readyAfter, "ready-min")
					b.ReportMetric(float64(flaps), "flaps")
				})
			}
		}
	}
}

// BenchmarkChange times one write and its share of the sending, with a backlog of 100,000 rows.
func BenchmarkChange(b *testing.B) {
	const rows, backlog = 1 << 20, 100_000
	for _, policy := range []Policy{Priority, OldestFirst} {
		b.Run(policy.String(), func(b *testing.B) {
			planner := NewPlanner(target, bound)
			queue, random := planner.NewQueue(policy), rand.New(rand.NewPCG(1, 2))
			waiting, count, now := make([]bool, rows), 0, time.Duration(0)
			for b.Loop() {
				now += time.Millisecond
				ref := Ref{Slot: uint32(rows * math.Pow(random.Float64(), 6))}
				planner.Written(now, ref)
				queue.Put(now, Ticket(ref.Slot), Item{Ref: ref, Born: now, Bytes: 128, Distance: random.Float32()})
				if !waiting[ref.Slot] {
					waiting[ref.Slot], count = true, count+1
				}
				if count > backlog {
					sent, _ := queue.Pop(now, 100_000)
					waiting[sent.Ticket], count = false, count-1
				}
			}
		})
	}
}
