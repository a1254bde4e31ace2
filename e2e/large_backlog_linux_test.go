package e2e

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// The origin is restarted while a region lacks all the rows of one partition. The link is sound and has room.
// That is as many as docs/sizing.md gives a partition. They are narrow, so that the test needs only about 6 GB.
func TestARegionWithALargeBacklogIsFedAfterTheOriginRestarts(t *testing.T) {
	largeBacklogAfterARestart(t, 12_200_000)
}

// The control.
func TestARegionWithASmallBacklogIsFedAfterTheOriginRestarts(t *testing.T) {
	largeBacklogAfterARestart(t, 200_000)
}

func largeBacklogAfterARestart(t *testing.T, rows int) {
	if !*heavy {
		t.Skip("it takes minutes and 6 GB: run it with -heavy")
	}
	plan := smallest()
	plan.Binary, plan.Cuttable, plan.TLS, plan.Copies = plainBinary, true, false, 0
	plan.Settings = "cluster: e2e\npartitions: 1\ngroups: 1\ntables:\n  - {name: items, format: fp16, dimension: 1}"
	c := start(t, plan)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Minute)
	defer cancel()
	c.ctx = ctx

	c.SetCut("europe", c.Origins, true)
	publisher, ids := c.publisher("trainer"), make([]uint64, 100_000)
	values := client.Encode(nil, client.FP16, make([]float32, len(ids)))
	for first := 0; first < rows; first += len(ids) {
		for i := range ids {
			ids[i] = uint64(first + i)
		}
		_, err := publisher.Publish(ctx, client.Batch{Table: "items", IDs: ids, Values: values})
		c.must(err)
	}
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(c.Origins...)
	c.resume() // no relay can witness this cold start from behind the cut
	c.await(func() error {
		_, err := publisher.Publish(ctx, client.Batch{Table: "items", IDs: ids[:1], Values: values[:2]})
		return err
	})

	relays := c.Relays["europe"]
	hangUps := func() (count int) {
		for _, node := range c.Origins {
			most := 0
			for _, relay := range relays {
				own := 0
				for line := range strings.Lines(relay.Log(100_000)) {
					if strings.Contains(line, "peer="+node.Name) && strings.Contains(line, "nothing heard") {
						own++
					}
				}
				most = max(most, own)
			}
			count = max(count, most)
		}
		return count
	}
	// A busy machine can stretch one silence over several hang-ups, so the origin must also have had ample CPU.
	const mostHangUps, ampleSeconds = 6, 60
	before, busyBefore, healed := hangUps(), largeBacklogBusy(t, c.Origins), time.Now()
	c.SetCut("europe", c.Origins, false)
	for c.metric(relays[0], "freshet_rows")+c.metric(relays[1], "freshet_rows") == 0 {
		time.Sleep(time.Second)
		c.must(ctx.Err())
		if count, busy := hangUps()-before, largeBacklogBusy(t, c.Origins)-busyBefore; count >= mostHangUps && busy >= ampleSeconds {
			t.Fatalf("%v after the link was healed no row has crossed. A relay has hung up on a silent origin node %d times, and the origin has used %.0f s of CPU",
				time.Since(healed).Round(time.Second), count, busy)
		}
	}
	t.Logf("rows flow %v after the link was healed, after %d hang-ups and %.0f s of CPU",
		time.Since(healed).Round(time.Second), hangUps()-before, largeBacklogBusy(t, c.Origins)-busyBefore)
}

// largeBacklogBusy returns the seconds of CPU that the nodes have used. It asks the kernel, since a node that is stuck has no metrics.
func largeBacklogBusy(t *testing.T, nodes []*local.Process) (seconds float64) {
	for _, node := range nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.ID()))
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut(string(stat), ") ")
		ticks, _ := strconv.ParseFloat(strings.Fields(rest)[11], 64)
		seconds += ticks / 100
	}
	return seconds
}
