package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Kind is what a fault does.
type Kind string

// The faults of nodes. One that takes a node down starts it again at its end.
const (
	Kill      Kind = "kill"
	Stop      Kind = "stop"       // by SIGTERM
	CrashLoop Kind = "crash-loop" // kill and start, again and again
	Pause     Kind = "pause"
	Isolate   Kind = "isolate" // from every other node; clients still reach it
	Unplug    Kind = "unplug"  // from clients too
	Slow      Kind = "slow"    // delay and duplicate what it sends within its site
	Clock     Kind = "clock"   // move its wall clock, and at the end move it back
	FullDisk  Kind = "full-disk"
	EmptyDisk Kind = "empty-disk" // this and the next three kill it first
	OldDisk   Kind = "old-disk"
	FlipBits  Kind = "flip-bits"
	Truncate  Kind = "truncate"
)

// The faults that leave a node running, but badly. Chaos does not draw them.
const (
	Stutter   Kind = "stutter"    // it runs for only a part of each real second
	DropLarge Kind = "drop-large" // large packets to or from some nodes vanish
	SlowCard  Kind = "slow-card"
	LossyCard Kind = "lossy-card"
	SlowDisk  Kind = "slow-disk"
	SlowCPU   Kind = "slow-cpu" // it gets only a part of the CPU that it had been using
)

// PowerLoss kills a node without closing its connections, and drops what it had not synced. Chaos does not draw it.
const PowerLoss Kind = "power-loss"

// Replace kills an origin node for good, and a while later runs the command that moves
// its seats to other nodes. It lasts until that is done. Chaos does not draw it.
const Replace Kind = "replace"

// Roll stops and starts the nodes of each site one at a time, and waits for each to be
// ready. It lasts until that is done. Chaos does not draw it.
const Roll Kind = "roll"

// Burst multiplies the usual rate of the load that the scenario's [Search] varies. It has neither nodes nor links.
const Burst Kind = "burst"

// The faults of links.
const (
	Cut    Kind = "cut"
	Loss   Kind = "loss"
	Budget Kind = "budget"
)

// Narrow lets a link carry only part of its budget, and does not tell Freshet. Chaos does not draw it.
const Narrow Kind = "narrow"

// Chaos draws from these, in this order.
var (
	diskKinds = []Kind{EmptyDisk, OldDisk, FlipBits, Truncate}
	nodeKinds = append([]Kind{Kill, Stop, CrashLoop, Pause, Isolate, Unplug, Slow, Clock, FullDisk}, diskKinds...)
	linkKinds = []Kind{Cut, Loss, Budget}
)

// These have the faults that chaos does not draw too.
var (
	allNodeKinds = slices.Concat(nodeKinds, []Kind{Replace, Roll, Stutter, DropLarge, SlowCard, LossyCard, SlowDisk, SlowCPU, PowerLoss}, changeKinds)
	allLinkKinds = slices.Concat(linkKinds, []Kind{Narrow})
)

// Destroys reports whether the fault loses data that a node had stored.
func (k Kind) Destroys() bool { return slices.Contains(diskKinds, k) }

// Kills reports whether the fault begins with a kill, and ends with a start.
func (k Kind) Kills() bool { return k == Kill || k.Destroys() }

// NeedsNamespaces reports whether the fault needs the right to make namespaces or mounts.
func (k Kind) NeedsNamespaces() bool {
	return slices.Contains([]Kind{Isolate, Unplug, Slow, FullDisk, Cut, Loss, Narrow, DropLarge, SlowCard, LossyCard}, k) || k.NeedsDevice()
}

// NeedsDevice reports whether the fault needs its nodes to have block devices of their own.
func (k Kind) NeedsDevice() bool { return k == SlowDisk || k == PowerLoss }

// Leader stands for the origin node that leads the most groups when a fault begins.
const Leader = "leader"

// Trainer stands for the trainer's machine, in the from or to of drop-large.
const Trainer = "trainer"

// Importer stands for the relay of the first region that imports the most partitions when a fault begins.
const Importer = "importer"

// Fault is one thing that goes wrong, for a while.
type Fault struct {
	// Name, if set, lets the fault be run alone, and is in the names of its figures.
	Name  string
	At    Span // from the end of the warm-up
	Do    Kind
	Nodes Patterns
	Links Patterns
	For   Span

	From   Patterns      // isolate: only from these nodes; drop-large: what these nodes send to it
	To     Patterns      // drop-large: what it sends to these nodes
	Age    Span          // old-disk: how old
	By     time.Duration // clock: how far; slow: how late, in real time
	Chance float64       // loss, lossy-card: of a drop; slow: of a duplicate
	// Scale is a rate, in budgets of a link: for budget, narrow, slow-card and slow-disk.
	// For stutter it is the part of each second in which the node runs, for slow-cpu the part
	// of the CPU that it needs, and for burst a multiple of the usual rate.
	Scale float64

	Writes int64 // slow-disk: how many writes it does in a real second, if not five
	Shards int   // reshard: how many there will be
	Count  int   // add-origins: how many are added

	// Sick says that status must name the fault's one node while it lasts. The figures named sick_ show whether it did.
	Sick bool

	// Topologies, if set, are the only ones in which the fault happens.
	Topologies []string

	Drawn bool `yaml:"-"` // by chaos
	// Joining and Leaving are the nodes that a change adds and removes. [Scenario.Timeline] works them out.
	Joining, Leaving []Node `yaml:"-"`
}

// Lead returns by how much real time the lab must begin to prepare the fault.
func (f Fault) Lead(s Setting) time.Duration {
	if f.Do == SlowCPU {
		return NeedWindow
	}
	return f.Age.Real(s)
}

// MayStrike reports whether the fault names a node, or names a job that the node could have.
func (f Fault) MayStrike(node Node) bool {
	mayLead := node.Role == Origin && slices.Contains(f.Nodes, Leader)
	mayImport := node.Role == Relay && node.Site == regionNames[0] && slices.Contains(f.Nodes, Importer)
	return f.Nodes.MatchNode(node) || mayLead || mayImport
}

// MayStopServing reports whether a relay that the fault strikes may fail lookups meanwhile. One that only
// loses other sites may not, since the shard's other relay feeds it. Nor may one with a wrong clock or a slow disk.
func (f Fault) MayStopServing(relay Node, s Setting) bool {
	switch f.Do {
	case Clock, SlowDisk:
		return false
	case Isolate, DropLarge:
		peers := slices.Concat(f.From, f.To)
		return len(peers) == 0 || slices.ContainsFunc(s.Nodes(), func(node Node) bool { return node.Site == relay.Site && peers.MatchNode(node) })
	}
	return true
}

func (f Fault) String() string {
	text := fmt.Sprintf("%s %s", f.Do, strings.Join(slices.Concat(f.Nodes, f.Links), ", "))
	switch f.Do {
	case Isolate, DropLarge:
		if len(f.From) > 0 {
			text += " from " + strings.Join(f.From, ", ")
		}
		if len(f.To) > 0 {
			text += " to " + strings.Join(f.To, ", ")
		}
	case AddOrigins:
		text = fmt.Sprintf("%s (%d)", f.Do, f.Count)
	case Reshard:
		text += fmt.Sprintf(" to %d shards", f.Shards)
	case Burst:
		text = fmt.Sprintf("%s to %g times the usual rate", f.Do, f.Scale)
	case SlowCPU:
		text += fmt.Sprintf(" to %.0f%% of its need", 100*f.Scale)
	case Stutter:
		text += fmt.Sprintf(" to %.0f ms a second", 1000*f.Scale)
	case SlowCard, SlowDisk:
		text += fmt.Sprintf(" at %.2f budgets", f.Scale)
	case OldDisk:
		text += fmt.Sprintf(" (%s old)", f.Age)
	case Clock, Slow:
		text += fmt.Sprintf(" by %s", f.By)
	case Loss, LossyCard:
		text += fmt.Sprintf(" of %.0f%%", 100*f.Chance)
	case Budget, Narrow:
		text += fmt.Sprintf(" to %.2f times", f.Scale)
	}
	return text
}

// check refuses a fault that would do nothing, since a run would then pass for nothing.
func (f Fault) check(s Setting, nodes []Node) error {
	var names []string
	patterns := f.Nodes
	switch {
	case f.Do == Burst && len(f.Nodes)+len(f.Links) > 0:
		return errors.New("a burst has neither nodes nor links")
	case f.Do == Burst:
		return f.checkAmounts(s)
	case slices.Contains(allLinkKinds, f.Do):
		patterns = f.Links
		for _, link := range s.Links() {
			names = append(names, link.String())
		}
	case slices.Contains(allNodeKinds, f.Do) && s.System == Freshet:
		for _, node := range nodes {
			names = append(names, node.Name)
			if node.Alias != "" && !slices.Contains(names, node.Alias) {
				names = append(names, node.Alias)
			}
		}
	default:
		return fmt.Errorf("do: use one of %v for links, one of %v for Freshet's nodes, or %s", allLinkKinds, allNodeKinds, Burst)
	}
	if len(patterns) == 0 && f.Do != AddOrigins || len(f.Nodes) > 0 && len(f.Links) > 0 {
		return fmt.Errorf("name links for %v, and nodes for the other faults", allLinkKinds)
	}
	for _, pattern := range slices.Concat(patterns, f.From, f.To) {
		isTrainer := pattern == Trainer && f.Do == DropLarge && !slices.Contains(patterns, pattern)
		if pattern != Leader && pattern != Importer && !isTrainer && !slices.ContainsFunc(names, Patterns{pattern}.Match) {
			return fmt.Errorf("%q matches none of %s", pattern, strings.Join(names, ", "))
		}
	}
	return f.checkAmounts(s)
}

func (f Fault) checkAmounts(s Setting) error {
	switch {
	case f.At.Model(s)+f.For.Model(s) >= s.Measure.Model(s):
		return errors.New("it would not end before the run does: measure for longer")
	case f.For.Length == 0 && f.Do != Kill && f.Do != Stop && f.Do != Roll && !f.Do.Destroys() && !f.Do.Changes():
		return errors.New("for: say how long it lasts")
	case f.Do == OldDisk && (f.Age.Length == 0 || f.Age.Model(s) > s.WarmUp.Model(s)+f.At.Model(s)):
		return errors.New("age: the disk must date from within the run")
	case (f.Do == Clock || f.Do == Slow) && f.By == 0:
		return errors.New("by: say how much")
	case (f.Do == Loss || f.Do == LossyCard) && f.Chance <= 0:
		return errors.New("chance: say how much is lost, such as 0.1")
	case slices.Contains([]Kind{Budget, Narrow, SlowCard, SlowDisk, SlowCPU, Burst}, f.Do) && f.Scale <= 0:
		return errors.New("scale: give a factor, such as 0.5")
	case f.Do == Stutter && (f.Scale <= 0 || f.Scale >= 1):
		return errors.New("scale: give the part of each second in which the node runs, such as 0.4")
	case f.Do == SlowCPU && s.WarmUp.Real(s)+f.At.Real(s) < NeedWindow:
		return fmt.Errorf("at: the node's need is measured over the %v of real time before, so begin later", NeedWindow)
	case f.Do == SlowCPU && (len(f.Nodes) != 1 || strings.ContainsAny(f.Nodes[0], "*?[")):
		return errors.New("nodes: name one node")
	case f.Do == DropLarge && len(f.From)+len(f.To) == 0:
		return errors.New("say whose large packets are dropped: give from, to or both")
	case f.Sick && (f.Name == "" || len(f.Nodes) != 1):
		return errors.New("sick: give the fault a name, and one node")
	}
	return nil
}
