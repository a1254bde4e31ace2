package stage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
)

// event is a fault as it happened, in model time.
type event struct {
	fault        scenario.Fault
	what         string
	nodes        []*cluster.Node
	began, ended time.Duration // ended is zero while it lasts
}

// director plays the timeline.
type director struct {
	*stage
	turns sync.Map // a *sync.Mutex for each node and link, held by a fault that must be alone there
	// originDisk is held from a drawn fault's destroying an origin disk until that node has recovered.
	originDisk sync.Mutex
	recoveries sync.WaitGroup
}

// leaveOut drops the faults that cannot be made here, and says so. That will do
// only for those that chaos drew: a scenario without its own faults tests nothing.
func (s *stage) leaveOut(why string, impossible func(scenario.Fault) bool) error {
	var kinds []scenario.Kind
	for _, fault := range s.timeline {
		if impossible(fault) {
			if !fault.Drawn {
				return fmt.Errorf("the scenario cannot %s: %s", fault, why)
			}
			kinds = append(kinds, fault.Do)
		}
	}
	slices.Sort(kinds)
	if len(kinds) > 0 {
		s.note("the faults %v were left out: %s", slices.Compact(kinds), why)
	}
	s.timeline = slices.DeleteFunc(s.timeline, impossible)
	return nil
}

func (s *stage) playFaults(ctx context.Context) error {
	d := &director{stage: s}
	defer d.recoveries.Wait()
	faults, ctx := errgroup.WithContext(ctx)
	for i, fault := range s.timeline {
		faults.Go(func() error {
			if err := d.play(ctx, fault, rand.New(rand.NewPCG(s.Seed, uint64(i)))); err != nil {
				return fmt.Errorf("the lab failed to %s: %w", fault, err)
			}
			return nil
		})
	}
	return faults.Wait()
}

func (d *director) play(ctx context.Context, fault scenario.Fault, random *rand.Rand) error {
	due := d.start.Add(d.WarmUp.Real(d.Setting) + fault.At.Real(d.Setting))
	if !sleep(ctx, time.Until(due)-fault.Lead(d.Setting)) {
		return nil
	}
	if fault.Do == scenario.Burst {
		d.burst(ctx, fault)
		return nil
	}
	if len(fault.Links) > 0 {
		return d.playOnLinks(ctx, fault)
	}
	if fault.Do.Changes() {
		d.change(ctx, fault)
		return nil
	}
	nodes, err := d.choose(ctx, fault.Nodes)
	if err != nil {
		return err
	}
	if len(nodes) == 0 {
		d.violate(changeable, "%s found no such node: the change that adds it had not begun", fault)
		return nil
	}
	a := attack{director: d, Fault: fault, nodes: nodes, random: random}
	if fault.Do == scenario.OldDisk {
		if err := a.copyDisks(); err != nil || !sleep(ctx, time.Until(due)) {
			return err
		}
	}
	if fault.Do == scenario.SlowCPU {
		if err := a.measureNeed(ctx, due); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if fault.Drawn && fault.Do.Destroys() && nodes[0].Role == scenario.Origin {
		if !d.originDisk.TryLock() {
			d.note("%s was left out: the last origin node to lose its disk had not recovered", fault)
			return nil
		}
		defer d.recoveries.Go(func() { d.awaitRecovery(ctx, nodes[0]) })
	}
	return a.run(ctx)
}

// awaitRecovery lets chaos destroy another origin disk, once it is safe.
func (d *director) awaitRecovery(ctx context.Context, node *cluster.Node) {
	const staleStatus = 5 * time.Second // until then, the status may speak of the node as it was
	ctx, cancel := context.WithDeadline(ctx, d.start.Add(d.Real(d.Length())))
	defer cancel()
	if sleep(ctx, staleStatus) && d.cluster.AwaitMember(ctx, node.Name) == nil {
		d.originDisk.Unlock()
	}
}

func (d *director) choose(ctx context.Context, patterns scenario.Patterns) ([]*cluster.Node, error) {
	if slices.Contains(patterns, scenario.Leader) {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		leader, err := d.cluster.Leader(ctx)
		if err != nil {
			return nil, err
		}
		patterns = slices.Concat(patterns, scenario.Patterns{leader.Name})
	}
	if slices.Contains(patterns, scenario.Importer) {
		patterns = slices.Concat(patterns, scenario.Patterns{d.cluster.Importer(ctx, d.RegionNames()[0]).Name})
	}
	return slices.DeleteFunc(d.cluster.Members(), func(node *cluster.Node) bool { return !patterns.MatchNode(node.Node) }), nil
}

// takeTurn waits until no other fault has its turn on a node or link.
// Callers take turns in the order of the setting's lists, so none deadlock.
func (d *director) takeTurn(name string) (release func()) {
	entry, _ := d.turns.LoadOrStore(name, new(sync.Mutex))
	turn := entry.(*sync.Mutex)
	turn.Lock()
	return turn.Unlock
}

func (d *director) playOnLinks(ctx context.Context, fault scenario.Fault) error {
	links := slices.DeleteFunc(d.Links(), func(link network.Link) bool { return !fault.Links.Match(link.String()) })
	if fault.Do == scenario.Budget {
		for _, link := range links {
			defer d.takeTurn(link.String())()
		}
		defer d.begin(fault, nil)()
		if err := d.changeBudget(ctx, links, 1, fault.Scale); err != nil || !sleep(ctx, fault.For.Real(d.Setting)) {
			return err
		}
		return d.changeBudget(ctx, links, fault.Scale, 1)
	}
	defer d.begin(fault, nil)()
	return sustain(ctx, fault.For.Real(d.Setting), links, func(link network.Link) (network.Undo, error) {
		switch fault.Do {
		case scenario.Cut:
			return d.network.Cut(link)
		case scenario.Narrow:
			widen := func() error { return d.network.Shape(link, d.Shaper*d.BudgetOf(link)) }
			return widen, d.network.Shape(link, fault.Scale*d.BudgetOf(link))
		}
		return d.network.Impair(link, network.Impairment{Loss: fault.Chance})
	})
}

// sustain harms all the victims, waits, and undoes the harm.
func sustain[Victim any](ctx context.Context, length time.Duration, victims []Victim, harm func(Victim) (network.Undo, error)) (err error) {
	for _, victim := range victims {
		undo, failure := harm(victim)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, undo()) }()
	}
	sleep(ctx, length)
	return nil
}

// begin records that a fault has begun, and returns what records its end.
func (s *stage) begin(fault scenario.Fault, nodes []*cluster.Node) (end func()) {
	e := &event{fault: fault, what: fault.String(), nodes: nodes, began: s.now()}
	if slices.Contains(fault.Nodes, scenario.Leader) || slices.Contains(fault.Nodes, scenario.Importer) {
		e.what += " (" + nodes[0].Name + ")"
	}
	s.say("%9s  fault: %s, for %s", report.Clock(e.began.Seconds()), e.what, fault.For)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events = append(s.events, e)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		e.ended = s.now()
	}
}

// newFolder gives a node the kind of disk that the faults which may strike it need.
func (s *stage) newFolder(node scenario.Node, path string) (*folder.Folder, error) {
	var fillable, device bool
	for _, fault := range s.timeline {
		if fault.MayStrike(node) {
			fillable = fillable || fault.Do == scenario.FullDisk
			device = device || fault.Do.NeedsDevice()
		}
	}
	switch {
	case fillable && device:
		return nil, errors.New("a disk that full-disk fills cannot also be slow or lose power: give those faults to another node")
	case fillable:
		return folder.NewFillable()
	case device:
		const room = 16 << 30 // for logs. It takes no space until it is written.
		return folder.NewOnDevice(s.scratch, room+10*int64(s.Size))
	case s.Folders == scenario.Memory:
		return folder.NewFillable()
	}
	return folder.New(path)
}

// nodeDied excuses a node that gives up with an error while its disk is full.
// A panic, whose exit code is 2, is never excused.
func (s *stage) nodeDied(node *cluster.Node, cause error) {
	s.mutex.Lock()
	full := slices.ContainsFunc(s.events, func(e *event) bool {
		return e.fault.Do == scenario.FullDisk && slices.Contains(e.nodes, node) && (e.ended == 0 || s.Real(s.now()-e.ended) < time.Second)
	})
	s.mutex.Unlock()
	if exit, exited := errors.AsType[*exec.ExitError](cause); full && exited && exit.ExitCode() == 1 {
		s.say("%s gave up on its full disk, and is started again", node.Name)
		return
	}
	s.died(node.Name, cause)
}
