// Package slice splits a run's trainer, readers and checkers over processes and
// machines. Each process drives one slice of the rows against a cluster that is
// already up, and needs nothing from the others but a common start. Their
// results are merged afterwards.
package slice

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/traffic"
	"github.com/larkfeed/freshet/lab/workload"
)

// Setting is what all the slices of a run must agree on.
type Setting struct {
	Workload string        `json:"workload" default:"reference" help:"A built-in workload, or a file."`
	Size     scenario.Size `json:"size" default:"512MB" help:"The size of the whole model."`
	Seed     uint64        `json:"seed" default:"1" help:"The seed of the model, the writes and the reads."`
	Speed    float64       `json:"speed" default:"1" help:"Model seconds in a real second."`
	Length   time.Duration `json:"length_ns" default:"1h" help:"How long to train, in model time."`
	Bound    time.Duration `json:"bound_ns" default:"15m" help:"The staleness promised, in model time; 0 for none."`
	Converge time.Duration `json:"converge_ns" default:"15m" help:"How soon after the last write hosts must have it all, in model time; 0 to skip."`
	ReadRate float64       `json:"read_rate" help:"Rows that a region looks up in a model second (default: one for each 200 rows of the model)."`
}

// outcome is the file that Drive writes and Merge reads.
type outcome struct {
	Index  int           `json:"index"`
	Count  int           `json:"count"`
	Start  time.Time     `json:"start"`
	Result *tally.Result `json:"result"`
	// Setting is kept as text, since it is only compared and shown.
	Setting json.RawMessage `json:"setting"`
}

// Drive is the command that plays one slice.
type Drive struct {
	Origins []string          `required:"" placeholder:"ADDRESS" help:"The origin nodes."`
	Relays  map[string]string `required:"" placeholder:"REGION=ADDRESS,..." help:"A region's relays. Repeat it for each region."`
	Hosts   map[string]string `required:"" placeholder:"REGION=ADDRESS,..." help:"A region's hosts. Repeat it for each region."`
	Out     string            `required:"" placeholder:"FILE" help:"Where to write the result, for merge."`
	Slice   workload.Slice    `default:"0/1" help:"Which slice of the rows to own."`
	// StartFile lets an operator wait for the slowest load, and then lower the budgets.
	StartFile string `placeholder:"FILE" help:"Once the hosts hold the model, wait for this file to give the common start as an RFC 3339 time (default: start at once)."`
	Setting
}

// Run loads the slice, plays it and writes the result. The cluster must be empty of its rows.
func (d *Drive) Run(ctx context.Context) error {
	// Most of the heap is weights that live to the end, so the default would double it for nothing.
	debug.SetGCPercent(25)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := slog.With("slice", d.Slice.String())
	t, err := d.load(ctx, log)
	if err != nil {
		return err
	}
	start, err := d.awaitStart(ctx)
	if err != nil {
		return err
	}
	log.Info("running", "start", start)
	go d.showProgress(ctx, log, t, start)
	if err := t.Run(ctx, start, d.Length); err != nil {
		return err
	}
	origin, err := traffic.DialOrigin(ctx, d.Origins)
	if err != nil {
		return err
	}
	defer origin.Close()
	if err := t.Finish(ctx, origin, d.Converge); err != nil {
		return err
	}
	return d.write(start, t.Result())
}

// load returns once the hosts hold the slice. Its connections last as long as ctx.
func (d *Drive) load(ctx context.Context, log *slog.Logger) (*traffic.Traffic, error) {
	w, err := workload.Load(d.Workload)
	if err != nil {
		return nil, err
	}
	t, err := traffic.New(traffic.Options{
		Workload: w, Size: int64(d.Size), Seed: d.Seed, Slice: d.Slice, Speed: d.Speed, Bound: d.Bound, ReadRate: d.ReadRate,
		Connect: func(ctx context.Context, writer string) (traffic.Publisher, error) {
			publisher, err := traffic.DialPublisher(ctx, d.Origins, writer)
			if err == nil {
				context.AfterFunc(ctx, func() { publisher.Close() })
			}
			return publisher, err
		},
	})
	if err != nil {
		return nil, err
	}
	for region := range d.Hosts {
		if d.Relays[region] == "" {
			return nil, fmt.Errorf("--hosts names region %s: give its --relays too", region)
		}
	}
	for region := range d.Relays {
		log.Info("connecting", "region", region)
		if err := d.connect(ctx, t, region); err != nil {
			return nil, fmt.Errorf("region %s: %w", region, err)
		}
	}
	log.Info("publishing the model")
	if err := t.Load(ctx); err != nil {
		return nil, err
	}
	log.Info("waiting for the hosts to hold the model")
	if err := t.AwaitHosts(ctx); err != nil {
		return nil, err
	}
	log.Info("loaded")
	return t, nil
}

func (d *Drive) connect(ctx context.Context, t *traffic.Traffic, region string) error {
	if d.Hosts[region] == "" {
		return errors.New("give its --hosts too")
	}
	for address := range strings.SplitSeq(d.Hosts[region], ",") {
		host, err := traffic.DialHost(ctx, address)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { host.Close() })
		t.AddHost(region, host.Name(), host)
	}
	reader, err := traffic.DialReader(ctx, strings.Split(d.Relays[region], ","))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { reader.Close() })
	t.AddRegion(region, reader)
	return nil
}

// awaitStart returns the start on this machine's monotonic clock. The wall
// clock only lines the slices up: no check compares times across them.
func (d *Drive) awaitStart(ctx context.Context) (time.Time, error) {
	if d.StartFile == "" {
		return time.Now(), nil
	}
	for {
		if text, _ := os.ReadFile(d.StartFile); len(text) > 0 {
			start, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
			if err != nil {
				return start, fmt.Errorf("--start-file: write a time like that of `date -Iseconds -d '+10 seconds'`: %w", err)
			}
			now := time.Now()
			return now.Add(start.Sub(now)), nil
		}
		select {
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (d *Drive) showProgress(ctx context.Context, log *slog.Logger, t *traffic.Traffic, start time.Time) {
	var last time.Duration
	for ticks := time.Tick(30 * time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := time.Duration(float64(time.Since(start)) * d.Speed).Truncate(tally.Resolution)
		var n tally.Numbers
		t.Peek(func(r *tally.Result) { n = r.Numbers(last, now) })
		log.Info("progress", "at", now, "mean_staleness_s", n.MeanStaleness, "worst_staleness_s", n.WorstStaleness, "late_share", n.LateShare)
		last = now
	}
}

func (d *Drive) write(start time.Time, result *tally.Result) error {
	setting, err := json.Marshal(d.Setting)
	if err != nil {
		return err
	}
	text, err := json.Marshal(outcome{Index: d.Slice.Index, Count: d.Slice.Count, Start: start, Setting: setting, Result: result})
	if err != nil {
		return err
	}
	if err := os.WriteFile(d.Out, text, 0o644); err != nil {
		return err
	}
	return failure(result)
}

// failure returns an error if a promise was broken.
func failure(result *tally.Result) error {
	if len(result.Violations) > 0 {
		return fmt.Errorf("%d violations, the first of them %v", result.ViolationCount(), result.Violations[0])
	}
	return nil
}
