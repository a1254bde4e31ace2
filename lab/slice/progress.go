package slice

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/stage"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/traffic"
)

const progressEvery = 5 * time.Second

// showProgress logs the slice's own figures of the last few real seconds, from the start on.
func (d *Drive) showProgress(ctx context.Context, log *slog.Logger, t *traffic.Traffic, s scenario.Setting, start time.Time) {
	for end := progressEvery; ; end += progressEvery {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(start.Add(end))):
		}
		from := end - progressEvery
		figures := append([]any{"at", end}, describeCalls(d.calls.Since(start), start.Add(from), start.Add(end))...)
		t.Peek(func(r *tally.Result) {
			if s.PublishEvery.Length > 0 {
				figures = append(figures, "offered_per_s", int64(r.Writes.Between(from, end).OfferedRate()))
			}
			n := r.Numbers(s.Model(from).Truncate(tally.Resolution), s.Model(end).Truncate(tally.Resolution))
			figures = append(figures,
				"mean_staleness", realTime(s, n.MeanStaleness), "worst_staleness", realTime(s, n.WorstStaleness), "rows_failed", n.RowsFailed,
				"total_error", float32(n.TotalError), "lag", max(r.TrainerLag, r.ReaderLag).Round(time.Millisecond), "violations", r.ViolationCount())
		})
		log.Info("progress", figures...)
	}
}

func realTime(s scenario.Setting, modelSeconds float64) time.Duration {
	return s.Real(time.Duration(modelSeconds * float64(time.Second))).Round(time.Millisecond)
}

// describeCalls gives the rate and the latency of the publishes that ended between two moments.
func describeCalls(calls []stage.Call, from, to time.Time) []any {
	var rows int
	var latencies []time.Duration
	for _, c := range calls {
		if c.Ended.After(from) && !c.Ended.After(to) {
			rows += c.Acknowledged
			latencies = append(latencies, (c.Waited + c.Ended.Sub(c.Began)).Round(time.Millisecond))
		}
	}
	figures := []any{"rows_per_s", int64(float64(rows) / to.Sub(from).Seconds())}
	if len(latencies) == 0 {
		return figures
	}
	slices.Sort(latencies)
	return append(figures, "publish_median", latencies[len(latencies)/2], "publish_slowest", latencies[len(latencies)-1])
}
