package demo

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	writer      = "demo"
	lookupEvery = 50 * time.Millisecond
	lookupRows  = 100
)

// tally is what a trainer or a reader did in some span of time. They print
// one each second, as a line of JSON.
type tally struct {
	Rows    int           // published, or answered
	Refused int           // rows that no host answered
	Trained int           // answered rows that were written after the first load
	Stale   time.Duration // summed over answered rows
	Stalest time.Duration
}

func (t *tally) add(other tally) {
	t.Rows += other.Rows
	t.Refused += other.Refused
	t.Trained += other.Trained
	t.Stale += other.Stale
	t.Stalest = max(t.Stalest, other.Stalest)
}

func (t tally) meanStaleness() time.Duration { return t.Stale / time.Duration(max(t.Rows, 1)) }

// Train is the demo's trainer process. It publishes each step when it is due.
// A rollback or a promotion stops a publisher for good, so after any failure it takes a new one, as a restarted trainer would.
func Train(ctx context.Context, origins []string, start time.Time, output io.Writer) error {
	publisher, err := client.NewPublisher(ctx, origins, writer)
	if err != nil {
		return err
	}
	defer func() { publisher.Close() }()
	model := newModel()
	return repeat(ctx, start, stepEvery, output, func(step int) tally {
		for {
			rows, err := model.publish(ctx, publisher, step)
			if err == nil || !clock.Sleep(ctx, time.Second) {
				return tally{Rows: rows}
			}
			slog.Warn("trying again with a new publisher", "step", step, "error", err)
			if next, err := client.NewPublisher(ctx, origins, writer); err == nil {
				publisher.Close()
				publisher = next
			}
		}
	})
}

// Read is the demo's reader process. It looks up rows in one region and judges their staleness.
func Read(ctx context.Context, relays []string, start time.Time, output io.Writer) error {
	reader, err := client.NewReader(ctx, relays)
	if err != nil {
		return err
	}
	defer reader.Close()
	return repeat(ctx, start, lookupEvery, output, func(int) tally {
		ids := make([]uint64, lookupRows)
		for i := range ids {
			ids[i] = popularRow()
		}
		asked := time.Since(start)
		rows, _ := reader.Lookup(ctx, table, ids)
		if rows == nil {
			return tally{Refused: len(ids)}
		}
		return judge(rows, asked)
	})
}

func judge(rows *client.Rows, elapsed time.Duration) (t tally) {
	for i, id := range rows.IDs {
		if rows.Hosts[i] == "" {
			t.Refused++
			continue
		}
		stale := staleness(id, rows.Value(i), elapsed)
		t.add(tally{Rows: 1, Trained: min(stampOf(rows.Value(i)), 1), Stale: stale, Stalest: stale})
	}
	return t
}

// repeat calls work for turn 1, 2 and so on, each at its time, and prints each second's tally.
func repeat(ctx context.Context, start time.Time, every time.Duration, output io.Writer, work func(turn int) tally) error {
	var second tally
	for turn := 1; ; turn++ {
		due := time.Duration(turn) * every
		if !clock.Sleep(ctx, time.Until(start.Add(due))) {
			return nil
		}
		second.add(work(turn))
		if due%time.Second == 0 {
			if err := json.NewEncoder(output).Encode(second); err != nil {
				return err
			}
			second = tally{}
		}
	}
}
