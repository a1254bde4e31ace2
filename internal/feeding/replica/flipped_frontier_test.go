package replica_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// On a full link a frontier is nearly a target below the ceiling, so many of its bits can flip upward unnoticed.
// The copy then ignores the rows that it takes itself to have already.
func TestABitThatFlipsInAFrontierLosesNoRow(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, flips := range map[string]bool{"control": false, "flipped": true} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, "relay")
			host := c.addHost("relay")
			for c.now < 3*chainTarget {
				c.step()
			}
			rows := c.relay.Copy(0).Partition.Rows
			for flips {
				if flipped := rows.Frontier ^ 1<<8; flipped > rows.Frontier && flipped <= rows.Ceiling() {
					rows.Frontier, flips = flipped, false
				}
				c.step()
			}
			published := uint64(c.now / chainStep)
			for end := c.now + 3*chainTarget; c.now < end; {
				c.step()
			}

			// Each step has published one cold row, whose id is the step's number.
			var keys []row.Key
			for id := range published {
				keys = append(keys, coldTable.Key(id+1))
			}
			missing := 0
			err := host.NewReader().Lookup(func() time.Duration { return c.now }, coldTable, keys, func(_ int, r row.Row) {
				if r.Deleted() {
					missing++
				}
			})
			if err == nil && missing > 0 {
				t.Errorf("the host is %v old by its own proof, and says \"not found\" for %d rows that were published %v ago or more",
					host.Copy(0).Status(c.now).Age, missing, 3*chainTarget)
			} else if err != nil {
				t.Errorf("the host refuses: %v", err)
			}
		})
	}
}
