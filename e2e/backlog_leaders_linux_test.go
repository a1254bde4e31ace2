package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// A partition of docs/sizing.md has 12 million rows, and on full links about a fifth of them are always
// waiting for each of four regions. They have bases, and are in no order. Training goes on, and the leader is killed.
func TestAFailoverSettlesWithTheUsualBacklog(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	settleWithABacklog(t, 2_400_000, true, killTheLeaderOfABacklog)
}

// The control.
func TestAFailoverSettlesWithAFifthOfTheUsualBacklog(t *testing.T) {
	settleWithABacklog(t, 480_000, true, killTheLeaderOfABacklog)
}

// The regions lack half of the rows, as in a first load.
func TestAFailoverSettlesWhileRegionsHaveALargeBacklog(t *testing.T) {
	settleWithABacklog(t, 6_000_000, false, killTheLeaderOfABacklog)
}

// The same with no fault at all: an operator drops another table, which is empty.
func TestADropSettlesWhileRegionsHaveALargeBacklog(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	settleWithABacklog(t, 6_000_000, false, dropBesideABacklog)
}

// The control.
func TestAFailoverSettlesWhileRegionsHaveASmallBacklog(t *testing.T) {
	settleWithABacklog(t, 1_000_000, false, killTheLeaderOfABacklog)
}

func dropBesideABacklog(c cluster) { c.must(c.origin().Drop(c.ctx, "old")) }

func killTheLeaderOfABacklog(c cluster) {
	terms := termsOfABacklog(c.Origins)
	for _, node := range c.Origins {
		if strings.HasSuffix(terms[len(terms)-1], node.Name) {
			node.Kill()
		}
	}
}

// termsOfABacklog lists when each term began, and who led it. It reads the logs, since a node that is stuck has no metrics.
func termsOfABacklog(nodes []*local.Process) (terms []string) {
	for _, node := range nodes {
		for line := range strings.Lines(node.Log(100_000)) {
			if strings.Contains(line, "msg=leading") {
				terms = append(terms, strings.Fields(line)[0]+" "+node.Name)
			}
		}
	}
	slices.Sort(terms)
	return terms
}

// settleWithABacklog leaves each region lacking so many rows. If they are rewritten, the regions first get their old values.
func settleWithABacklog(t *testing.T, rows int, rewritten bool, event func(cluster)) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	plan := smallest()
	plan.Binary, plan.TLS, plan.Copies = plainBinary, false, 0
	plan.Regions = []string{"europe", "america", "asia", "africa"}
	const partOfALink = 10e6 // a partition's, in docs/sizing.md
	if !rewritten {
		plan.Budget = partOfALink
	}
	plan.Settings = `cluster: e2e
partitions: 1
groups: 1
tables:
  - {name: items, format: fp16, dimension: 128}
  - {name: old, format: fp16, dimension: 128, retired: true}`
	c := start(t, plan)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	c.ctx = ctx

	const step = 10_000
	weights := make([]float32, 128*step)
	for i := range weights {
		weights[i] = float32(rand.NormFloat64())
	}
	values := client.Encode(nil, client.FP16, weights)
	order := make([]uint64, rows)
	for i := range order {
		order[i] = uint64(i)
	}
	publish := func(ctx context.Context, publisher *client.Publisher, first int) error {
		_, err := publisher.Publish(ctx, client.Batch{Table: "items", IDs: order[first:][:step], Values: values})
		return err
	}
	loader := c.publisher("loader")
	publishAll := func() {
		for first := 0; first < rows; first += step {
			c.must(publish(ctx, loader, first))
		}
	}
	publishAll()
	if rewritten {
		for _, region := range plan.Regions {
			c.await(func() error {
				if held := c.metric(c.Relays[region][0], "freshet_rows"); int(held) < rows {
					return fmt.Errorf("%s has %.0f rows", region, held)
				}
				return nil
			})
		}
		for _, region := range plan.Regions {
			c.must(c.SetBudget(ctx, region, partOfALink))
		}
		rand.Shuffle(rows, func(i, j int) { order[i], order[j] = order[j], order[i] })
		publishAll()
	}

	// Sixteen trainers each wait for one batch at a time. Their 40,000 rows a second are less than a group of docs/sizing.md takes.
	const trainers, period = 16, 4 * time.Second
	training, stopTraining := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopTraining()
	for i := range trainers {
		publisher := c.publisher(fmt.Sprint("trainer-", i))
		running.Go(func() {
			time.Sleep(period / trainers * time.Duration(i))
			for training.Err() == nil {
				began := time.Now()
				_ = publish(training, publisher, i*step) // it fails only when the test ends
				time.Sleep(period - time.Since(began))
			}
		})
	}

	// received asks the kernel how many megabytes each region's first relay has read, from its link or from its sibling.
	received := func() (byRegion []float64) {
		for _, region := range plan.Regions {
			counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", c.Relays[region][0].ID()))
			c.must(err)
			var bytes float64
			_, err = fmt.Sscanf(string(counts), "rchar: %f", &bytes)
			c.must(err)
			byRegion = append(byRegion, bytes/1e6)
		}
		return byRegion
	}
	const span, ampleMegabytes = 20 * time.Second, 5 // a full link carries 25
	steady := func() bool {
		terms, before := len(termsOfABacklog(c.Origins)), received()
		time.Sleep(span)
		changes, crossed := len(termsOfABacklog(c.Origins))-terms, received()
		for i := range crossed {
			crossed[i] -= before[i]
		}
		t.Logf("in %v: %d changes of leader, and %.1f MB reached the regions", span, changes, crossed)
		return changes == 0 && slices.Min(crossed) > ampleMegabytes
	}
	if !steady() {
		t.Skip("the cluster is not steady even before the event: the machine is too busy")
	}
	before, began := len(termsOfABacklog(c.Origins)), time.Now()
	event(c)
	settled := false
	for i := 0; i < 6 && !settled; i++ {
		settled = steady()
	}
	if terms := termsOfABacklog(c.Origins)[before:]; !settled || len(terms) > 1 {
		t.Errorf("in %v the group has changed its leader %d times. Settled: %t\n%s",
			time.Since(began).Round(time.Second), len(terms), settled, strings.Join(terms, "\n"))
	}
}
