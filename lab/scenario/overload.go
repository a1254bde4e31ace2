package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The loads that a search can vary.
const (
	Writes  = "writes"
	Lookups = "lookups"
)

// Search has the warm-up find the highest rate of one load that the cluster sustains.
// The run then goes on at a usual rate, which a [Burst] multiplies.
type Search struct {
	// Load is Writes or Lookups.
	Load string
	// For is how much of the warm-up the search takes, and Trial for how long each rate is judged.
	For, Trial Span
	// The usual rate is either UsualShare of the highest, or whatever keeps the confined nodes' cores UsualBusy.
	UsualShare float64 `yaml:"usual_share"`
	UsualBusy  float64 `yaml:"usual_busy"`
}

// Confinement gives some nodes a few cores to share, on which nothing else of the run runs.
type Confinement struct {
	Nodes Patterns
	Cores int
}

// Holds reports whether a node is confined. The confinement may be nil.
func (c *Confinement) Holds(node Node) bool { return c != nil && c.Nodes.MatchNode(node) }

// NeedWindow is the real time before a [SlowCPU] over which the lab measures what the node needs.
const NeedWindow = 10 * time.Second

// checkOverload refuses a search, a confinement or a fault of theirs that could not be played.
func (s *Scenario) checkOverload() error {
	if c := s.Confine; c != nil && (c.Cores < 1 || s.System != Freshet || !slices.ContainsFunc(s.Nodes(), c.Holds)) {
		return errors.New("confine: name some of Freshet's nodes, and give them at least one of cores")
	}
	if len(slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return f.Do != SlowCPU })) > 1 {
		return errors.New("a scenario may have only one slow-cpu, since its figures are those of one node")
	}
	search := s.Search
	if search == nil {
		if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Burst }) {
			return errors.New("a burst multiplies the rate that a search has set: give the scenario a search")
		}
		return nil
	}
	switch {
	case search.Load != Writes && search.Load != Lookups:
		return fmt.Errorf("search: %w", oneOf("load", search.Load, Writes, Lookups))
	case search.Load == Writes && s.PublishEvery.Length == 0:
		return errors.New("search: the rate of writes can be varied only with publish_every")
	case search.Load == Lookups && s.LookupDeadline == 0:
		return errors.New("search: give a lookup_deadline, which says what lookups are in time")
	case search.Trial.Real(s.Setting) < time.Second || search.For.Model(s.Setting) <= search.Trial.Model(s.Setting):
		return errors.New("search: a trial takes a real second or more, and for must leave time for several")
	case search.For.Model(s.Setting) >= s.WarmUp.Model(s.Setting):
		return fmt.Errorf("search: it takes %v of the warm-up, so make that longer", search.For)
	case (search.UsualShare > 0) == (search.UsualBusy > 0) || search.UsualShare >= 1 || search.UsualBusy >= 1:
		return errors.New("search: give either usual_share or usual_busy, between 0 and 1")
	case search.UsualBusy > 0 && s.Confine == nil:
		return errors.New("search: usual_busy is a share of the confined nodes' cores, so confine some")
	}
	return nil
}
