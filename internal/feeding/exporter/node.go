// Package exporter is the origin's end of the feeds: it takes published rows from the ledger,
// and feeds them to each region's importing relay.
//
// Its [Copy] is a replica.Copy whose rows come from Commit, and not from a session. Every
// proof of freshness in the cluster begins at its Confirm. admit.go says whom it feeds, and
// regions.go how followers keep their feeds in step with the leader's.
package exporter

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Options is fixed for the life of a node.
type Options struct {
	replica.Options
	// Regions lists the sites that the origin has a link to, until Node.SetRegions is called.
	Regions []string
	// Admit, if set, may refuse a subscription. It is called under the copy's lock.
	Admit func(now time.Duration, s Subscription) bool
	// Listed, if set, says which relays belong to a region. One that has been removed is no witness; see claims.go.
	Listed func(relay, region string) bool
	// Seal, if set, returns a group's newest seal, if that may go to a relay whose first claims came at some time; see replica/seals.go.
	Seal func(group int, relay replica.Identity, heard time.Duration) history.Seal
	// Awaited, if set, reports whether a cold start needs a relay's claims, which then count even if it has been removed. It must not block.
	Awaited func(relay string) bool
	// RoomForBacklogs, if set, returns how many bytes of backlogs an image may have for each byte of its rows.
	RoomForBacklogs func() float64
	// Lenders names, for each relay, the relay whose share of the budgets it may borrow. The catalog replaces it, once that is known.
	Lenders map[string]string
}

// Node is an origin node's copies and peers.
type Node struct {
	*replica.Node
	Senders     *share.Senders
	Witness     *share.Witness
	options     Options
	testimonies testimonies
	lostTime    lostTime
	linked      atomic.Pointer[[]string]
}

// New returns a node that holds no partition yet.
func New(options Options) *Node {
	n := &Node{options: options, Senders: share.NewSenders(options.Self.Site), Witness: share.NewWitness(options.Lenders)}
	n.SetRegions(options.Regions)
	n.Node = replica.New(options.Options, replica.Hooks{
		NewPolicy:         func(now time.Duration, base *replica.Copy) replica.Policy { return newCopy(now, n, base) },
		Direction:         func(replica.Identity) replica.Direction { return replica.Downstream },
		Peers:             []replica.PeerHooks{n.Senders.Hooks(), n.Witness.Hooks(), n.claimHooks(), n.departureHooks()},
		NoteDeliveries:    true,
		SharesBlocks:      true,
		SharesEgress:      true,
		MakesMarks:        true,
		ClockCheckedSince: n.lostTime.checkedSince,
		CatalogChanged:    n.followCatalog,
	})
	return n
}

func (n *Node) followCatalog(recorded *catalog.Catalog) {
	if recorded == nil {
		return
	}
	for region := range recorded.Relays { // this node's file may come to have one only later
		membership, _ := recorded.Membership(region)
		division, _ := share.Divide(membership, n.options.Shape())
		n.Witness.SetDivision(region, division)
	}
}

// Hold returns the node's copy of a partition, starting an empty one if it has none.
func (n *Node) Hold(now time.Duration, id partition.CopyID) *Copy {
	return copyOf(n.Node.Hold(now, id))
}

// Copy returns the node's copy of a partition, or nil.
func (n *Node) Copy(id partition.CopyID) *Copy { return copyOf(n.Node.Copy(id)) }

func copyOf(base *replica.Copy) *Copy {
	if base == nil {
		return nil
	}
	return base.Policy.(*Copy)
}

// TablesHeld lists the tables of which the node has live rows, and the partitions for which that list
// is complete: those whose copies have caught up with a confirmed leader since they were loaded.
func (n *Node) TablesHeld() (tables []row.Table, complete []partition.ID) {
	listed := map[row.Table]bool{}
	for c := range n.Copies {
		c.RLock()
		for _, table := range c.Partition.Rows.Tables() {
			if table.Len() > table.Tombstones() && !listed[table.ID()] {
				tables, listed[table.ID()] = append(tables, table.ID()), true
			}
		}
		if c.AsOf() != frontier.Never {
			complete = append(complete, c.ID.Partition)
		}
		c.RUnlock()
	}
	return tables, complete
}

// CompletePartitions returns only the second result of TablesHeld, and visits no table.
func (n *Node) CompletePartitions() (complete []partition.ID) {
	for c := range n.Copies {
		c.RLock()
		if c.AsOf() != frontier.Never {
			complete = append(complete, c.ID.Partition)
		}
		c.RUnlock()
	}
	return complete
}
