package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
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
		logs := map[string]string{}
		for _, node := range c.Origins {
			logs[node.Name] = node.Log(wholeLog)
		}
		told, err := origin.Explain(c.ctx, "items", idOf(number))
		c.must(err)
		asia := told.Regions[0]
		if told.Origin.Version != trainer.latest(rowName{"items", idOf(number)}).version {
			t.Fatalf("the origin's version is wrong: %v", told)
		}
		c.checkSilence(told, logs)
		if len(asia.Relays) < 2 || asia.Current || asia.Relays[0].Found || asia.QueuedAt != told.Origin.Node ||
			asia.DueIn.AsDuration() < 10*time.Minute-testTimeout || asia.DueIn.AsDuration() > 10*time.Minute {
			return fmt.Errorf("the row is not waiting: %v", told)
		}
		return nil
	})
}

// checkSilence fails the test if a relay is silent though its connection to the asking node lasted
// the whole question. logs are the origin's from before that. A machine that stalls breaks connections.
func (c cluster) checkSilence(told *freshetv1.ExplainResponse, logs map[string]string) {
	for _, node := range c.Origins {
		for _, relay := range told.Regions[0].Silent {
			up, down := "msg=connected peer="+relay+" ", "msg=disconnected peer="+relay+" "
			before, after := logs[node.Name], node.Log(wholeLog)
			lasted := strings.LastIndex(before, up) > strings.LastIndex(before, down) && strings.Count(after, down) == strings.Count(before, down)
			if lasted && node.Name == told.Origin.Node {
				c.t.Fatalf("%s is connected, and counts as silent: %v", relay, told)
			}
		}
	}
}

const wholeLog = 10_000 // lines
