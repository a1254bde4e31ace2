package replica_test

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A relay that is refilled during an override can be given a row that was lost, whose version lies between the last
// that survived and the override's. Here the origin plays that relay.
func TestAReceiverHearsOfAnOverrideThoughItsTermWasAnnouncedEarlier(t *testing.T) {
	const survivor, lost, override = 5, 6, 100
	p := newPair(t)
	p.origin.Copy(partition.BaseModel.Copy(0)).SetHistory(history.History{Terms: []history.Term{{ID: 7}, {ID: 8, After: survivor}}, Restamped: override}, false)
	p.publish(lost)
	p.run(t, 30, untouched)
	p.publish(override)
	p.run(t, 30, untouched)
	if got := p.relay.Copy(partition.BaseModel.Copy(0)).Position(); !got.Covers(history.Claim{Term: 7, Version: lost + 1}) {
		t.Errorf("the receiver is at %+v, so it takes a claim from before the override for a loss", got)
	}
}

func TestAnEmptyHostTakesNoRowsFromARelayThatIsPassingAnOverride(t *testing.T) {
	const override = 1_000_000
	c, id := newChain(t, "relay"), partition.BaseModel.Copy(0)
	c.origin.Copy(id).SetHistory(history.History{Terms: []history.Term{{ID: 8}}, Restamped: override}, false)
	for range 50 {
		c.step()
	}
	relay := c.relay.Node.Node.Copy(id)
	relay.TakeHistory(history.History{Terms: []history.Term{{ID: 8}}, Restamped: override})
	relay.Partition.Rows.RaiseCeiling(override) // as its first restamped row would
	c.ways = nil
	host := c.addHost("relay")
	for range 30 {
		c.step()
	}
	if got := host.Node.Copy(id).Position(); got.Highest != 0 || relay.Partition.Changed == 0 {
		t.Errorf("the host is at %+v, from a relay that has %d bytes of rows", got, relay.Partition.Changed)
	}
}
