package e2e

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func TestAHostAnswersAgainOrExitsAfterABitFlipsInATablesName(t *testing.T) {
	c, _ := startWithUsers(t)
	node := c.Hosts[0]
	host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	name := storedRow{node: node, contents: []byte("users")}
	name.addresses, err = search(node.ID(), name.contents)
	c.must(err)
	c.must(c.flipAt(name, 0))
	defer node.Kill()

	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if _, err = host.Lookup(c.ctx, "users", []uint64{1}); err == nil || node.Err() != nil {
			return
		}
	}
	t.Fatalf("%s still runs, and does not answer: %v", node.Name, err)
}
