package replica

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
)

// branchLog begins a new branch of a relay's log; see package fanout. The time is in its seed
// because a machine whose memory was rolled back has the same incarnation and session numbers as its lost future,
// and hosts would prefer that future's higher indexes.
func (c *Copy) branchLog(now time.Duration) {
	if self := c.Options.Self; c.Node.hooks.KeepsLog {
		c.Partition.BranchLog(xxh3.Hash(fmt.Appendln(nil, self.Name, self.Incarnation, c.ID, c.Node.branches.Add(1), int64(now))))
	}
}
