package replica_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Bug 1830. The hot rows change four times as fast as the host's connection carries them.
func TestARestartedHostThatNeverCatchesUpBecomesReady(t *testing.T) {
	c := newChain(t, "relay")
	c.ways[0].rate, c.ways[1].rate = 1e9, 1e9
	c.run(2 * time.Second)
	host := serving.NewHost(serving.HostOptions{
		Options: chainOptions("host", "east", replica.Host),
		Relays:  func(partition.ID) []string { return []string{"relay"} },
	})
	c.add(host.Node)
	c.connect(c.relay.Node.Node, host.Node, 3000)
	held := host.Copy(partition.BaseModel.Copy(0))
	held.Partition.Unverified = true
	for end := c.now + chainTarget; host.Ready(c.now) != nil && c.now < end; {
		c.step()
	}
	if err := host.Ready(c.now); err != nil {
		t.Errorf("%v; that it is unverified is %v", err, held.Unverified())
	}
	if held.Inbound[0].Receiver.State() == feed.CaughtUp {
		t.Error("the host has caught up, so its connection is too fast for this test")
	}
}
