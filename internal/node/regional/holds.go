package regional

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
)

// SetHolds changes the partitions that a relay keeps a copy of. Before Run, it says
// which to load. Afterwards it takes effect between two checkpoints, and new copies start empty.
func (n *Node) SetHolds(partitions []partition.ID) { n.holds.Store(&partitions) }

// Holds returns the partitions of the last SetHolds.
func (n *Node) Holds() []partition.ID { return *n.holds.Load() }

// adjustCopies makes the copies those of the last SetHolds in every model, and calls added with each new one.
// It keeps one that may be the last of some publishes; see replica/leaving.go. It must not run beside a load or a save.
func (n *Node) adjustCopies(added func(partition.CopyID)) {
	n.adjusting.Lock()
	spare := n.Replica.Spare(clock.Now(), n.addCopies(added))
	n.adjusting.Unlock()
	for _, id := range spare {
		n.log.Info("no longer holding a partition", "partition", id)
		n.Cache.Remove(id)
		n.Replica.CloseCopy(id)
	}
}

// addCopies holds the copies that the node should, and returns them. It never touches the disk. The caller holds adjusting.
func (n *Node) addCopies(added func(partition.CopyID)) (wanted []partition.CopyID) {
	for _, model := range n.Replica.Models() {
		wanted = append(wanted, model.Copies(n.Holds())...)
	}
	for _, id := range wanted {
		if n.Replica.Copy(id) == nil {
			n.Replica.Hold(clock.Now(), id)
			added(id)
		}
	}
	return wanted
}

// holdRememberedModels is for a folder that has lost its catalog. A model's copies must still get their files and marks, or they could go backward.
func (n *Node) holdRememberedModels(marks checkpoint.Marks) {
	for _, id := range slices.AppendSeq(n.Cache.Saved(), maps.Keys(marks.Known)) {
		if slices.Contains(n.Holds(), id.Partition) {
			n.Replica.Hold(clock.Now(), id)
		}
	}
}

// holdLeftovers is for a relay that was stopped before it could give up some partitions. They are loaded, and judged like any other.
func (n *Node) holdLeftovers() {
	for _, id := range n.Cache.Saved() {
		if n.Replica.Copy(id) == nil {
			n.Replica.Hold(clock.Now(), id)
		}
	}
}

// beginSaving is for a copy that is added while the node runs. Its feeds may have begun, so no file is loaded into it.
func (n *Node) beginSaving(id partition.CopyID) {
	n.log.Info("holding another partition", "partition", id)
	n.Cache.Add(clock.Now(), id, pacedCopy{n.Replica.Copy(id), n.options.Pacer})
}

// held lists the node's copies.
func (n *Node) held() (ids []partition.CopyID) {
	for held := range n.Replica.Copies {
		ids = append(ids, held.ID)
	}
	return ids
}
