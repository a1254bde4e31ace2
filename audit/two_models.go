//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/client"
)

// adsTable is the second model's table that the checkers read. Its bound is shorter than the base model's.
var adsTable = table{name: "items@ads", format: "fp32", precision: "exact", dimension: 8, rows: 600, bound: 15 * second}

// The second model's other table only fills its share of the links.
const (
	wideRows      = 3000
	wideDimension = 256
)

// withAds widens the links, so that the base model's share is what it has in other scenarios.
func withAds(l *layout) { l.ads, l.budget, l.egress = true, l.budget*3/2, l.egress*3/2 }

func adsConfiguration() string {
	return fmt.Sprintf(`models:
  - name: ads
    share: 33%%
    staleness: {target: 8s, bound: %v}
    tables:
      - %s
      - {name: wide, format: fp32, dimension: %d, precision: exact}
`, adsTable.bound, adsTable.yaml(), wideDimension)
}

func (r *run) trainAds(ctx context.Context) {
	random, table := r.stream("ads"), r.model.indexOf(adsTable)
	r.trainInSteps(ctx, "ads/trainer", table, func(bool) step { return r.healthyStep(random, r.model.draw(random, table, 10)) })
}

// overloadAds publishes 2.4 Mbit/s of noise to the second model, until it is stopped.
func (r *run) overloadAds() (stop func()) {
	r.fault("overload")
	ctx, cancel := context.WithCancel(r.ctx)
	random := r.stream("overload")
	p := get(client.NewPublisher(ctx, addresses(r.origins()), "ads/overload", r.as("trainer")))
	wait := r.inBackground(func() {
		for next := uint64(0); sleep(ctx, 100*time.Millisecond); {
			batch := client.Batch{Table: "wide@ads"}
			for range 30 {
				batch.IDs = append(batch.IDs, next%wideRows)
				next++
			}
			for range len(batch.IDs) * wideDimension {
				batch.Weights = append(batch.Weights, float32(random.NormFloat64()))
			}
			p.Publish(ctx, batch)
		}
	})
	return r.ending("overload", "of ads", cancel, wait, func() { p.Close() })
}

// twoModels follows docs/releases.md. Each model is held to its own bound throughout.
func twoModels(r *run) {
	stop := r.overloadAds()
	defer stop()
	before := r.adsRefusals.Load()
	hold(r.layout.bound+15*second, r.served("P103"), r.published("P103", 10*second))
	r.await("the overloaded model is refused", "P103", 0, func() string {
		if r.adsRefusals.Load() == before {
			return "no host refused it, so the overload showed nothing"
		}
		return ""
	})
	chaos(r)
}
