// Package serving answers lookups from a node's copies, and decides when it may.
//
// A copy may answer only if it can prove two things:
//
//   - It is restored: it holds all that it may have served before its last start, so no row goes backward.
//   - It is fresh: it holds every change that was published more than the staleness bound ago.
//
// # How a restarted host becomes ready
//
// After a clean stop the host loads its checkpoints, and after a crash it starts empty. Either way it
// has proved neither thing, since the disk may be an old one. So each copy starts as [Restoring] (ready.go), and refuses.
//
// Each copy first subscribes to one of its partition's relays, which sends it the bulk of what it lacks
// (fill.go), and then follows the one that imports (host.go). A session compares the two copies, streams what the
// host still lacks, and is then caught up (feed.State). Along the way the relay sends Progress messages,
// which move the copy's frontier, and date it by the origin's marks (package frontier).
//
// A relay then compares the rows that came from a disk, value by value (replica/verify.go).
// After that, the copy is restored as soon as its frontier is proved to cover all that was published before
// the start; see [Copy.Observe]. That needs one relay, and the origin. The host asks for the missing rows
// ahead of their deadlines; see hostCopy.hurry.
//
// A restored copy is [Ready] while its frontier's proved age is within the bound, and otherwise [Stale].
// A model is ready when all its copies are (models.go), and every lookup checks again after it has read its rows (lookup.go).
//
// Relays are restored by the same rule. It does not ask what was sent to whom, by which relay or in which region.
// Two shortcuts that did so took hosts backward; see journal/one-rule-for-a-restart.md.
//
// The rule has stories in ../scenarios/testdata, told message by message: restart_with_both_relays,
// restart_with_one_relay and restart_of_a_relay. old_disk shows why it is needed.
//
// # Hosts and relays
//
// [Node] and [Copy] are what any node needs in order to answer, whoever feeds it.
// [NewHost] adds a plain host's choice of relays, and package importer adds a relay's.
package serving

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/tally"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Node is the copies and peers of a node that can answer lookups.
type Node struct {
	*replica.Node
	// lookups counts them, to vary which rows are sampled.
	lookups atomic.Uint64
	// started is when the node first held a copy. It and hasBeenReady are for Ready.
	started      atomic.Pointer[time.Duration]
	hasBeenReady atomic.Bool
}

// NewNode returns a node that holds no partition yet. Each policy that the hooks make must embed a *Copy.
func NewNode(options replica.Options, hooks replica.Hooks) *Node {
	return &Node{Node: replica.New(options, hooks)}
}

// Hold returns the node's copy of a partition, starting an empty one if it has none.
func (n *Node) Hold(now time.Duration, id partition.CopyID) *Copy {
	n.started.CompareAndSwap(nil, &now)
	return copyOf(n.Node.Hold(now, id))
}

// Copy returns the node's copy of a partition, or nil.
func (n *Node) Copy(id partition.CopyID) *Copy { return copyOf(n.Node.Copy(id)) }

// Copy is a copy that can answer lookups. It is the part of a replica.Policy that hosts and relays share.
//
// Ready, Scan and TakeSamples take the lock. The other methods are for the policy, which holds it.
type Copy struct {
	*replica.Copy
	readiness
	sampling
	// firstRelays stands in for the catalog; see Holders.
	firstRelays []string
}

// NewCopy returns a copy that is Restoring. relays names its relays until the catalog does.
func NewCopy(now time.Duration, base *replica.Copy, relays []string) *Copy {
	return &Copy{
		Copy:        base,
		firstRelays: relays,
		readiness:   readiness{recovery: restoring, started: now},
		sampling:    sampling{sampler: tally.NewSampler(base.Options.Self.Incarnation + uint64(base.ID.Partition))},
	}
}

// servingCopy lets copyOf find a Copy inside whichever policy embeds it.
func (c *Copy) servingCopy() *Copy { return c }

func copyOf(base *replica.Copy) *Copy {
	if base == nil {
		return nil
	}
	return base.Policy.(interface{ servingCopy() *Copy }).servingCopy()
}
