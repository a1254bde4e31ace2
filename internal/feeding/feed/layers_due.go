package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// A layer that changes faster than a receiver's network takes it always has a version waiting. So inside a site
// a session catches up with the layers as they were at one moment, and their later versions are no part of that.

// layersDue has this copy's ceiling at such a moment, and at one when the copy was restored. Each is zero until it is known.
type layersDue struct{ drained, restored row.Version }

// hasSentAllButBlocks reports whether the receiver has been sent all that this copy holds, but for what is in
// the log and for layers' changes above due. It sets due at the first call that finds only layers in the way.
func (s *Sender) hasSentAllButBlocks(due *row.Version) bool {
	if s.onlyBlocksPending() {
		return true
	}
	isRepair := func(t transfer) bool { return t.repair != nil }
	if s.forwarding == neverForwarding || !s.onlyBlocksAndLayersPending() || slices.ContainsFunc(s.transfers, isRepair) {
		return false
	}
	if *due == 0 {
		*due = s.feed.partition.Rows.Ceiling()
	}
	// A layer stays in the queue until its last piece has been sent.
	layers := &s.feed.order.layers
	return layers.len() > 0 && layers.first().floor >= *due
}
