package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// Two things are checked. The bytes that pass between the processes show gross overspending, whatever the
// nodes say. The shares that nodes report show even a slight one: they must never add up to more than the budget.

// checkCarried fails if the origin sends more to the regions than a budget allows, for a while that begins with an event.
func (c cluster) checkCarried(budget config.Rate, event func(), regions ...string) {
	c.t.Helper()
	const window = 10 * time.Second
	carried := func() (bytes float64) {
		for _, region := range regions {
			bytes += float64(c.Carried(region))
		}
		return bytes
	}
	began, before := time.Now(), carried()
	event()
	// Stopping a second short leaves room for bytes that were sent before the start, and counted after it.
	time.Sleep(time.Until(began.Add(window - time.Second)))
	bytes := carried() - before
	windows := math.Ceil(float64(time.Since(began)+time.Second/2) / float64(window))
	if allowed := windows * window.Seconds() * float64(budget) / 8; bytes > allowed || bytes == 0 {
		c.t.Fatalf("%.0f bytes went to %v in %v, and the budget allows %.0f", bytes, regions, time.Since(began), allowed)
	}
}

// awaitShares waits until the shares of some nodes have settled, and come to at least a part of a link's budget.
// It fails as soon as they come to more than all of it.
func (c cluster) awaitShares(nodes []*local.Process, to string, budget config.Rate, part float64) {
	c.t.Helper()
	read := func() (shares []float64) {
		for _, node := range nodes {
			shares = append(shares, 8*c.metric(node, fmt.Sprintf("freshet_link_share_bytes_per_second{to=%q}", to)))
		}
		return shares
	}
	var last []float64
	var since time.Time
	c.await(func() error {
		// Nodes are asked in turn, so a share that is on the move could be counted twice.
		shares := read()
		if !slices.Equal(shares, last) {
			last, since = shares, time.Now()
			return fmt.Errorf("the shares of the link to %s are changing", to)
		}
		var sum float64
		for _, share := range shares {
			sum += share
		}
		if sum > float64(budget) {
			c.t.Fatalf("the shares of the link to %s are %.0f, and its budget is %.0f", to, shares, budget)
		}
		if sum < part*float64(budget) || time.Since(since) < 2*time.Second {
			return fmt.Errorf("the shares of the link to %s are %.0f of %.0f", to, shares, budget)
		}
		return nil
	})
}

// awaitBudget waits until each of some nodes says that a link's budget is in force.
func (c cluster) awaitBudget(nodes []*local.Process, to string, budget config.Rate) {
	c.t.Helper()
	for _, node := range nodes {
		c.await(func() error {
			if got := 8 * c.metric(node, fmt.Sprintf("freshet_link_budget_bytes_per_second{to=%q}", to)); got != float64(budget) {
				return fmt.Errorf("%s has a budget of %.0f to %s, and not %.0f", node.Name, got, to, budget)
			}
			return nil
		})
	}
}

// publishNoise publishes rows that cannot be coded smaller, and that keep a tight link full for minutes.
func (c cluster) publishNoise(publisher *client.Publisher) {
	batch := client.Batch{Table: "items"}
	weights := make([]float32, 128)
	for number := range 30_000 {
		for i := range weights {
			weights[i] = float32(rand.NormFloat64())
		}
		batch.IDs, batch.Values = append(batch.IDs, idOf(number)), client.Encode(batch.Values, client.FP16, weights)
	}
	_, err := publisher.Publish(c.ctx, batch)
	c.must(err)
}

func TestALinkKeepsItsBudgetThroughARestartAndAnEdit(t *testing.T) {
	plan := smallest()
	plan.Budget, plan.Cuttable = 2*tightBudget, true
	c := start(t, plan)
	checkShares := func(budget config.Rate) {
		t.Helper()
		c.awaitWhole()
		c.awaitShares(c.Origins, "europe", budget, 0.9)
		c.awaitShares(c.Relays["europe"], local.OriginSite, budget, 0.9)
	}
	checkShares(plan.Budget)
	c.publishNoise(c.publisher("trainer"))
	c.checkCarried(plan.Budget, func() {
		c.Origins[0].Kill()
		c.awaitShares(c.Origins[1:], "europe", plan.Budget, 0.6)
		c.must(c.Origins[0].Start())
	}, "europe")
	checkShares(plan.Budget)

	c.must(c.SetBudget(c.ctx, "europe", tightBudget))
	c.awaitBudget(c.Origins, "europe", tightBudget)
	c.awaitBudget(c.Relays["europe"], local.OriginSite, tightBudget)
	c.checkCarried(tightBudget, func() { checkShares(tightBudget) }, "europe")
}

func TestAllLinksTogetherKeepTheEgressBudget(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Budget, plan.Cuttable = []string{"asia", "europe"}, 20*tightBudget, true
	c := start(t, plan)
	const egress = 2 * tightBudget
	c.restartEdited(c.Origins, "\norigin:", fmt.Sprintf("\norigin:\n  egress: %s", egress))
	c.awaitWhole()
	// With no limit at all, the rows cross while they are being published. Only the outer window sees that.
	c.checkCarried(egress, func() {
		c.publishNoise(c.publisher("trainer"))
		c.checkCarried(egress, func() {}, plan.Regions...)
	}, plan.Regions...)
}

func TestRelaysLendEachOtherNoMoreThanTheBudget(t *testing.T) {
	plan := smallest()
	plan.Regions = []string{"asia", "europe"}
	c := start(t, plan)
	const budget config.Rate = 10e6
	relays := c.Relays["europe"]
	c.restartEdited(slices.Concat(c.Origins, c.Relays["asia"], relays), "\nlinks:", fmt.Sprintf("\nlinks:\n  - {from: europe, to: asia, budget: %s}", budget))
	for _, relay := range relays {
		c.awaitReadyz(relay)
	}
	c.awaitShares(relays, "asia", budget, 0.97)

	relays[0].Kill()
	c.awaitShares(relays[1:], "asia", budget, 0.9)
	c.must(relays[0].Start())
	c.awaitReadyz(relays[0])
	c.await(func() error {
		c.awaitShares(relays, "asia", budget, 0.97)
		if share := 8 * c.metric(relays[0], `freshet_link_share_bytes_per_second{to="asia"}`); share < 0.45*float64(budget) {
			return fmt.Errorf("%s has got back only %.0f of the link", relays[0].Name, share)
		}
		return nil
	})
}
