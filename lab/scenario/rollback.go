package scenario

import (
	"errors"
	"math/rand/v2"
	"time"
)

// History is how far back Freshet can roll by default, in model time.
const History = 30 * time.Minute

// Rollback is a spell of bad training, which `freshet rollback` then undoes.
type Rollback struct {
	// At is counted from the end of the warm-up. The spell begins at the first restore point from then on.
	At, For Span
	// Steps is how many times their usual size the spell's steps are.
	Steps float64
	// Drawn says that chaos drew it. Its other faults may then have the rollback refused.
	Drawn bool `yaml:"-"`
}

// RestorePeriod returns the real time between Freshet's restore points, as docs/rollback.md gives it.
func (s Setting) RestorePeriod() time.Duration {
	period := time.Minute
	for s.History != nil && period > time.Second && (30*period > s.History.Real(s) || time.Minute%period != 0) {
		period -= time.Second
	}
	return period
}

// AllRollbacks returns the scenario's rollbacks, in order, or else those that chaos draws.
func (s *Scenario) AllRollbacks() ([]Rollback, error) {
	possible := s.System == Freshet && s.JudgeOneIn == 1 && s.History != nil && s.History.Length > 0
	if len(s.Rollbacks) > 0 && !possible {
		return nil, errors.New("rollbacks: they need a Freshet that keeps a history, and every row judged")
	}
	if len(s.Rollbacks) > 0 || s.Chaos.Length == 0 || !possible {
		return s.Rollbacks, nil
	}
	// They grow rarer, since after a few faults some origin node's clock has run hours ahead, and they are refused.
	var drawn []Rollback
	c := chaos{random: rand.New(rand.NewPCG(s.Seed, 1))}
	for at := c.upTo(10 * time.Second); at+longestFault < s.Measure.Real(s.Setting)*3/5; at = 2*at + 30*time.Second {
		drawn = append(drawn, Rollback{At: Span{at, true}, For: Span{time.Second + c.upTo(longestFault), true}, Steps: 10, Drawn: true})
	}
	return drawn, nil
}
