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
	"path/filepath"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/stage"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/timeline"
	"github.com/larkfeed/freshet/lab/traffic"
	"github.com/larkfeed/freshet/lab/workload"
)

// parallelDials is how many hosts a slice connects to at a time.
const parallelDials = 16

// suffix ends the name of a slice's result.
const suffix = ".slice"

// outcome is the file that Drive writes and Merge reads.
type outcome struct {
	Index, Count int
	Run          string
	Start        time.Time
	Length       time.Duration
	Result       *tally.Result
	Calls        []stage.Call
	Usage        []machine.Usage
}

// Drive is the command that plays one slice.
type Drive struct {
	machine.Plan
	Slice workload.Slice `default:"0/1" help:"Which slice of the rows to own."`

	roster cluster.Roster
	as     cluster.Roles
	calls  stage.PublishLog
	times  *timeline.Recorder
}

// Run loads the slice, plays it and writes the result. The cluster must be empty of its rows.
func (d *Drive) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, laws, roster, err := d.Load()
	if err != nil {
		return err
	}
	if s.Search != nil || s.Readers > 1 {
		return errors.New("a search and several readers need one machine: use 'freshet-lab run'")
	}
	d.roster = roster
	d.times = timeline.Start(d.Out, fmt.Sprint("slice-", d.Slice.Index), timeline.Trainer, scenario.TrainingSite, publishes(&d.calls))
	defer d.times.Close()
	collectOften(s.Setting, d.Slice)
	if err := machine.WarmMemory(s.Setting); err != nil {
		return err
	}
	d.as, err = d.Certs.Roles()
	if err != nil {
		return err
	}
	log := slog.With("slice", d.Slice.String())
	t, err := d.load(ctx, log, s.Setting, laws)
	if err != nil {
		return err
	}
	start, err := d.AwaitStart(ctx)
	if err != nil {
		return err
	}
	d.times.Note(timeline.Started, start)
	d.times.Note(timeline.Warm, start.Add(s.WarmUp.Real(s.Setting)))
	log.Info("running", "start", start)
	go d.showProgress(ctx, log, t, s.Setting, start)
	playing, stopPlaying := context.WithCancel(ctx)
	usage := make(chan []machine.Usage, 1)
	go func() { usage <- watchUsage(playing, start) }()
	err = t.Run(playing, start, s.Length())
	stopPlaying()
	d.times.Note(timeline.Played, time.Now())
	o := outcome{Index: d.Slice.Index, Count: d.Slice.Count, Run: machine.Describe(s.Setting), Start: start, Length: s.Length(), Usage: <-usage}
	if err != nil {
		o.Length = s.Model(time.Since(start))
	}
	// The last checks may never end on a cluster that has collapsed. So the figures are saved first, as those of a failed run.
	o.Result, o.Calls = t.Result(), d.calls.Since(start)
	o.Result.Violate(tally.Traffic, o.Length, fmt.Sprintf("slice %v did not finish its last checks", d.Slice))
	if err := errors.Join(err, o.write(d.Out)); err != nil {
		return err
	}
	log.Info("saved the figures, and making the last checks")
	origin, err := traffic.DialOrigin(ctx, d.origins(), d.as.Trainer)
	if err != nil {
		return err
	}
	defer origin.Close()
	if err := t.Finish(ctx, origin, stage.ConvergeWithin(s.Setting)); err != nil {
		return err
	}
	d.times.Note(timeline.Done, time.Now())
	o.Result, o.Calls = t.Result(), d.calls.Since(start)
	if err := o.write(d.Out); err != nil {
		return err
	}
	log.Info("done", "violations", o.Result.ViolationCount())
	return o.verdict()
}

// initialize waits for as long as the origin's machines take to come up. Every slice asks, and only the first to do so changes anything.
func (d *Drive) initialize(ctx context.Context, log *slog.Logger) error {
	for {
		err := cluster.Init(ctx, d.origins(), d.as.Operator)
		if err == nil {
			d.times.Note(timeline.Inited, time.Now())
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		log.Warn("trying again", "cause", err)
		time.Sleep(time.Second)
	}
}

// watchUsage reads what the slice and its machine have used each second, until the context ends.
func watchUsage(ctx context.Context, start time.Time) (readings []machine.Usage) {
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		own := process.Usage{CPU: process.OwnCPU()}
		readings = append(readings, machine.Usage{At: time.Since(start), Usage: own, Machine: process.MachineLoad()})
	}
	return readings
}

// collectOften keeps a large slice's garbage to a twentieth of its heap. That heap lives to the
// end and has few pointers, so doubling it would gain nothing, and a collection costs little.
// A crowd's connections and goroutines make it dear again, so that has a third of its heap.
func collectOften(s scenario.Setting, slice workload.Slice) {
	const small = 128 << 20
	sliceBytes, leastPercent := int64(s.Size)/int64(max(slice.Count, 1)), int64(5)
	if s.Trainers > 1 {
		leastPercent = 33
	}
	debug.SetGCPercent(int(max(100*small/max(sliceBytes, small), leastPercent)))
}

func (d *Drive) origins() []string {
	return d.roster.Of(scenario.Origin, scenario.TrainingSite).Addresses()
}

// load returns once the hosts hold the slice. Its connections last as long as ctx.
func (d *Drive) load(ctx context.Context, log *slog.Logger, s scenario.Setting, laws *workload.Workload) (*traffic.Traffic, error) {
	options := stage.TrafficOptions(s, laws)
	options.Slice = d.Slice
	options.Trainers = d.Slice.ShareOf(s.Trainers)
	options.Connect = func(ctx context.Context, writer string) (traffic.Client, error) {
		publisher, err := traffic.DialPublisher(ctx, d.origins(), writer, d.as.Trainer)
		if err == nil {
			context.AfterFunc(ctx, func() { publisher.Close() })
		}
		return d.calls.Watch(publisher), err
	}
	inited := make(chan error, 1)
	go func() { inited <- d.initialize(ctx, log) }()
	t, err := traffic.New(options)
	if err != nil {
		return nil, err
	}
	if err := <-inited; err != nil {
		return nil, err
	}
	for _, region := range s.RegionNames() {
		log.Info("connecting", "region", region)
		if err := d.connect(ctx, t, region); err != nil {
			return nil, fmt.Errorf("region %s: %w", region, err)
		}
	}
	d.times.Note(timeline.Connected, time.Now())
	log.Info("publishing the model")
	if err := t.Load(ctx); err != nil {
		return nil, err
	}
	d.times.Note(timeline.Published, time.Now())
	log.Info("waiting for the hosts to hold the model")
	if err := t.AwaitHosts(ctx); err != nil {
		return nil, err
	}
	d.times.Note(timeline.Loaded, time.Now())
	log.Info("loaded")
	return t, nil
}

func (d *Drive) connect(ctx context.Context, t *traffic.Traffic, region string) error {
	members := d.roster.Serving(region)
	hosts := make([]traffic.FreshetHost, len(members))
	var dials errgroup.Group
	dials.SetLimit(parallelDials)
	for i, member := range members {
		dials.Go(func() (err error) {
			if hosts[i], err = traffic.DialHost(ctx, member.Address, d.as.Reader); err == nil {
				context.AfterFunc(ctx, func() { hosts[i].Close() })
			}
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		return err
	}
	for i, member := range members {
		t.AddHost(region, member.Name, hosts[i])
	}
	reader, err := traffic.DialReader(ctx, d.roster.Of(scenario.Relay, region).Addresses(), d.as.Reader)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { reader.Close() })
	t.AddRegion(region, reader)
	return nil
}

// write replaces the slice's file in one step.
func (o outcome) write(folder string) error {
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	path := filepath.Join(folder, fmt.Sprint(o.Index, suffix))
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// verdict fails if a promise was broken or the slice fell behind.
func (o outcome) verdict() error {
	if len(o.Result.Violations) > 0 {
		return fmt.Errorf("%d violations, the first of them %v", o.Result.ViolationCount(), o.Result.Violations[0])
	}
	return o.Result.CheckSchedule()
}
