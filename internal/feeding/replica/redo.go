package replica

import (
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/feed"
)

// These methods are checkpoint.Logger, by which a relay keeps a redo log; see feed/redo.go. Each takes the lock.

// StartLog has the copy gather its changes from now on, as plain rows.
func (c *Copy) StartLog() {
	c.Lock()
	defer c.Unlock()
	c.Partition.StartRedo()
}

// LogBlocks lets it gather them as the coded blocks in which they arrive.
func (c *Copy) LogBlocks() {
	c.Lock()
	defer c.Unlock()
	c.Partition.RedoBlocks()
}

// LogsPlainRows reports whether it gathers them as plain rows.
func (c *Copy) LogsPlainRows() bool {
	c.RLock()
	defer c.RUnlock()
	return c.Partition.RedoIsPlain()
}

// TakeLog returns what was gathered since the last call, and reports whether that is every change.
func (c *Copy) TakeLog() (_ []feed.RedoBatch, complete bool) {
	c.Lock()
	defer c.Unlock()
	c.repairTerms()
	return c.Partition.TakeRedo()
}

// StopLog has the copy gather no more.
func (c *Copy) StopLog() {
	c.Lock()
	defer c.Unlock()
	c.Partition.StopRedo()
}

var replayDecoders = sync.Pool{New: func() any { return new(coding.Decoder) }}

// Replay applies one batch of a log. Call it after Load, and before the node connects to any peer.
func (c *Copy) Replay(batch []byte) error {
	decoder := replayDecoders.Get().(*coding.Decoder)
	defer replayDecoders.Put(decoder)
	c.Lock()
	defer c.Unlock()
	err := c.Partition.Replay(batch, decoder)
	if !c.KeepsTombstones {
		c.Partition.TidyReplayed()
	}
	c.repairTerms() // makes the spares
	c.Partition.Unverified = c.Partition.Rows.Ceiling() > 0
	return err
}
