package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

func (c cluster) awaitExplanation(id uint64, phrases ...string) {
	c.t.Helper()
	c.await(func() error {
		output, err := c.command("explain", "items", fmt.Sprint(id))
		for _, phrase := range phrases {
			if !strings.Contains(output, phrase) {
				err = errors.Join(err, fmt.Errorf("no %q in:\n%s", phrase, output))
			}
		}
		return err
	})
}

func TestExplainTellsOfARowThatIsCurrentWaitingOrOutOfReach(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Cuttable = []string{"asia", "europe"}, true
	c := start(t, plan)
	trainer, origin := newTrainer(c.publisher("trainer")), c.origin()
	write := func(id uint64) uint64 {
		name := rowName{"items", id}
		c.must(trainer.publish(c.ctx, client.Batch{Table: "items", IDs: []uint64{id}, Values: client.Encode(nil, client.FP16, trainer.nudge(name, 128))}))
		return trainer.latest(name).version
	}
	c.awaitExplanation(7, "not found", "asia is up to date", "europe is up to date")
	c.awaitExplanation(7, fmt.Sprint(write(7)), "asia is up to date", "europe is up to date")

	// The origin may send this change into a dead connection, and then believes that asia has it.
	c.SetCut("asia", c.Origins, true)
	write(7)
	if output, err := c.command("explain", "items", "7"); err != nil || !strings.Contains(output, "asia does not answer") {
		t.Errorf("with asia cut off: %v: %s", err, output)
	}
	write(7)
	c.awaitExplanation(7, "europe is up to date", "is not known: the row is queued at origin-", "due in")
	c.SetCut("asia", c.Origins, false)
	c.awaitExplanation(7, "asia is up to date")
	var broken int
	c.await(func() error {
		broken = c.brokenConnections()
		told, err := origin.Explain(c.ctx, "items", idOf(bulkRows-1))
		if err == nil && len(told.Regions[0].Silent) > 0 {
			err = fmt.Errorf("a relay has not connected again: %v", told)
		}
		return err
	})

	// Minutes' worth of rows for the thinnest link: most are waiting, and the questions must get past them.
	c.must(c.SetBudget(c.ctx, "asia", 100e3))
	batch := client.Batch{Table: "items"}
	for number := range bulkRows {
		batch.IDs = append(batch.IDs, idOf(number))
		batch.Values = client.Encode(batch.Values, client.FP16, trainer.nudge(rowName{"items", idOf(number)}, 128))
	}
	c.must(trainer.publish(c.ctx, batch))
	number := bulkRows
	c.await(func() error {
		number--
		told, err := origin.Explain(c.ctx, "items", idOf(number))
		c.must(err)
		asia := told.Regions[0]
		if told.Origin.Version != trainer.latest(rowName{"items", idOf(number)}).version {
			t.Fatalf("the origin's version is wrong: %v", told)
		}
		if len(asia.Relays) < 2 && c.brokenConnections() == broken {
			t.Fatalf("a relay that is connected counts as silent: %v", told)
		}
		if len(asia.Relays) < 2 || asia.Current || asia.Relays[0].Found || asia.QueuedAt != told.Origin.Node ||
			asia.DueIn.AsDuration() < 10*time.Minute-patience || asia.DueIn.AsDuration() > 10*time.Minute {
			return fmt.Errorf("the row is not waiting: %v", told)
		}
		return nil
	})
}

// brokenConnections counts the feeds' connections that the origin has lost. A machine that stalls breaks some.
func (c cluster) brokenConnections() (count int) {
	for _, node := range c.Origins {
		count += strings.Count(node.Log(10_000), "msg=disconnected")
	}
	return count
}
