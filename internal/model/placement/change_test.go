package placement

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// whole returns relays that each hold the whole model.
func whole(names ...string) (list List) {
	for _, name := range names {
		list = append(list, Relay{Name: name, Shard: partition.Shard{Count: 1}})
	}
	return list
}

// origin takes a membership through its steps.
type origin struct {
	*testing.T
	Membership
	Evidence
	wanted   List
	revision uint64
}

func newOrigin(t *testing.T, wanted List) *origin {
	shape := partition.Shape{Partitions: 2, Groups: 2}
	evidence := Evidence{Shape: shape, Groups: []Logged{{1}, {1}}, Reports: map[string]Report{}}
	return &origin{T: t, Membership: Membership{Relays: whole("a", "b")}, Evidence: evidence, wanted: wanted, revision: 1}
}

// expect takes as many steps as the evidence allows.
func (o *origin) expect(when string, stage Stage, importers ...string) {
	o.Helper()
	for range 4 {
		o.Membership = o.Advance(o.wanted, o.Evidence, o.revision+1)
		o.revision = max(o.revision, o.Since)
	}
	if o.Stage != stage || !slices.Equal(o.Relays.Names(), importers) {
		o.Fatalf("%s, the stage is %d and %v import", when, o.Stage, o.Relays.Names())
	}
}

func (o *origin) log(groups ...int) {
	for _, group := range groups {
		o.Groups[group] = Logged{Revision: o.revision}
	}
}

func (o *origin) report(name string, ready ...partition.ID) {
	o.Reports[name] = Report{Revision: o.revision, Ready: ready, Current: true, Steady: true}
}

func TestAChangeWaitsAtEachStage(t *testing.T) {
	o := newOrigin(t, whole("b", "c"))
	o.expect("at first", Announced, "a", "b")
	o.report("a", 0, 1)
	o.log(0)
	o.expect("with one group behind", Announced, "a", "b")
	o.log(1)
	o.expect("once both have logged it", Joining, "a", "b")
	o.report("c", 0, 1)
	o.expect("with a confirmation from before the groups had logged it", Joining, "a", "b")
	o.report("a", 0, 1)
	o.report("c", 0)
	o.expect("while the new relay lacks a partition", Joining, "a", "b")
	o.report("c", 0, 1)
	o.expect("once it is ready", Leaving, "b", "c")
	o.report("c", 0, 1)
	o.log(1)
	o.expect("with one group behind again", Leaving, "b", "c")
	o.log(0)
	o.expect("in the end", Settled, "b", "c")
	if o.TookOver == 0 || o.Other != nil {
		t.Errorf("it ends as %+v", o.Membership)
	}
}

func TestRelaysThatAreAllGoneAreReplacedAfterTheBound(t *testing.T) {
	o := newOrigin(t, whole("c", "d"))
	o.expect("at first", Announced, "a", "b")
	o.log(0, 1)
	o.expect("once it is logged", Joining, "a", "b")
	o.BoundPassed = true
	o.expect("while the new relays are silent too", Joining, "a", "b")
	o.BoundPassed = false
	o.report("c")
	o.expect("within the bound", Joining, "a", "b")
	o.BoundPassed = true
	o.expect("after the bound", Leaving, "c", "d")
}

func TestFullRelaysAreReplacedWithoutWaitingForTheNewToCatchUp(t *testing.T) {
	o := newOrigin(t, whole("c", "d"))
	o.expect("at first", Announced, "a", "b")
	o.log(0, 1)
	o.expect("once it is logged", Joining, "a", "b")
	stop := func(name string, stopped ...partition.ID) {
		o.report(name, 0, 1)
		said := o.Reports[name]
		said.Stopped = stopped
		o.Reports[name] = said
	}
	o.report("c")
	o.report("d")
	stop("a", 0, 1)
	stop("b")
	o.expect("while one old relay has room", Joining, "a", "b")
	stop("b", 0)
	o.expect("while the new lack a partition that the old keep fresh", Joining, "a", "b")
	o.report("c", 1)
	o.report("d", 1)
	o.expect("once they have that", Leaving, "c", "d")
}

func TestRelaysThatAreTurnedAwayTakeOverAfterTheBoundWithoutAReport(t *testing.T) {
	o := newOrigin(t, whole("c", "d"))
	o.expect("at first", Announced, "a", "b")
	o.log(0, 1)
	o.BoundPassed = true
	o.expect("while no new relay has called", Joining, "a", "b")
	o.BoundPassed, o.TurnedAway = false, true
	o.expect("within the bound", Joining, "a", "b")
	o.BoundPassed = true
	o.report("a", 0, 1)
	o.expect("while an old relay reports", Joining, "a", "b")
	clear(o.Reports)
	o.expect("after the bound", Leaving, "c", "d")
}

func TestAChangeCanBeCalledOffAndServingNeedsNone(t *testing.T) {
	o := newOrigin(t, whole("a", "typo"))
	o.expect("at first", Announced, "a", "b")
	o.wanted = whole("a", "b")
	o.wanted[1].Serves = true
	o.expect("once the files are put back", Settled, "a", "b")
	if !slices.Equal(o.Relays, o.wanted) || o.TookOver != 0 {
		t.Errorf("it ends as %+v", o.Membership)
	}
}

func TestANewAddressWaitsLikeANewRelay(t *testing.T) {
	o := newOrigin(t, whole("a", "b"))
	o.wanted[1].Address = "elsewhere:7400"
	o.expect("at first", Announced, "a", "b")
	o.log(0, 1)
	o.expect("while nobody confirms", Joining, "a", "b")
	o.report("a", 0, 1)
	o.expect("once its sibling has", Leaving, "a", "b")
	o.log(0, 1)
	o.expect("in the end", Settled, "a", "b")
	if !slices.Equal(o.Relays, o.wanted) || o.TookOver == 0 {
		t.Errorf("it ends as %+v", o.Membership)
	}
}

func TestAnOldRelayStaysUntilItHasHandedOverItsBases(t *testing.T) {
	for when, happen := range map[string]func(*origin){
		"once it has":             func(o *origin) { o.report("a", 0, 1) },
		"once it is silent":       func(o *origin) { o.Reports["a"] = Report{HasBases: true} },
		"once a bound has passed": func(o *origin) { o.BoundPassed = true },
	} {
		o := newOrigin(t, whole("b", "c"))
		o.expect("at first", Announced, "a", "b")
		o.log(0, 1)
		o.expect("once it is logged", Joining, "a", "b")
		o.Reports["a"] = Report{Revision: o.revision, Current: true, HasBases: true}
		o.report("c", 0, 1)
		o.expect("once the new relay is ready", Leaving, "b", "c")
		o.log(0, 1)
		o.report("c", 0, 1)
		o.expect("while the old one has bases", Leaving, "b", "c")
		happen(o)
		o.expect(when, Settled, "b", "c")
	}
}
