package e2e

import (
	"bytes"
	"fmt"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// The history of one version is one page, however large. This one is over the 256 MiB of unsent answers that a port holds.
func TestARollbackUndoesOneDeleteOfMoreThanANodeSendsAtOnce(t *testing.T) {
	const rows, width, rowsInABatch = 16_800, 16 << 10, 1200
	plan := smallest()
	plan.Binary, plan.Copies, plan.Budget = plainBinary, 0, 10e9
	plan.Settings = fmt.Sprintf("cluster: e2e\npartitions: 2\ngroups: 1\ntables:\n  - {name: wide, format: fp32, dimension: %d}", width/4)
	c := startWithHistory(t, plan)
	publisher, all := c.publisher("trainer"), &freshetv1.Rows{Table: "wide"}
	ones := bytes.Repeat([]byte{0, 0, 0x80, 0x3f}, width/4)
	for len(all.Deletes) < rows {
		some := client.Batch{Table: "wide", Values: bytes.Repeat(ones, rowsInABatch)}
		for range rowsInABatch {
			some.IDs = append(some.IDs, uint64(len(all.Deletes)+len(some.IDs)))
		}
		all.Deletes = append(all.Deletes, some.IDs...)
		_, err := publisher.Publish(c.ctx, some)
		c.must(err)
	}
	point := c.awaitRestorePoint()
	node := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address)) // a Publisher would split the request
	request, err := firstRequest(c.ctx, node, "cleaner", all)
	c.must(err)
	_, err = publishByHand(c.ctx, node, request)
	c.must(err)

	c.mustCommand("rollback", "--to", point)
	restored := c.model()
	for _, id := range all.Deletes {
		if !bytes.Equal(restored[rowName{"wide", id}].value, ones) {
			t.Fatalf("row %d has not come back", id)
		}
	}
}
