package replica_test

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The operator takes a relay that is only cut off for dead, and starts another under its name and its address.
// A host serves that one's rows, and then restarts on an empty folder where it reaches only the first.
func TestAHostDoesNotGoBackwardBetweenTwoRelaysOfOneName(t *testing.T) {
	c := newChain(t, "relay")
	servedBy := func(relay *importer.Node) row.Version {
		c.relay = relay
		host := c.addHost("relay")
		for end := c.now + 2*time.Second; c.now < end; {
			c.step()
		}
		return servedVersion(host, c.now)
	}
	for c.now < 2*chainTarget {
		c.step()
	}
	old := c.relay
	for _, way := range c.ways {
		way.from.Close()
	}
	c.ways = nil
	c.startRelay(2, nil)
	c.ways[0].rate, c.ways[1].rate = math.MaxInt32, math.MaxInt32
	for end := c.now + 10*time.Second; c.now < end; {
		c.step()
	}
	before := servedBy(c.relay)
	if before == 0 {
		t.Fatal("the host is not ready behind the new relay")
	}
	if after := servedBy(old); after != 0 && after < before {
		t.Errorf("the host went back from version %d to %d", before, after)
	}
}

// servedVersion returns the version of one hot row, or zero if the host refuses.
func servedVersion(host *serving.Node, now time.Duration) row.Version {
	if host.Ready(now) != nil {
		return 0
	}
	rows := host.Copy(partition.BaseModel.Copy(0)).Partition.Rows
	return rows.Get(rows.Table(hotTable), hotTable.Key(0)).Version
}
