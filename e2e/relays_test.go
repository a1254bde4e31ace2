package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// No other node has heard of the new relay, which is the worst order in which to add one.
func TestRelaysMakeRoomForOneThatTheirFileDoesNotList(t *testing.T) {
	plan := smallest()
	plan.TLS, plan.Dedicated = false, true
	c := start(t, plan)
	address, err := local.FreeAddress()
	c.must(err)
	old, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	path := filepath.Join(t.TempDir(), "freshet.yaml")
	c.must(os.WriteFile(path, bytes.Replace(old, []byte("\nlinks:"), fmt.Appendf(nil, "\n      - {name: added, address: %q}\nlinks:", address), 1), 0o600))
	added, err := c.Run("added", nil, "relay", "--name", "added", "--config", path, "--data", t.TempDir())
	c.must(err)
	added.Address = address

	awaitShares := func(relays []*local.Process) {
		c.await(func() error {
			// The two that import have a lease on half of the link each. The rest is divided among all who may be sending.
			// The added one imports nothing, so it may do with less: the floor that every sender has.
			total := 0.0
			for _, relay := range relays {
				due := loan.Kept / float64(len(relays))
				if relay != added {
					due += (1 - loan.Kept) / 2
				}
				part := c.metric(relay, `freshet_link_share_bytes_per_second{to="training"}`) * 8 / float64(plan.Budget)
				total += part
				if total > 1 || part <= 0 || part > due || relay != added && part < 0.9*due {
					return fmt.Errorf("%s may spend %.3f of the link, as one of %d, which makes %.3f", relay.Name, part, len(relays), total)
				}
			}
			return nil
		})
	}
	c.awaitReadyz(added)
	awaitShares(append(c.Relays["europe"], added))
	added.Kill()
	awaitShares(c.Relays["europe"])
}
