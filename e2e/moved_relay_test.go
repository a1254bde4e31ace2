package e2e

import (
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

// As docs/relays.md says. Its sibling confirms the move, so the relay need not wait out the bound.
func TestARelayThatIsMovedToAnotherAddressImportsThere(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)

	sibling, moved := c.Relays["europe"][0], c.Relays["europe"][1]
	moved.Kill()
	address, err := local.FreeAddress()
	c.must(err)
	moved.Address = address
	moved.SetFlag("--listen", address)
	c.must(c.RemoveRelays()) // which only writes the file
	c.restartOn(nil, moved)
	c.awaitReadyz(moved)
	c.awaitNoWarnings()

	sibling.Kill()
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, append([]*local.Process{moved}, c.Hosts...))
}
