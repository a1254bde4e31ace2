package e2e

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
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

func TestAnOriginNodeTakesRowsAgainOrExitsAfterABitFlipsInATablesName(t *testing.T) {
	c, _ := startWithUsers(t)
	publisher := c.publisher("later")
	for _, node := range c.Origins { // all of them, so that it does not matter which leads
		addresses, err := search(node.ID(), []byte("users"))
		c.must(err)
		c.must(c.flipAt(storedRow{node: node, contents: []byte("users"), addresses: addresses}, 0))
		defer node.Kill()
	}
	runs := func(node *local.Process) bool { return node.Err() == nil }

	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	const rows = 64 // so that every group has some
	batch := client.Batch{Table: "users", Values: make([]byte, 16*rows)}
	for id := range uint64(rows) {
		batch.IDs = append(batch.IDs, id)
	}
	var refusal error
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		_, err := publisher.Publish(ctx, batch)
		if err == nil {
			return
		}
		if !slices.ContainsFunc(c.Origins, runs) {
			c.startAll(c.Origins...)
			_, err = c.publisher("after the restart").Publish(c.ctx, batch)
			c.must(err)
			return
		}
		refusal = cmp.Or(refusal, err)
	}
	t.Fatalf("an origin node still runs, and takes no row: %v", refusal)
}
