package origin

// Every new catalog goes to every host. So the beginnings and ends of loads wait in one queue, and all that wait together make at most one.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

const (
	// stepsTimeout bounds a turn. Its callers are then told to try again.
	stepsTimeout = 10 * time.Second
	// mostTablesInTurn bounds the size of a turn's entry.
	mostTablesInTurn = 50_000
)

// loadStep is the beginning or the end of a load. Its tables have the names that catalogs record.
type loadStep struct {
	load     catalog.Load
	finished bool
	// writer is set for a trainer.
	writer      string
	tables      []string
	withoutRows map[string]bool
	details     map[string]*freshetv1.LoadedTable
	// empty has those tables of a beginning that may await their first load, and have no rows.
	empty map[string]bool
	// abandoned is from findAbandoned.
	abandoned []row.Table

	// done is closed once revision and err are set.
	done     chan struct{}
	revision uint64
	err      error
}

type stepQueue struct {
	mu      sync.Mutex
	waiting []*loadStep
	// isServed says that a goroutine is taking turns.
	isServed bool
}

// recordStep returns the revision of a catalog that has the step, once every group has logged that.
func (s *releaseService) recordStep(ctx context.Context, step *loadStep) (revision uint64, _ error) {
	step.done = make(chan struct{})
	s.steps.mu.Lock()
	s.steps.waiting = append(s.steps.waiting, step)
	if !s.steps.isServed {
		s.steps.isServed = true
		go s.serveSteps()
	}
	s.steps.mu.Unlock()
	select {
	case <-step.done:
		return step.revision, step.err
	case <-ctx.Done():
		s.steps.mu.Lock()
		defer s.steps.mu.Unlock()
		s.steps.waiting = slices.DeleteFunc(s.steps.waiting, func(other *loadStep) bool { return other == step })
		return 0, asStatus(ctx.Err())
	}
}

// nextTurn takes steps from the queue. If there are none, its caller must stop serving it.
func (q *stepQueue) nextTurn() (turn []*loadStep) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for tables := 0; len(q.waiting) > 0 && tables < mostTablesInTurn; q.waiting = q.waiting[1:] {
		turn, tables = append(turn, q.waiting[0]), tables+len(q.waiting[0].tables)
	}
	q.isServed = len(turn) > 0
	return turn
}

func (s *releaseService) serveSteps() {
	for turn := s.steps.nextTurn(); len(turn) > 0; turn = s.steps.nextTurn() {
		ctx, cancel := context.WithTimeout(context.Background(), stepsTimeout)
		revision, err := s.takeTurn(ctx, turn)
		if err != nil && ctx.Err() != nil {
			err = grpcstatus.Error(codes.Unavailable, "a load is recorded only while every group has a leader that takes publishes: see `freshet status`")
		}
		cancel()
		for _, step := range turn {
			if step.err == nil {
				step.revision, step.err = revision, err
			}
			close(step.done)
		}
	}
}

// takeTurn records some steps. It sets the error of any that it refuses.
func (s *releaseService) takeTurn(ctx context.Context, steps []*loadStep) (revision uint64, _ error) {
	o := s.origin
	l, err := o.confirmedLedger(ctx, 0)
	if err == nil {
		err = o.checkNotBehind(0)
	}
	if err != nil {
		return 0, err
	}
	known := l.Catalog()
	if known == nil {
		return 0, errNoCatalog
	}
	// A beginning takes a point too. Its versions date the opening in each group's log.
	point, err := s.takeVersions(ctx, slices.ContainsFunc(steps, func(step *loadStep) bool { return step.finished }))
	if err != nil {
		return 0, err
	}
	overrides, err := o.sumOverrides(ctx)
	if err != nil {
		return 0, err
	}
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *loadStep) bool {
		step.load.Overrides = overrides
		step.abandoned = step.findAbandoned(known, l)
		step.err = cmp.Or(step.check(known), step.checkNotStopped(known, l))
		return step.err != nil
	})
	if err := s.fenceOvertakenImports(ctx, known, steps); err != nil {
		return 0, err
	}
	if err := s.findEmptyTables(ctx, known, steps); err != nil {
		return 0, err
	}
	if trainers := trainerSteps(known, steps); len(trainers) > 0 {
		if _, err := o.proposeAndWait(ctx, 0, ledger.TrainersEntry(trainers)); err != nil {
			return 0, asStatus(err)
		}
	}
	recorded, err := s.record(ctx, func(known *catalog.Catalog, edit catalog.Edit) error {
		for _, step := range steps {
			if err := step.apply(known, edit, l, point); err != nil {
				return err
			}
			if !step.finished {
				step.nameRuns(edit, point)
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return recorded.Revision, nil
}

// apply adds the step to an edit. A trainer may leave rows out of only some of its tables, and is then on record as two loads.
func (step *loadStep) apply(known *catalog.Catalog, edit catalog.Edit, groupZero *ledger.Ledger, point catalog.Point) error {
	edit.Abandon(step.abandoned)
	isPartial := func(name string) bool { // the last rank's end speaks for all of them
		speaksForAll := step.finished && step.load.Kind == catalog.Trainer && step.details[name].GetParts() > 0
		return step.leavesRowsOut(known, name) || speaksForAll && groupZero.SomePartLeavesRowsOut(known.Tables[name])
	}
	for _, leavesRowsOut := range []bool{false, true} {
		load := step.load
		load.LeavesRowsOut = leavesRowsOut
		tables := slices.DeleteFunc(slices.Clone(step.tables), func(name string) bool { return isPartial(name) != leavesRowsOut })
		if step.finished {
			edit.FinishLoad(load, step.endings(known, groupZero, tables, leavesRowsOut), point)
		} else if err := edit.BeginLoad(load, tables, step.startsEmpty); err != nil {
			return err
		}
	}
	return nil
}

// findAbandoned lists the tables in which a beginning that leaves rows out takes the place of a trainer that had yet to publish them all.
func (step *loadStep) findAbandoned(known *catalog.Catalog, groupZero *ledger.Ledger) (tables []row.Table) {
	for _, name := range step.tables {
		table, given := known.Tables[name], step.details[name]
		if !step.finished && step.leavesRowsOut(known, name) && known.AwaitsTrainersRows(table) &&
			groupZero.WouldReplaceTrainer(table, int(given.GetPart()), int(given.GetParts()), xxh3.HashString(step.writer)) {
			tables = append(tables, table)
		}
	}
	return tables
}

// check refuses a beginning that cannot make a table whole, and the end of an import whose rows an override may have lost.
func (step *loadStep) check(known *catalog.Catalog) error {
	if step.finished {
		if step.load.Kind == catalog.Import && known.IsOverridden(step.load) {
			return refusal("the origin was overridden during the load, and may have lost some of its rows: run it again")
		}
		return nil
	}
	if err := known.CheckFillable(step.tables); err != nil {
		return refusal("nothing was changed: %v", err)
	}
	if err := known.CheckRoomFor(step.claim(known)); err != nil {
		return refusal("nothing was changed: %v", err)
	}
	for _, name := range step.tables {
		if step.details[name].GetNamesNoRelease() && known.HasReleases() && !known.IsLive(catalog.ReleaseOf(name)) {
			return refusal("%v", errNoReleaseGiven(known, name))
		}
		if table := known.Tables[name]; step.leavesRowsOut(known, name) && known.TableState(table) == catalog.FirstLoad {
			reason := "it has no receipt"
			if loads := known.LoadsOf(table); len(loads) > 0 {
				reason = loads[0].Reason(catalog.ReleaseOf(name))
			}
			return refusal("a trainer with initial=False would not publish the rows that table %s lacks. Attach with initial=True. Hosts refuse the table, since %s", name, reason)
		}
	}
	return nil
}

// checkNotStopped refuses a beginning whose rows a rollback would refuse. The load would change no row, and leave its tables open.
func (step *loadStep) checkNotStopped(known *catalog.Catalog, groupZero *ledger.Ledger) error {
	for _, name := range step.tables {
		if err := groupZero.CheckWritersMayBegin(known.Tables[name]); err != nil && !step.finished {
			return asStatus(err)
		}
	}
	return nil
}

// leavesRowsOut reports whether the step is a trainer's that does not publish the rows which a table lacks, and so makes up for no other load.
// A trainer names its towers too as being without rows, so that hosts answer from them at once, but it always publishes those.
func (step *loadStep) leavesRowsOut(known *catalog.Catalog, name string) bool {
	return step.load.Kind == catalog.Trainer && step.withoutRows[name] && !known.Tables[name].Dense()
}

// startsEmpty reports whether the step begins a table's first load.
func (step *loadStep) startsEmpty(name string) bool {
	return step.empty[name] && !step.withoutRows[name]
}

// claim returns a beginning step's load, with its tables. No import may go on over a trainer's rows, however few it publishes at first.
func (step *loadStep) claim(known *catalog.Catalog) catalog.Load {
	load := step.load
	load.Replaces = load.Replaces || load.Kind == catalog.Trainer
	for _, name := range step.tables {
		load.Tables = append(load.Tables, known.Tables[name])
	}
	slices.Sort(load.Tables)
	return load
}

// fenceOvertakenImports stops the imports that may not go on beside a load that begins, those of the same turn too.
func (s *releaseService) fenceOvertakenImports(ctx context.Context, known *catalog.Catalog, steps []*loadStep) error {
	var begun []catalog.Load
	for _, step := range steps {
		if !step.finished {
			begun = append(begun, step.claim(known))
		}
	}
	for _, load := range slices.Concat(known.Receipts.Loads, begun) {
		if load.Epoch != 0 && slices.ContainsFunc(begun, func(next catalog.Load) bool { return next.Stops(load) }) {
			if err := s.origin.leaders.FenceEpoch(ctx, load.Writer, load.Epoch, s.origin.shape.Groups); err != nil {
				return asStatus(err)
			}
		}
	}
	return nil
}

// findEmptyTables sets the empty tables of each step. It asks the other nodes only if some table may await its first load.
func (s *releaseService) findEmptyTables(ctx context.Context, known *catalog.Catalog, steps []*loadStep) (err error) {
	var held map[row.Table]bool
	for _, step := range steps {
		step.empty = map[string]bool{}
		for _, name := range step.tables {
			if step.finished || !known.MayAwaitFirstLoad(known.Tables[name]) {
				continue
			}
			if held == nil {
				if held, err = s.origin.tablesHeld(ctx, s.others); err != nil {
					return err
				}
			}
			step.empty[name] = !held[known.Tables[name]]
		}
	}
	return nil
}

// trainerSteps returns what group 0 must log of some steps, before the catalog changes.
func trainerSteps(known *catalog.Catalog, steps []*loadStep) (all []ledger.TrainerStep) {
	begun := map[row.Table]bool{}
	for _, step := range steps {
		for _, name := range step.tables {
			table, recorded := known.Table(name)
			if step.load.Kind != catalog.Trainer || !recorded {
				continue
			}
			given := step.details[name]
			next := ledger.TrainerStep{Table: table, Part: int(given.GetPart()), Parts: int(given.GetParts()), Plan: given.GetPlan(), Finished: step.finished}
			next.LeavesRowsOut = step.leavesRowsOut(known, name)
			if next.Parts == 0 {
				next.Writer = xxh3.HashString(step.writer)
			}
			switch {
			case step.finished, begun[table], known.IsRunning(step.load, table):
			case known.TableState(table) == catalog.Whole && !step.startsEmpty(name):
				next.Forget = ledger.ForgetUnfinished
			default:
				next.Forget = ledger.ForgetAll
			}
			begun[table] = begun[table] || !step.finished
			all = append(all, next)
		}
	}
	return all
}

// endings says what a finished step has made of some of its tables. It leaves out those that still wait for other trainers.
func (step *loadStep) endings(known *catalog.Catalog, groupZero *ledger.Ledger, tables []string, leavesRowsOut bool) map[string]catalog.Ending {
	endings := map[string]catalog.Ending{}
	for _, name := range tables {
		given, table := step.details[name], known.Tables[name]
		ending := catalog.Ending{Outcome: catalog.Outcome(given.GetOutcome()), Options: given.GetOptions()}
		ending.FillsNothing = step.load.Kind == catalog.Import && step.withoutRows[name]
		if step.load.Kind == catalog.Import && !known.IsRunning(step.load, table) && known.TableState(table) != catalog.Whole {
			continue // it has been struck out, and is no witness to whatever has opened the table since
		}
		if step.load.Kind == catalog.Trainer {
			// One that is not on record has been overtaken, as by an override or a rollback, or this is a repeat of its end.
			if !known.IsRunning(step.load, table) || !groupZero.TrainersHaveFinished(table, int(given.GetParts())) {
				continue
			}
			ending.Outcome = catalog.Added
			if given.GetParts() > 0 && !leavesRowsOut {
				ending.Outcome = catalog.Replaced
			}
		}
		endings[name] = ending
	}
	return endings
}
