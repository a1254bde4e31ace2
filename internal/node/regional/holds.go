package regional

import (
	"slices"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// SetHolds changes the partitions that a relay keeps a copy of. Before Run, it says
// which to load. Afterwards it takes effect between two checkpoints, and new copies start empty.
func (n *Node) SetHolds(partitions []partition.ID) { n.holds.Store(&partitions) }

// Holds returns the partitions of the last SetHolds.
func (n *Node) Holds() []partition.ID { return *n.holds.Load() }

// adjustCopies makes the copies those of the last SetHolds, and calls added with each new one.
// It must not run beside a load or a save.
func (n *Node) adjustCopies(added func(partition.ID)) {
	wanted := n.Holds()
	for held := range n.Replica.Copies {
		if !slices.Contains(wanted, held.ID) {
			n.log.Info("no longer holding a partition", "partition", held.ID)
			n.Cache.Remove(held.ID)
			n.Replica.Release(held.ID)
		}
	}
	for _, p := range wanted {
		if n.Replica.Copy(p) == nil {
			n.Replica.Hold(clock.Now(), p)
			added(p)
		}
	}
}

// beginSaving is for a copy that is added while the node runs. Its feeds may have begun, so no file is loaded into it.
func (n *Node) beginSaving(p partition.ID) {
	n.log.Info("holding another partition", "partition", p)
	n.Cache.Add(clock.Now(), p, pacedCopy{n.Replica.Copy(p), n.options.Pacer})
}

// held lists the partitions of which the node has a copy.
func (n *Node) held() (partitions []partition.ID) {
	for held := range n.Replica.Copies {
		partitions = append(partitions, held.ID)
	}
	return partitions
}
