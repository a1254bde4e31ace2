// Package flood finds how many rows a second an origin takes, and how long a
// publish waits at two thirds of that. Several floods can share an origin: each
// owns its rows, and they need only a common start.
package flood

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/machine"
)

const (
	// peakBatches are kept in flight to find the peak. pacedBatches only bounds memory.
	peakBatches  = 32
	pacedBatches = 1024
	// settle is left out at the start of each phase, while queues fill or drain.
	settle = 3 * time.Second
)

// Flood is the command.
type Flood struct {
	Origins []string      `required:"" placeholder:"ADDRESS" help:"The origin nodes."`
	Table   string        `default:"embeddings" help:"A table of fp16 rows."`
	Number  uint32        `help:"Which flood this is. Floods with different numbers share no row."`
	Rows    int           `default:"2097152" help:"How many rows it owns: a power of two."`
	Batch   int           `default:"4096" help:"Rows in a publish: a power of two."`
	Start   time.Time     `placeholder:"TIME" help:"When to begin measuring, in RFC 3339 (default: once the rows are loaded)."`
	Phase   time.Duration `default:"20s" help:"How long to measure at the peak, and then at two thirds of it."`
	machine.TLS
}

// Figures are one flood's. Rates add up over floods, and the worst p99 bounds that of all.
type Figures struct {
	PeakRate    float64 `json:"peak_rows_per_s"`
	PacedRate   float64 `json:"paced_rows_per_s"`
	Median      float64 `json:"publish_p50_ms"`
	P99         float64 `json:"publish_p99_ms"`
	Worst       float64 `json:"publish_worst_ms"`
	RowsChecked int     `json:"rows_checked"`
}

// Run prints the figures as JSON. It fails if a publish does, or if the origin
// does not hold what it acknowledged.
func (f *Flood) Run(ctx context.Context) error {
	as, err := f.Certs.Roles()
	if err != nil {
		return err
	}
	publisher, err := client.NewPublisher(ctx, f.Origins, fmt.Sprintf("lab-flood-%d", f.Number), as.Trainer)
	if err != nil {
		return err
	}
	defer publisher.Close()
	rows, err := newRows(f, publisher.Tables())
	if err != nil {
		return err
	}
	figures, err := f.measure(ctx, &stream{publisher: publisher, rows: rows})
	if err != nil {
		return err
	}
	origin, err := client.DialOrigin(ctx, f.Origins, as.Trainer)
	if err != nil {
		return err
	}
	defer origin.Close()
	if err := rows.check(ctx, origin.Read); err != nil {
		return err
	}
	figures.RowsChecked = f.Rows
	return json.NewEncoder(os.Stdout).Encode(figures)
}

func (f *Flood) measure(ctx context.Context, s *stream) (Figures, error) {
	if _, err := s.send(ctx, peakBatches, func(i int) (time.Time, bool) { return time.Now(), i < f.Rows/f.Batch }); err != nil {
		return Figures{}, fmt.Errorf("load the rows: %w", err)
	}
	start := f.Start
	if start.IsZero() {
		start = time.Now()
	} else if late := time.Since(start); late > 0 {
		return Figures{}, fmt.Errorf("the rows were loaded %v after --start: start later", late)
	}
	turn := start.Add(settle + f.Phase)
	peak, err := s.send(ctx, peakBatches, func(int) (time.Time, bool) { return start, time.Now().Before(turn) })
	if err != nil {
		return Figures{}, err
	}
	figures := Figures{PeakRate: f.rate(peak, turn)}
	if figures.PeakRate == 0 {
		return figures, fmt.Errorf("no publish was acknowledged in %v", f.Phase)
	}

	gap := time.Duration(float64(f.Batch) / (figures.PeakRate * 2 / 3) * float64(time.Second))
	end := turn.Add(settle + f.Phase)
	paced, err := s.send(ctx, pacedBatches, func(i int) (time.Time, bool) {
		due := turn.Add(time.Duration(i) * gap)
		return due, due.Before(end)
	})
	figures.PacedRate = f.rate(paced, end)
	figures.Median, figures.P99, figures.Worst = waits(paced, turn.Add(settle))
	return figures, err
}

// rate returns the rows acknowledged in a second of the phase that ends at end.
func (f *Flood) rate(calls []call, end time.Time) float64 {
	var rows int
	for _, c := range calls {
		if left := end.Sub(c.acknowledged); left >= 0 && left < f.Phase {
			rows += f.Batch
		}
	}
	return float64(rows) / f.Phase.Seconds()
}

// waits counts from when a publish was due, so a slow flood makes them worse and never better.
func waits(calls []call, from time.Time) (median, p99, worst float64) {
	var milliseconds []float64
	for _, c := range calls {
		if !c.due.Before(from) {
			milliseconds = append(milliseconds, c.acknowledged.Sub(c.due).Seconds()*1000)
		}
	}
	if len(milliseconds) == 0 {
		return 0, 0, 0
	}
	slices.Sort(milliseconds)
	at := func(share float64) float64 { return milliseconds[int(math.Ceil(share*float64(len(milliseconds))))-1] }
	return at(0.5), at(0.99), at(1)
}

type call struct{ due, acknowledged time.Time }

// stream publishes a flood's batches in order.
type stream struct {
	publisher *client.Publisher
	rows      *rows
	sent      int
}

// send submits the i-th batch when it is due, with only so many in flight, until there are no more.
func (s *stream) send(ctx context.Context, inFlight int, schedule func(i int) (due time.Time, more bool)) ([]call, error) {
	var mutex sync.Mutex
	var calls []call
	var batch client.Batch
	waiters, ctx := errgroup.WithContext(ctx)
	waiters.SetLimit(inFlight)
	for i := 0; ; i++ {
		due, more := schedule(i)
		if !more {
			err := waiters.Wait()
			return calls, err
		}
		number := s.sent
		s.sent++
		s.rows.fill(&batch, number)
		select {
		case <-time.After(time.Until(due)):
		case <-ctx.Done():
			return nil, errors.Join(waiters.Wait(), ctx.Err())
		}
		receipt, err := s.publisher.Submit(ctx, batch)
		if err != nil {
			return nil, errors.Join(waiters.Wait(), err)
		}
		waiters.Go(func() error {
			versions, err := receipt.Wait()
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			calls = append(calls, call{due: due, acknowledged: time.Now()})
			return s.rows.acknowledge(number, versions)
		})
	}
}
