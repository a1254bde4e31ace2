package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// declare stands for the verdict of the machine's judge.
func (m *machine) declare(state fitness.State) {
	if m.process != nil {
		m.process.node.SetFitness(&fitness.Report{State: state})
	}
}

func (m *machine) sample() fitness.Sample { return m.process.node.Sample(m.process.clock()) }

// leadsOnly waits for every group to have a leader, and a machine to lead so many of them.
func (w *world) leadsOnly(m *machine, groups int) func() string {
	return func() string {
		for _, h := range w.histories {
			if w.leader(h.group) == nil {
				return fmt.Sprintf("group %d has no leader", h.group)
			}
		}
		if led := m.process.node.Terms(); len(led) != groups {
			return fmt.Sprintf("%s leads %v", m.name, led)
		}
		return ""
	}
}

// expectNoElection requires that group 0 keeps its leader and its term for a while.
func (w *world) expectNoElection(span time.Duration) {
	leader := w.leader(0)
	term := leader.process.node.Terms()[0]
	w.run(span)
	if leader.process.node.Terms()[0] != term {
		w.violate("%s did not keep the group", leader.name)
	}
}

func TestASickNodeGivesUpItsGroupsAndGetsOneBackOnTrial(t *testing.T) {
	script(t, 3, 6, func(w *world) {
		first := w.machines[0]
		w.await(5*time.Second, w.leadsOnly(first, 2))
		first.declare(fitness.Sick)
		w.run(time.Second)
		if said := w.machines[1].process.node.FitnessOfOthers(w.machines[1].process.clock())[first.name]; said == nil || said.State != fitness.Sick {
			w.violate("the others were told %+v", said)
		}
		w.await(5*time.Second, w.leadsOnly(first, 0))
		w.expectNoElection(5 * time.Second)

		first.declare(fitness.OnTrial)
		w.await(5*time.Second, w.leadsOnly(first, 1))
		w.expectNoElection(5 * time.Second)
		w.await(0, w.leadsOnly(first, 1))
		first.declare(fitness.Healthy)
	})
}

func TestASickLeaderWhoseEntriesAreLostStepsDown(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first := w.machines[0]
		w.await(5*time.Second, w.leads(first))
		first.losesEntries = true
		w.run(5 * time.Second)
		if w.await(0, w.leads(first)); first.sample().Commit < 2*time.Second {
			w.violate("its sample hides the wait: %+v", first.sample())
		}
		first.declare(fitness.Sick)
		w.await(6*time.Second, w.leadsOnly(first, 0))
		before := w.histories[0].version
		if w.expectNoElection(5 * time.Second); w.histories[0].version == before {
			w.violate("nothing was published")
		}
		first.losesEntries = false
		first.declare(fitness.Healthy)
	})
}

func TestASickNodeLeadsIfNoOtherIsBetter(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(first))
		second.declare(fitness.Sick)
		third.declare(fitness.Sick)
		w.run(time.Second)
		first.declare(fitness.Sick)
		w.expectNoElection(10 * time.Second)

		first.keepDown()
		w.await(5*time.Second, func() string {
			if w.leader(0) == nil {
				return "neither sick node leads"
			}
			return ""
		})
		second.declare(fitness.Healthy)
		third.declare(fitness.Healthy)
		first.bringUp()
	})
}

func TestAFitMemberWinsAnElectionAheadOfASickOne(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		w.calm = true // so that the logs end alike, and either follower can be elected
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		second.declare(fitness.Sick)
		w.run(time.Second)
		first.keepDown()
		w.await(2*time.Second, w.leads(third))
		w.calm = false
		second.declare(fitness.Healthy)
		first.bringUp()
	})
}

func TestASampleShowsASlowDiskAndALostGroupButNoHandover(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first := w.machines[0]
		w.await(5*time.Second, w.leads(first))
		before := first.sample().Depositions
		first.declare(fitness.Sick)
		w.await(5*time.Second, w.leadsOnly(first, 0))
		first.declare(fitness.Healthy)
		w.await(5*time.Second, w.leads(first))
		w.isolate(first, 3*time.Second)
		w.run(3 * time.Second)
		if got := first.sample().Depositions - before; got != 1 {
			w.violate("one handover and one isolation count as %d depositions", got)
		}

		first.leastDiskTime = 500 * time.Millisecond
		w.await(5*time.Second, func() string {
			if first.sample().Disk < 300*time.Millisecond {
				return "the disk does not look slow"
			}
			return ""
		})
		first.leastDiskTime = 0
	})
}

// Verdicts may be wrong in any way, and come at any moment, at no cost to the log or the leases.
func TestRandomVerdictsAmongFaults(t *testing.T) {
	t.Parallel()
	for seed := *from; seed < *from+max(*seeds/3, 1); seed++ {
		w := seededWorld(seed)
		var judge func()
		judge = func() {
			if w.now > 30*time.Second {
				for _, m := range w.machines {
					m.losesEntries = false
					m.declare(fitness.Healthy)
				}
				return
			}
			m := w.anyMachine()
			m.losesEntries = w.chance(0.2)
			m.declare(fitness.State(w.random.IntN(3)))
			w.after(w.upTo(2*time.Second), judge)
		}
		w.after(0, judge)
		if err := w.play(w.chaos); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestASickLeaderHandsOverToANodeThatRecoversAndCausesNoElection(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(first))
		second.declare(fitness.Sick)
		third.declare(fitness.Sick)
		w.run(time.Second)
		first.declare(fitness.Sick)
		w.run(10 * time.Second)
		first.losesEntries = true // so that no handover is quicker than the next tick
		second.declare(fitness.Healthy)
		w.expectNoElection(time.Second)
		first.losesEntries = false
		w.await(5*time.Second, w.leads(second))
		first.declare(fitness.Healthy)
		third.declare(fitness.Healthy)
	})
}
