package route

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// through returns a partition that enters at r0, and the regions that stand in for that, in order.
func through(plan *Plan) (p partition.ID, standIns []string) {
	p = partition.ID(slices.IndexFunc(plan.paths, func(on path) bool { return on[0] == fromOrigin }))
	for _, r := range plan.ranks[p][1:] {
		standIns = append(standIns, plan.topology.Regions[r].Name)
	}
	return p, standIns
}

func TestASlowLinkIsLeftOnlyForOneThatDoesBetter(t *testing.T) {
	const fresh, backlog, full, late = time.Second, 9 * time.Minute, 610 * time.Second, 13 * time.Minute
	for name, c := range map[string]struct {
		egress float64
		// own is the partition's age, which comes from r0. r2 offers it at offered.
		own, offered, fromOrigin, fromR2 time.Duration
		want                             string
	}{
		"all is well":                    {0, fresh, fresh, fresh, fresh, ""},
		"the least loaded link is taken": {0, backlog, fresh, fresh, fresh, "r2"},
		"every link has a backlog":       {0, backlog, fresh, backlog, backlog, ""},
		"but this one is late":           {0, late, fresh, late, backlog, "r2"},
		"and the other only just full":   {0, late, backlog, late, full, "r2"},
		"the region is catching up":      {0, late, fresh, late, late, ""},
		"the way into r0 is slow":        {0, backlog, backlog, fresh, fresh, origin},
		"a shared egress is spared":      {1e9, backlog, backlog, fresh, fresh, ""},
	} {
		plan := NewPlan(mesh(4, c.egress, even))
		p, _ := through(plan)
		view := View{
			Age: c.own, Source: "r0", Stalling: true, Congested: true,
			Offers: []Offer{
				{Site: origin, Load: Load{2, c.fromOrigin}},
				{Site: "r0", Hops: 1, Age: c.offered, Load: Load{3, c.own}},
				{Site: "r2", Hops: 2, Age: c.offered, Load: Load{3, c.fromR2}},
			},
		}
		if choice := plan.Choose("r1", p, view); choice.Alternative != c.want || choice.Site != "r0" {
			t.Errorf("%s: %+v, want the alternative %q", name, choice, c.want)
		}
		if view.Stalling = false; c.own == late && c.fromR2 == backlog && plan.Choose("r1", p, view).Alternative != "" {
			t.Errorf("%s: it left a link that was holding its own for one that is full", name)
		}
		if view.Diverted = "r2"; plan.Choose("r1", p, view).Site != "r2" {
			t.Errorf("%s: a diversion was not followed", name)
		}
		if view.Diverted = "r3"; plan.Choose("r1", p, view).Site != "r0" {
			t.Errorf("%s: a diversion outlived its offer", name)
		}
	}
}

// After a cut, a sound link's frontier is a target old until its backlog has gone.
func TestALinkThatIsMerelyFullKeepsItsPartitions(t *testing.T) {
	plan := NewPlan(mesh(4, 0, even))
	p, _ := through(plan)
	view := View{
		Age: 10 * time.Minute, Source: "r0", Stalling: true,
		Offers: []Offer{{Site: origin}, {Site: "r0", Hops: 1, Load: Load{3, 10 * time.Minute}}},
	}
	if choice := plan.Choose("r1", p, view); choice.Alternative != "" {
		t.Errorf("it left a link that carries all its budget: %+v", choice)
	}
	view.Congested = true
	if choice := plan.Choose("r1", p, view); choice.Alternative != origin {
		t.Errorf("it stayed on a congested link: %+v", choice)
	}
}

func TestASilentNeighbourIsLeftEarlyOnlyWhereThatIsCheap(t *testing.T) {
	plan := NewPlan(mesh(4, 0, even))
	p, standIns := through(plan)
	choose := func(region string, age, originSilence time.Duration) Choice {
		offers := []Offer{{Site: origin, Silence: originSilence}, {Site: "r0", Hops: 1, Age: age, Silence: 2 * hush}}
		return plan.Choose(region, p, View{Age: age, Source: "r0", Offers: offers})
	}
	first, second := choose(standIns[0], time.Second, 0), choose(standIns[1], time.Second, 0)
	if first.Site != origin || first.Wait >= stagger || second.Wait < first.Wait+stagger {
		t.Errorf("the stand-ins chose %+v and %+v", first, second)
	}
	if choice := choose(standIns[0], 9*time.Minute, 0); choice.Site != "r0" {
		t.Errorf("with a backlog: %+v", choice)
	}
	if choice := choose(standIns[0], time.Second, 2*hush); choice.Site != "r0" {
		t.Errorf("after a pause of its own: %+v", choice)
	}
}

func TestAPartitionDoesNotGoBackToALinkThatKeepsBreaking(t *testing.T) {
	for name, c := range map[string]struct {
		egress   float64
		flapping bool
		source   string
		hops     int // of the rows that the stand-in offers
		back     bool
	}{
		"one break is forgiven":            {0, false, "", 1, true},
		"it stays with the stand-in":       {0, true, "stand-in", 1, false},
		"or finds it":                      {0, true, "", 1, false},
		"unless that may be fed from here": {0, true, "stand-in", 2, true},
		"a source in use is kept":          {0, true, origin, 1, true},
		"a shared egress keeps its plan":   {1e9, true, "stand-in", 1, true},
	} {
		plan := NewPlan(mesh(4, c.egress, even))
		p, standIns := through(plan)
		want := map[bool]string{true: origin, false: standIns[0]}[c.back]
		view := View{Source: c.source, Offers: []Offer{{Site: origin, Flapping: c.flapping}, {Site: standIns[0], Hops: c.hops}}}
		if c.source == "stand-in" {
			view.Source = standIns[0]
		}
		if got := plan.Choose("r0", p, view).Site; got != want {
			t.Errorf("%s: it chose %q, want %q", name, got, want)
		}
	}
}

// That is how every sender looks to a relay that has been paused a few times.
func TestARouteComesToRestThoughEverySenderFlaps(t *testing.T) {
	plan := NewPlan(mesh(3, 0, even))
	p, standIns := through(plan)
	view := View{Source: "r0", Congested: true, Offers: []Offer{
		{Site: origin, Flapping: true}, {Site: "r0", Hops: 1, Flapping: true}, {Site: standIns[0], Hops: 1, Flapping: true},
	}}
	for step := range 2 {
		view.Source = plan.Choose(standIns[1], p, view).Site
		if view.Source != origin {
			t.Fatalf("at step %d it chose %q, want the origin", step, view.Source)
		}
	}
}

func TestANeighbourWhoseConnectionsKeepStallingIsLeft(t *testing.T) {
	plan := NewPlan(mesh(2, 0, even))
	p, _ := through(plan)
	view := View{Source: "r0", Age: 9 * time.Minute, Offers: []Offer{{Site: origin}, {Site: "r0", Hops: 1, Flapping: true}}}
	if got := plan.Choose("r1", p, view).Site; got != "r0" {
		t.Errorf("it left a neighbour whose rows are getting through, for %q", got)
	}
	view.Congested = true
	if got := plan.Choose("r1", p, view).Site; got != origin {
		t.Errorf("it chose %q, want the origin", got)
	}
}

func TestAModelLeavesASlowLinkByItsOwnTarget(t *testing.T) {
	const age = 30 * time.Second
	plan := NewPlan(mesh(4, 0, even))
	p, _ := through(plan)
	view := View{
		Age: age, Source: "r0", Congested: true,
		Offers: []Offer{{Site: "r0", Hops: 1, Load: Load{3, age}}, {Site: "r2", Hops: 2, Load: Load{3, time.Second}}},
	}
	for modelTarget, want := range map[time.Duration]string{0: "", 20 * time.Second: "r2"} {
		if view.ModelTarget = modelTarget; plan.Choose("r1", p, view).Alternative != want {
			t.Errorf("with a target of %v: %+v", modelTarget, plan.Choose("r1", p, view))
		}
	}
}
