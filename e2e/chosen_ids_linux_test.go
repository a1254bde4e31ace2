package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// cpuSpentBy returns the processor time that a node has used, which a busy machine does not change.
func cpuSpentBy(node *local.Process) time.Duration {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.ID()))
	_, rest, _ := strings.Cut(string(text), ") ")
	var user, system int64
	if fields := strings.Fields(rest); len(fields) > 12 {
		_, _ = fmt.Sscan(fields[11]+" "+fields[12], &user, &system)
	}
	return time.Duration(user+system) * 10 * time.Millisecond
}

// The scramble from id to key has no secret, so ids can be chosen whose keys share their leading 32 bits.
// The cost of such rows grows with the square of their number. This is under a tenth of what one request may hold.
func TestChosenIDsCostAboutWhatOthersDo(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const rows = 25_000
	plan := smallest()
	plan.Binary = plainBinary
	c := start(t, plan)
	users, publisher, node := row.NewTable("users", row.FP32, 4), c.publisher("trainer"), c.Origins[0]
	var held float64
	cost := func(keyOf func(i uint64) row.Key) (publish, restart time.Duration) {
		batch := client.Batch{Table: "users", Values: make([]byte, rows*users.Width())}
		for i := range uint64(rows) {
			batch.IDs = append(batch.IDs, users.ID(keyOf(i)))
		}
		held += rows
		before := cpuSpentBy(node)
		_, err := publisher.Publish(c.ctx, batch)
		c.must(err)
		c.awaitRowsOnOrigin(node, held)
		publish = cpuSpentBy(node) - before
		node.Kill()
		c.must(node.Start())
		c.awaitReadyz(node)
		c.awaitRowsOnOrigin(node, held)
		return publish, cpuSpentBy(node)
	}
	usualPublish, usualRestart := cost(func(uint64) row.Key { return row.Key(rand.Uint64() / 6 * 6) }) // all in one partition too
	chosenPublish, chosenRestart := cost(func(i uint64) row.Key { return row.Key(6<<60 + 6*i) })
	t.Logf("CPU of %s for %d rows: to publish %v, and with chosen ids %v; to restart %v, and %v", node.Name, rows, usualPublish, chosenPublish, usualRestart, chosenRestart)
	if chosenPublish > 5*usualPublish+2*time.Second || chosenRestart > 5*usualRestart+2*time.Second {
		t.Error("chosen ids cost far more than others, and do so again at each start")
	}
}

func (c cluster) awaitRowsOnOrigin(node *local.Process, rows float64) {
	c.t.Helper()
	c.await(func() error {
		if held := c.metric(node, "freshet_rows"); held < rows {
			return fmt.Errorf("%s has %v of %v rows", node.Name, held, rows)
		}
		return nil
	})
}
