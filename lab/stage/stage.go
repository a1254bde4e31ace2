// Package stage performs a scenario. It builds the network, starts the system
// under test, loads it, plays the traffic and the faults, and writes the report.
// It writes the same report from the records of a run on separate machines.
package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/memory"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/traffic"
	"github.com/larkfeed/freshet/lab/workload"
)

// Options are what a run needs besides its scenario.
type Options struct {
	Freshet     string // the program to test; built from source if empty
	NoTLS       bool
	RedisServer string
	Out         string    // a folder for the report and the servers' logs
	Progress    io.Writer // for people
}

// ConvergeWithin returns the model time that hosts get, once writes stop, to hold the last
// values. The reference budget carries a whole raw model in three quarters of an hour.
func ConvergeWithin(s scenario.Setting) time.Duration { return max(time.Hour, s.Bound.Model(s)) }

// TrafficOptions returns the traffic of a setting. The caller says how to connect.
func TrafficOptions(s scenario.Setting, laws *workload.Workload) traffic.Options {
	options := traffic.Options{
		Workload: laws, Size: int64(s.Size), Seed: s.Seed, Speed: s.Speed, Precision: s.Precision,
		ReadRate: cmp.Or(s.RealReadRate/s.Speed, s.ReadRate), JudgeOneIn: s.JudgeOneIn,
		Trainers: s.Trainers, PublishEvery: s.PublishEvery.Model(s), LookupDeadline: s.LookupDeadline, WriteRate: s.RealWriteRate,
	}
	_, options.Partitions = s.Shape()
	if s.System == scenario.Freshet && !s.NoBound {
		options.Bound = s.Bound.Model(s)
	}
	return options
}

// bytesPerCore is about how large a model one core keeps up with at speed 1, cluster and lab together, if every row is judged.
const bytesPerCore = 320e6

// crashed is broken by a server that ends unasked.
const crashed tally.Promise = "crash"

// stage is one run.
type stage struct {
	*scenario.Scenario
	options  Options
	timeline []scenario.Fault
	laws     *workload.Workload
	scratch  string
	abort    context.CancelCauseFunc
	cleanups []func() error

	// These are set before the clock starts, and not after.
	network network.Network
	shaped  bool                        // false on loopback
	clients map[string]*network.Machine // by site
	cluster *cluster.Cluster            // nil for a peer
	servers map[scenario.Role][]*process.Process
	origin  traffic.Reader
	// freshetOrigin is origin, unless the system is Redis.
	freshetOrigin traffic.Origin
	traffic       *traffic.Traffic
	second        *secondTraffic // nil in most scenarios
	meter         *meter
	calls         PublishLog
	reserved      process.Cores // for the confined nodes
	start         time.Time
	running       atomic.Bool // start is set

	snapshots     []snapshot                   // written only by monitor, and read once it has returned
	readings      map[string][][]machine.Usage // of each process on separate machines, by role
	sends         sends
	rawFeeds      rawFeeds
	imports       map[*cluster.Node][]importCount // likewise, by watchImports
	tombstones    report.Figures
	rollbacks     rollbacks
	loadedAt      time.Duration // when every region had the import, or zero; written only by playImport
	longestSwitch time.Duration // in real time; likewise
	switched      bool          // all of the switches were made; likewise
	releasesRead  int           // likewise
	ranked        ranked
	searched      searched
	slowed        slowed   // written only by the run's one slow-cpu fault
	coresBusy     float64  // the share of their time, or zero if that is unknown
	harmedFolders sync.Map // has the name of each node whose folder a fault has destroyed or filled
	resumes       int      // how often the operator has resumed the origin; written only by monitor

	mutex      sync.Mutex
	notes      []string
	violations []tally.Violation // those that the traffic cannot see
	absences   []absence
	events     []*event
}

// Run performs a scenario. It fails only if the run could not be made: a broken
// promise is in the report.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ *report.Report, err error) {
	st := &stage{Scenario: s, options: options, clients: map[string]*network.Machine{}, servers: map[scenario.Role][]*process.Process{}}
	st.searched.done = make(chan struct{})
	ctx, st.abort = context.WithCancelCause(ctx)
	defer func() {
		st.abort(nil)
		for _, cleanup := range slices.Backward(st.cleanups) {
			err = errors.Join(err, cleanup())
		}
	}()
	for _, step := range []func(context.Context) error{st.fitHistory, st.prepare, st.writeImport, st.load, st.loadNeighbour, st.warmMemory, st.throttle, st.awaitRestorePoint, st.perform} {
		if err := step(ctx); ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err != nil {
			return nil, err
		}
	}
	outcome := st.report(st.traffic.Result())
	return outcome, save(outcome, options.Out)
}

func (s *stage) prepare(ctx context.Context) (err error) {
	if err := s.makeFolders(); err != nil {
		return err
	}
	s.timeline, err = s.Timeline()
	if err != nil {
		return err
	}
	if cores := float64(runtime.NumCPU()); s.JudgeOneIn == 1 && float64(s.Size)*s.Speed > cores*bytesPerCore {
		s.say("warning: %g cores may not keep up, and the run would then fail: try --size %.0fMB, or a lower --speed", cores, cores*bytesPerCore/s.Speed/1e6)
	}
	if err := s.loadWorkload(); err != nil {
		return err
	}
	if err := s.reserveCores(); err != nil {
		return err
	}
	if err := s.buildNetwork(); err != nil {
		return err
	}
	options := TrafficOptions(s.Setting, s.laws)
	if slices.ContainsFunc(s.timeline, func(f scenario.Fault) bool { return f.Do == scenario.SlowCPU }) {
		options.CountByGroup.Groups, options.CountByGroup.Partitions = s.Shape()
	}
	if s.System == scenario.Redis {
		return s.startRedis(ctx, options)
	}
	return s.startFreshet(ctx, options)
}

// loadWorkload reads the workload, and notes where the run departs from what its file or the flags say.
func (s *stage) loadWorkload() (err error) {
	s.laws, err = s.LoadWorkload()
	if err != nil {
		return err
	}
	if s.Format != "" {
		served := scenario.Size(s.laws.ServedBytes(int64(s.Size)))
		s.note("the model's rows were served as %s, in %s. The links kept the budget of the workload's own %s", s.Format, served, s.Size)
	}
	if s.JudgeOneIn > 1 {
		s.note("only a fixed sample of 1 row in %d was judged during the run, and staleness and errors are those of the sample. "+
			"All rows were compared before and after it, and count in rows_failed", s.JudgeOneIn)
	}
	for _, table := range s.laws.Tables {
		if s.Precision.For(table.Format) != s.Precision {
			s.note("table %s stayed exact: %s takes no step", table.Name, table.Format)
		}
	}
	return nil
}

func (s *stage) logs() string { return filepath.Join(s.options.Out, "logs") }

func (s *stage) makeFolders() error {
	if err := os.MkdirAll(s.logs(), 0o755); err != nil {
		return err
	}
	scratch, remove, err := folder.Scratch()
	if err == nil {
		s.scratch, s.cleanups = scratch, append(s.cleanups, remove)
	}
	return err
}

// load fills every host while the links are still wide open.
func (s *stage) load(ctx context.Context) error {
	began := time.Now()
	s.say("loading %s of %s", s.Size, s.Workload)
	if err := s.traffic.Load(ctx); err != nil {
		return fmt.Errorf("load the model: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout+20*time.Since(began))
	defer cancel()
	if err := s.traffic.AwaitHosts(ctx); err != nil {
		return fmt.Errorf("the hosts did not all get the model (see %s): %w", s.logs(), err)
	}
	s.say("every host holds the model, after %v", time.Since(began).Round(time.Second))
	return s.saveDisks(ctx)
}

func (s *stage) warmMemory(context.Context) error {
	if s.WarmMemory <= 0 {
		return nil
	}
	began := time.Now()
	err := memory.Warm(int64(s.WarmMemory * float64(s.Size)))
	s.say("warmed the machine's memory, in %v", time.Since(began).Round(time.Second))
	return err
}

// perform starts the clock. The links are watched until the last check is over.
func (s *stage) perform(ctx context.Context) error {
	s.start = time.Now()
	s.running.Store(true)
	s.meter = newMeter(s.Setting, s.start)
	s.say("running for %v of model time, which takes %v", s.Length(), s.Real(s.Length()).Round(time.Second))

	watching, stopWatching := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() { s.monitor(watching) })
	watchers.Go(func() { s.watchImports(watching) })
	if s.shaped {
		watchers.Go(func() {
			if err := s.network.Watch(watching, s.start, sampleEvery, s.meter.record); err != nil {
				s.abort(err)
			}
		})
	}

	idleBefore, _ := process.Idle()
	players, playing := errgroup.WithContext(ctx)
	players.Go(func() error { return s.traffic.Run(playing, s.start, s.Length()) })
	players.Go(func() error { return s.playSearch(playing) })
	players.Go(func() error { return s.playFaults(playing) })
	players.Go(func() error { return s.playImport(playing) })
	players.Go(func() error { return s.playExpiry(playing) })
	players.Go(func() error { return s.playRollbacks(playing) })
	players.Go(func() error { return s.playNeighbour(playing) })
	if err := players.Wait(); err != nil {
		return err
	}
	s.noteCrowding(idleBefore)
	return s.finish(ctx)
}

func (s *stage) finish(ctx context.Context) (err error) {
	s.say("writes have stopped; making the last checks")
	if s.System == scenario.Redis || s.NoBound && s.Policy == "top-k" {
		s.note("convergence was not checked: this peer does not promise it in any useful time")
		return s.traffic.Finish(ctx, s.origin, 0)
	}
	if err := s.traffic.Finish(ctx, s.origin, ConvergeWithin(s.Setting)); err != nil {
		return err
	}
	if err := s.finishSecondTraffic(ctx); err != nil {
		return err
	}
	s.tombstones, err = s.watchTombstones(ctx)
	return err
}

// died records a server's unasked end. Before the clock starts, that ends the run.
func (s *stage) died(name string, cause error) {
	problem := fmt.Errorf("%s ended by itself (%w): see %s", name, cause, filepath.Join(s.logs(), name+".log"))
	if !s.running.Load() {
		s.abort(problem)
		return
	}
	s.violate(crashed, "%v", problem)
}

func (s *stage) violate(promise tally.Promise, format string, arguments ...any) {
	violation := tally.Violation{Promise: promise, At: s.now(), Text: fmt.Sprintf(format, arguments...)}
	s.say("VIOLATION: %s", violation)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.violations = append(s.violations, violation)
}

// now returns the model time.
func (s *stage) now() time.Duration { return s.Model(time.Since(s.start)) }

func (s *stage) say(format string, arguments ...any) {
	fmt.Fprintf(s.options.Progress, format+"\n", arguments...)
}

// note puts a caveat in the report.
func (s *stage) note(format string, arguments ...any) {
	s.say("note: "+format, arguments...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notes = append(s.notes, fmt.Sprintf(format, arguments...))
}

func save(r *report.Report, out string) (err error) {
	for name, write := range map[string]func(io.Writer) error{"report.html": r.WritePage, "report.json": r.WriteJSON} {
		file, problem := os.Create(filepath.Join(out, name))
		if problem != nil {
			return problem
		}
		err = errors.Join(err, write(file), file.Close())
	}
	return err
}

// sleep reports false if the context ended first.
func sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
