package e2e

import (
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// publishUsers gives some users a value that is made of their id and a weight, and deletes others.
func (c cluster) publishUsers(t *trainer, weight float32, ids, deletes []uint64) {
	c.t.Helper()
	batch := client.Batch{Table: "users", IDs: ids, Deletes: deletes}
	for _, id := range ids {
		batch.Values = client.Encode(batch.Values, client.FP32, []float32{1, 2, float32(id), weight})
	}
	c.must(t.publish(c.ctx, batch))
}

// awaitUsers returns the first answer that one host gives for some users.
func (c cluster) awaitUsers(node *local.Process, ids []uint64) (rows *client.Rows) {
	c.t.Helper()
	c.await(func() error {
		host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
		if err != nil {
			return err
		}
		defer host.Close()
		rows, err = host.Lookup(c.ctx, "users", ids)
		return err
	})
	return rows
}
