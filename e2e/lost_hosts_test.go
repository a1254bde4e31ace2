package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// awaitHostRemembered waits until each relay has had its first report from a host, which takes a second or two after a start.
func (c cluster) awaitHostRemembered() {
	for _, relay := range c.Relays["europe"] {
		c.await(func() error {
			_, err := os.Stat(filepath.Join(relay.Data, "hosts"))
			return err
		})
	}
}

func TestAHostThatDiesWithItsRelayIsMissedThroughRestartsOfBothRelays(t *testing.T) {
	c := start(t, smallest())
	relays, gone := c.Relays["europe"], "hosts gone in the last .*, such as "+c.Hosts[0].Name
	c.awaitHostRemembered()
	c.Hosts[0].Kill()
	relays[0].Kill()
	c.awaitStatus("1 of 2 " + gone)

	relays[1].Kill()
	c.awaitStatus(`europe +0/2`)
	c.startAll(relays...)
	c.awaitStatus("1 of 3 " + gone)

	c.startAll(c.Hosts[0])
	c.awaitStatus("All is well")
}
