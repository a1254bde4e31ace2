package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const tightBudget config.Rate = 400e3

// outrun trains without a pause until every region lacks several steps' worth of rows.
// Where the machine is too slow for steps to get ahead of the link, it goes on with whole tables.
func (c cluster) outrun(t *trainer) {
	c.t.Helper()
	steps, rows := 25, rowsInBatch
	c.await(func() error {
		for range steps { // enough to change most rows again while they wait
			c.must(t.change(c.ctx, rows))
		}
		steps, rows = 3, rowsInTable
		return c.checkBacklogs(func(rows uint64) bool { return rows > 10*rowsInBatch })
	})
}

func (c cluster) checkBacklogs(wanted func(rows uint64) bool) error {
	for _, region := range c.status().Regions {
		if !wanted(region.BacklogRows) {
			return fmt.Errorf("%s has a backlog of %d rows", region.Name, region.BacklogRows)
		}
	}
	return nil
}

func TestHostsEqualATrainerThatOutranTheBudget(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Shards, plan.Budget = []string{"asia", "europe"}, 2, tightBudget
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	ranker := newRanker(c.reader("asia"), trainer)
	stopRanking := c.inBackground(func() error { return ranker.step(c.ctx) })

	c.outrun(trainer)
	c.awaitEqual(trainer)
	c.await(func() error { return c.checkBacklogs(func(rows uint64) bool { return rows == 0 }) })
	if stopRanking(); ranker.found == 0 {
		t.Error("the ranker never found a row")
	}
}

// The ranker must get a right answer to every lookup throughout.
func TestHostsEqualTheTrainerAfterANodeOfEachRoleIsKilled(t *testing.T) {
	plan := smallest()
	plan.Shards, plan.Copies, plan.Budget = 2, 2, tightBudget
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	ranker := newRanker(c.reader("europe"), trainer)
	stopRanking := c.inBackground(func() error { return ranker.step(c.ctx) })
	c.outrun(trainer)

	leader := c.status().Groups[0].Leader
	index := slices.IndexFunc(c.Origins, func(p *local.Process) bool { return p.Name == leader })
	for _, victim := range []*local.Process{c.Origins[max(index, 0)], c.Relays["europe"][0], c.Hosts[0]} {
		stopTraining := c.inBackground(func() error { return trainer.step(c.ctx) })
		time.Sleep(300 * time.Millisecond) // so that the kill meets a publish
		victim.Kill()
		stopTraining()
		c.outrun(trainer)
		c.must(victim.Start())
		c.outrun(trainer)
	}
	c.awaitEqual(trainer)
	if stopRanking(); ranker.found == 0 {
		t.Error("the ranker never found a row")
	}
}

func TestAcknowledgedRowsSurviveKillingEveryNode(t *testing.T) {
	plan := smallest()
	plan.Budget = tightBudget
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.outrun(trainer)
	c.Stop()
	for _, process := range c.Processes() {
		c.must(process.Start())
	}
	c.must(trainer.step(c.ctx))
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitEqual(trainer)
}

func TestABudgetChangesWithoutARestart(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(c.SetBudget(c.ctx, "europe", config.MinimumBudget))
	// At the low budget this takes over ten minutes, far longer than the test may.
	layer := make([]float32, 2<<20)
	for i := range layer {
		layer[i] = trainer.random.Float32()
	}
	c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{1}, Values: client.Encode(nil, client.FP32, layer)}))
	time.Sleep(2 * time.Second)
	if trainer.checkHost(c.ctx, c.Hosts[0].Address, c.As(trust.Reader)) == nil {
		t.Fatalf("8 MiB crossed a link of %s at once", config.MinimumBudget)
	}
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitEqual(trainer)
}

func TestTheLargestDenseLayerArrivesWhole(t *testing.T) {
	// Under the race detector, on two cores, copying this layer stalls nodes for longer
	// than an election allows. The other tests send smaller layers under it.
	plan := smallest()
	plan.Binary = plainBinary
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	layer := make([]float32, 64<<20/4)
	for i := range layer {
		layer[i] = float32(i)
	}
	c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{7}, Values: client.Encode(nil, client.FP32, layer)}))
	reader := c.reader("europe")
	c.await(func() error {
		rows, err := reader.Lookup(c.ctx, "tower", []uint64{7})
		if err != nil || !rows.Found[0] {
			return errors.Join(err, errors.New("the layer has not arrived"))
		}
		c.must(trainer.checkPublished(rowName{"tower", 7}, state{rows.Versions[0], rows.Value(0)}))
		return nil
	})
}

func TestFiveOriginNodesShareTheLead(t *testing.T) {
	plan := smallest()
	plan.Origins = 5
	plan.Settings = strings.NewReplacer("partitions: 6", "partitions: 10", "groups: 3", "groups: 5").Replace(settings)
	c := start(t, plan)
	c.await(func() error {
		leaders := map[string]bool{}
		for _, group := range c.status().Groups {
			leaders[group.Leader] = true
			if len(group.Members) != 3 {
				return fmt.Errorf("group %d has members %v", group.Group, group.Members)
			}
		}
		if len(leaders) != 5 || leaders[""] {
			return fmt.Errorf("five groups are led by %v", leaders)
		}
		return nil
	})
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.Origins[3].Kill()
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestAReplacedTrainerIsFenced(t *testing.T) {
	c := start(t, smallest())
	old := c.publisher("trainer")
	trainer := newTrainer(old)
	c.must(trainer.step(c.ctx))
	trainer.publisher = c.publisher("trainer")
	c.must(trainer.step(c.ctx))

	late := client.Batch{Table: "items"}
	for number := range rowsInTable {
		late.Deletes = append(late.Deletes, idOf(number))
	}
	if _, err := old.Publish(c.ctx, late); !errors.Is(err, client.ErrFenced) {
		t.Fatalf("the replaced trainer got %v", err)
	}
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

func TestReadersMoveFromAStalledHost(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.Dedicated = 2, true // so that only the other host can answer
	c := start(t, plan)
	reader := c.reader("europe")
	for i, stalled := range c.Hosts {
		c.must(stalled.Signal(syscall.SIGSTOP))
		time.Sleep(100 * time.Millisecond) // a signal takes a moment to stop every thread
		for range 20 {
			rows, err := reader.Lookup(c.ctx, "users", []uint64{1, 2, 3, 1})
			c.must(err)
			if other := c.Hosts[1-i].Name; slices.ContainsFunc(rows.Hosts, func(host string) bool { return host != other }) {
				t.Fatalf("with %s stalled, the answers came from %v", stalled.Name, rows.Hosts)
			}
		}
		c.must(stalled.Signal(syscall.SIGCONT))
	}
}
