package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A node that is killed for memory serves nothing, and is killed again at each refill. One that takes no more rows
// serves until the bound. So a copy whose rows grow while memory is short ends its sessions, and begins none until
// the shortage is over. To its senders and its readers that is a cut. Changes that need no more memory are still taken.
//
// But deleting rows and dropping tables is how an operator makes room. So a full copy subscribes now and then for those alone; see feed/prune.go.

const (
	// asksPerTarget is how often a full copy asks each sender for its deletes.
	asksPerTarget = 20
	// A sender goes through its index to answer. So the copy also waits for restPerPruning times as long as the last answer took, up to a target.
	restPerPruning = 10
)

// lastPruning is what a full copy has had of one sender.
type lastPruning struct {
	upTo row.Version
	took time.Duration
}

// Room is what a driver knows of the process's memory. All methods but Allocate are called with a copy's lock held.
type Room interface {
	// Take says that rows have grown by some bytes.
	Take(bytes int64)
	// Short reports whether they may grow no further.
	Short() bool
	// Allocate returns a buffer, or nil if there is no room for it now. A claimant that is not nil then Waits until there is.
	// target is its staleness target.
	Allocate(claimant any, target time.Duration, bytes int) []byte
	Waits(claimant any) bool
}

// SetRoom comes before the node has any peer. Without it, memory is never short.
func (n *Node) SetRoom(room Room) { n.room = room }

// Outgrows takes the growth of some rows that have come from a peer, and reports whether no more may follow them.
func (n *Node) Outgrows(bytes int64) bool {
	if bytes <= 0 || n.room == nil {
		return false
	}
	n.room.Take(bytes)
	return n.room.Short()
}

// slack says how much of its tables' memory the node can afford to leave unused.
func (n *Node) slack() store.Slack {
	if n.lacksSpare.Load() || n.room != nil && n.room.Short() {
		return store.Tight
	}
	return store.Ample
}

func (c *Copy) rowBytes() int64 {
	_, _, bytes := c.Partition.Rows.Size()
	return bytes
}

// stopIfOutgrown follows a message, before which the rows took some bytes.
func (c *Copy) stopIfOutgrown(before int64) {
	if c.Node.Outgrows(c.rowBytes() - before) {
		c.outgrown = true
		c.unsubscribeFromAll()
	} else if c.isFull() {
		for _, in := range slices.Clone(c.Inbound) {
			if in.Receiver.State() != feed.Opening && !in.Receiver.Prunes() {
				in.Unsubscribe()
			}
		}
	}
}

// pauseWhileFull returns how much longer than usual the copy waits between two subscriptions to a peer.
func (c *Copy) pauseWhileFull(peer *Peer) time.Duration {
	switch {
	case c.isFull():
		return c.Options.Target/asksPerTarget + min(restPerPruning*c.pruned[peer].took, c.Options.Target)
	case c.waitsForLayerRoom():
		return c.Options.Target / asksPerTarget
	}
	return 0
}

// notePruned follows the End of a session.
func (in *Inbound) notePruned(now time.Duration, end *wire.End) {
	if c, upTo := in.copy, row.Version(end.GetPrunedTo()); upTo != 0 {
		c.pruned[in.Peer] = lastPruning{upTo: upTo, took: now - in.began}
		c.retryAt[in.Peer] = now
		c.Partition.NotePruned(upTo)
	}
}

// hasStopped reports whether the copy is falling behind for lack of memory. It needs only the read lock.
func (c *Copy) hasStopped(now time.Duration) bool {
	return c.outgrown && c.Node.room.Short() || c.waitsForLayerRoom() && c.Age(now) > c.Options.Target
}

// isFull reports whether the copy has stopped taking rows.
func (c *Copy) isFull() bool {
	c.outgrown = c.outgrown && c.Node.room.Short()
	return c.outgrown
}
