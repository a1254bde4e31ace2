package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
)

func TestVerifyReportsWhatAnOverrideLostUntilItIsPublishedAgain(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	publish := func(weight float32, ids, deletes []uint64) {
		batch := client.Batch{Table: "users", IDs: ids, Deletes: deletes}
		for range ids {
			batch.Values = client.Encode(batch.Values, client.FP32, []float32{1, 2, 3, weight})
		}
		c.must(trainer.publish(c.ctx, batch))
	}
	const changed, deleted, added, untouched = 1, 2, 3, 4
	// The survivor has these, since no quorum can do without it.
	survivor, others := c.Origins[0], c.Origins[1:]
	others[0].Kill()
	publish(1, []uint64{changed, deleted, untouched}, nil)
	c.must(others[0].Start())
	c.awaitWhole()

	survivor.Kill()
	publish(2, []uint64{changed, added}, []uint64{deleted})
	c.awaitEqual(trainer)
	others[0].Kill()
	others[1].Kill()
	c.must(survivor.Start())
	c.checkStuck(trainer.publisher, "freshet override")
	c.mustCommand("override", "--accept-data-loss")
	c.must(others[0].Start())
	c.must(others[1].Start())
	c.awaitWhole()

	// Training goes on, in every group, but on other rows.
	trainer.publisher = c.publisher("restarted")
	var elsewhere []uint64
	for id := range uint64(100) {
		elsewhere = append(elsewhere, 100+id)
	}
	publish(3, elsewhere, nil)
	c.awaitServed(elsewhere)
	for range 2 { // it is no mend, so it is still so the second time
		output, err := c.command("verify")
		if lost := countLost(output); err == nil || lost != 2 || !strings.Contains(output, "publish the whole model again") {
			t.Fatalf("verify found %d lost rows, of a change and a delete (%v):\n%s", lost, err, output)
		}
	}

	if rows, err := c.reader("europe").Lookup(c.ctx, "users", []uint64{added}); err != nil || rows.Value(0) != nil {
		t.Errorf("a row that the origin never had outlived an audit (%v)", err)
	}

	publish(4, []uint64{changed, added}, []uint64{deleted})
	c.awaitEqual(trainer)
	c.mustCommand("verify")
}

func (c cluster) awaitServed(users []uint64) {
	reader := c.reader("europe")
	c.await(func() error {
		rows, err := reader.Lookup(c.ctx, "users", users)
		for i := 0; err == nil && i < len(users); i++ {
			if rows.Value(i) == nil {
				err = fmt.Errorf("user %d has not arrived", users[i])
			}
		}
		return err
	})
}

func countLost(output string) (rows int) {
	for _, match := range regexp.MustCompile(`hold (\d+) row`).FindAllStringSubmatch(output, -1) {
		count, _ := strconv.Atoi(match[1])
		rows += count
	}
	return rows
}
