package e2e

import (
	"fmt"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/network"
)

// Six relays in each region of a mesh share the least budget. They must connect, and connect again after a cut.
func TestRelaysGetTheirConnectionsBackOnTheLeastBudget(t *testing.T) {
	toAsia, across := network.Link{From: wireOrigin, To: "asia"}, network.Link{From: "europe", To: "asia"}
	r := startWireRig(t, wirePlan{
		regions: []string{"europe", "asia"}, shards: 3, budgets: wireBothWays(100e3, wireToEurope, toAsia, across), settings: "partitions: 12",
	})
	began := r.now()
	var heals []func() error
	for link := range wireBothWays(0, wireToEurope, across) {
		heal, err := r.wan.Cut(link)
		r.must(err)
		heals = append(heals, heal)
	}
	time.Sleep(6 * time.Second)
	for _, heal := range heals {
		r.must(heal())
	}

	const rows = 50
	_, err := r.publisher("trainer").Publish(r.ctx, wireNoise(0, rows))
	r.must(err)
	r.await(func(status *freshetv1.StatusResponse) error {
		for _, region := range status.Regions {
			if region.RelaysUp < region.Relays || region.Rows < rows {
				return fmt.Errorf("%s has %d relays up, and %d rows: %v", region.Name, region.RelaysUp, region.Rows, status.Warnings)
			}
		}
		return nil
	})
	for link := range r.budgets {
		r.checkBudget("through the cut", link, began)
	}
}
