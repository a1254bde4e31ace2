package e2e

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// errorOfStep is what a step adds to the rows of trueItems, whose mean square is 0.01.
func errorOfStep(step float64) float64 { return step * step / 12 / 0.01 }

func isAbout(got *float64, want float64) bool {
	return got != nil && math.Abs(*got-want) <= 0.2*want+1e-9
}

// awaitTable waits until the status of items, from each of some origin nodes, passes a test.
func (c cluster) awaitTable(nodes []*local.Process, what string, passes func(*freshetv1.TableStatus) bool) {
	c.t.Helper()
	for _, node := range nodes {
		operator := freshetv1.NewOperatorServiceClient(c.dial(node.Address))
		c.await(func() error {
			status, err := operator.Status(c.ctx, &freshetv1.StatusRequest{})
			for _, table := range status.GetTables() {
				if table.Name == "items" && passes(table) {
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("%s does not show %s, but %v", node.Name, what, status.GetTables()))
		})
	}
}

func TestTheRoundingErrorStaysUntilTheRowsArePublishedAgain(t *testing.T) {
	const coarse, fine, rows = 0x1p-7, 0x1p-9, 4000
	plan := smallest()
	// Two of the nodes are not in group 0. With this target, relays report lookups twice a second.
	plan.Origins, plan.Settings = 5, settings+"\nstaleness: {target: 20s, bound: 10m}"
	c := start(t, plan)
	publisher, reader, batch := c.publisher("trainer"), c.reader("europe"), trueItems(rows, 1)
	roundTo := func(step float64) {
		c.roundTableTo("items", step)
		c.awaitGridStep(publisher, "items", step)
	}
	publishFirst := func(count int) {
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "items", IDs: batch.IDs[:count], Weights: batch.Weights[:count*128]})
		c.must(err)
	}
	expect := func(step, stored, lookedUp float64) {
		t.Helper()
		c.awaitTable(c.Origins, fmt.Sprintf("step %v and errors of %.3g and %.3g", step, stored, lookedUp), func(table *freshetv1.TableStatus) bool {
			return isAbout(table.Step, step) && isAbout(table.RoundingError, stored) && isAbout(table.LookupRoundingError, lookedUp)
		})
	}
	// Only the first hundred rows are looked up.
	defer c.inBackground(func() error {
		_, _ = reader.Lookup(c.ctx, "items", batch.IDs[:100]) // other tests judge the answers
		time.Sleep(20 * time.Millisecond)
		return nil
	})()

	roundTo(coarse)
	publishFirst(rows)
	roundTo(fine)
	expect(fine, errorOfStep(coarse), errorOfStep(coarse))

	publishFirst(rows / 2)
	halfAndHalf := (errorOfStep(coarse) + errorOfStep(fine)) / 2
	expect(fine, halfAndHalf, errorOfStep(fine))

	// After a restart nothing in the file tells of a step.
	roundTo(0)
	for _, node := range c.Origins {
		node.Kill()
	}
	for _, node := range c.Origins {
		c.must(node.Start())
	}
	expect(0, halfAndHalf, errorOfStep(fine))
	c.awaitStatus(`items +exact +none +\d{3}e-6 +3\d\.\de-6\n`)
	c.await(func() error {
		if got := c.metric(c.leaderOf(0), `freshet_table_rounding_error{table="items"}`); !isAbout(&got, halfAndHalf) {
			return fmt.Errorf("the metric is %v", got)
		}
		return nil
	})

	publishFirst(rows)
	expect(0, 0, 0)

	odd := c.Origins[4]
	c.restartEdited([]*local.Process{odd}, "precision: exact", "precision: auto")
	c.awaitStatus(`WARNING .*has items at precision .*` + odd.Name + `|WARNING ` + odd.Name + `: has items at precision auto`)
}

func TestTheStatusSaysWhenAutoIsHeldAtItsLimit(t *testing.T) {
	plan := smallest()
	plan.Settings, plan.Budget = strings.Replace(autoSettings, "precision: auto", "precision: auto, max_step: 2^-11", 1), thinBudget
	c := start(t, plan)
	w := c.newWalker()
	trainUntil := func(held bool) {
		c.awaitTable(c.Origins[:1], fmt.Sprint("held_at_limit ", held), func(table *freshetv1.TableStatus) bool {
			w.step()
			return table.HeldAtLimit == held && (!held || table.GetStep() == 0x1p-11)
		})
	}
	trainUntil(true)
	c.must(c.SetBudget(c.ctx, "europe", roomyBudget))
	trainUntil(false)
}
