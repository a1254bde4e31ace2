package stage

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
)

// drainLead is the real time that the trainer gets to have its rows acknowledged before a restore point.
const drainLead = 500 * time.Millisecond

// rollbacks is what came of a run's rollbacks. Only playRollbacks writes it.
type rollbacks struct {
	planned       []scenario.Rollback
	done, refused int
	// These are the most that any one took, in rows and in model time.
	rows                       int
	restoredAfter, undoneAfter time.Duration
	// endedAt is when the latest command ended, in Unix nanoseconds. While one runs it is far in the future.
	endedAt atomic.Int64
}

// mayHaveUndone may be called at any time.
func (r *rollbacks) mayHaveUndone(publishedAt time.Time) bool {
	return publishedAt.UnixNano() < r.endedAt.Load()
}

// fitHistory scales Freshet's history with the run's speed.
func (s *stage) fitHistory(context.Context) (err error) {
	if s.History == nil {
		s.History = &scenario.Span{Length: scenario.History}
	}
	s.rollbacks.planned, err = s.AllRollbacks()
	return err
}

// awaitRestorePoint has the clock start at one, so that a scenario can time its faults by its rollbacks.
// It first says that the model is loaded, or a rollback would ask before it deletes rows.
func (s *stage) awaitRestorePoint(ctx context.Context) error {
	if len(s.rollbacks.planned) > 0 {
		if err := s.cluster.Operate(ctx, "release", "complete", "base"); err != nil {
			return err
		}
	}
	if len(s.Rollbacks) > 0 {
		sleep(ctx, time.Until(s.restorePointAfter(time.Now())))
	}
	return nil
}

func (s *stage) restorePointAfter(moment time.Time) time.Time {
	return moment.Truncate(s.RestorePeriod()).Add(s.RestorePeriod())
}

func (s *stage) playRollbacks(ctx context.Context) error {
	for _, planned := range s.rollbacks.planned {
		if err := s.playRollback(ctx, planned); err != nil {
			return err
		}
	}
	return nil
}

// playRollback does what docs/rollback.md tells an operator to do.
func (s *stage) playRollback(ctx context.Context, planned scenario.Rollback) error {
	due := s.start.Add(s.WarmUp.Real(s.Setting) + planned.At.Real(s.Setting))
	sleep(ctx, time.Until(s.restorePointAfter(due.Add(-drainLead)))-drainLead)
	if s.now() > s.Length() {
		return nil
	}
	if err := s.stopTrainer(ctx); err != nil {
		return err
	}
	point := s.restorePointAfter(time.Now())
	sleep(ctx, time.Until(point))
	s.say("%9s  every step is %g times its usual size, for %s", report.Clock(s.now().Seconds()), planned.Steps, planned.For)
	s.traffic.TrainBadly(planned.Steps)
	sleep(ctx, planned.For.Real(s.Setting))
	if err := s.stopTrainer(ctx); err != nil {
		return err
	}

	expected := s.traffic.ExpectRollback()
	began := s.now()
	s.say("%9s  the operator rolls %d rows back", report.Clock(began.Seconds()), expected.Rows())
	s.rollbacks.endedAt.Store(math.MaxInt64)
	refusal := s.cluster.Operate(ctx, "rollback", "--release", baseRelease, "--to", point.Format(time.RFC3339))
	s.rollbacks.endedAt.Store(time.Now().UnixNano())
	switch {
	case refusal == nil:
		s.rollbacks.done++
		s.rollbacks.rows = max(s.rollbacks.rows, expected.Rows())
		s.rollbacks.restoredAfter = max(s.rollbacks.restoredAfter, s.now()-began)
	case planned.Drawn:
		s.say("the trainer publishes its checkpoint instead: %v", refusal)
		s.rollbacks.refused++
	default:
		return refusal
	}
	// The trainer goes on in a later second than any restored row has.
	resumeAt := time.Now().Truncate(time.Second).Add(time.Second)
	undone := make(chan time.Duration, 1)
	if planned.Drawn {
		undone <- began // the faults decide that time, and wrong clocks spoil its measure
	} else {
		go func() {
			at, _ := s.traffic.AwaitUndone(ctx, expected, point, resumeAt) // it fails only with the run
			undone <- at
		}()
	}
	raised, err := s.traffic.SettleRollback(ctx, s.freshetOrigin, expected, refusal == nil)
	if err != nil {
		return err
	}
	if raised > 0 {
		s.say("%9s  a resume fell within the rollback, and has raised %d of its rows", report.Clock(s.now().Seconds()), raised)
	}
	sleep(ctx, time.Until(resumeAt))
	if err := s.resumeWriters(ctx); err != nil {
		return err
	}
	s.rollbacks.undoneAfter = max(s.rollbacks.undoneAfter, <-undone-began)
	return nil
}

// stopTrainer waits for as long as faults may keep the origin from acknowledging the last rows.
func (s *stage) stopTrainer(ctx context.Context) error {
	for {
		err := s.traffic.StopTrainer(ctx)
		if err == nil || ctx.Err() != nil || s.now() > s.Length() {
			return err
		}
	}
}

func (s *stage) resumeWriters(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := s.cluster.Operate(limited, "rollback", "--release", baseRelease, "--resume-writers", "--force")
		if err == nil {
			return s.traffic.RestartTrainer(ctx)
		}
		if !sleep(limited, time.Second) {
			return err
		}
	}
}

func (r *review) reviewRollbacks() {
	if len(r.rollbacks.planned) == 0 {
		return
	}
	r.set("rollbacks_done", float64(r.rollbacks.done))
	r.set("rollbacks_refused", float64(r.rollbacks.refused))
	if r.rollbacks.undoneAfter > 0 {
		r.set("rows_rolled_back", float64(r.rollbacks.rows))
		r.set("restored_after_s", r.rollbacks.restoredAfter.Seconds())
		r.set("undone_after_s", r.rollbacks.undoneAfter.Seconds())
	}
}
