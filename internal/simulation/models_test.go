package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// In a world with two models, a node's two copies are both of partition 0. What the rest of the simulation calls partition 1 is that of ads.

const (
	ads      partition.Model = "ads"
	adsBound                 = bound * 3 / 4
)

func (n *node) copyID(p partition.ID) partition.CopyID {
	if n.hasAds && p == 1 {
		return ads.Copy(0)
	}
	return partition.BaseModel.Copy(p)
}

func (w *world) boundOf(n *node, h *history) time.Duration {
	if n.copyID(h.partition).Model == ads {
		return adsBound
	}
	return w.options.Bound
}

func newWorldWithAds(t *testing.T, seed uint64, share float64) *world {
	return newWorld(t, seed).withAds(share)
}

func (w *world) withAds(share float64) *world {
	w.options.Models = map[partition.Model]catalog.ModelSettings{ads: {Target: target * 3 / 4, Bound: adsBound, Share: share}}
	var id uint64
	for _, h := range w.rows {
		id++
		for partition.Of(h.table.Key(id), partitions) != 0 {
			id++
		}
		h.key = h.table.Key(id)
	}
	file := &catalog.Catalog{Settings: catalog.Settings{Bound: w.options.Bound, Models: w.options.Models, Relays: map[string]placement.List{}}}
	for _, n := range w.nodes {
		if n.Role == replica.Relay {
			file.Relays[n.Site] = append(file.Relays[n.Site], placement.Relay{Name: n.Name})
		}
		n.hasAds = true
		w.wipe(n.Name)
	}
	w.log = append(w.log, entry{catalog: (*catalog.Catalog)(nil).Amend(catalog.Poll{Nodes: 1, Files: []*catalog.Catalog{file}})})
	return w
}

func TestFaultsWithTwoModels(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorldWithAds(t, seed, 0.1+0.2*float64(seed%5))
		w.run(4*time.Second, w.train)
		w.run(5*bound, w.train, w.maybeFault)
		w.heal()
		w.run(target, w.train)
		w.converge()
		for _, host := range w.withRole(replica.Host) {
			w.serveAll(host)
		}
	})
}

func TestAModelThatFloodsTheLinksMakesNoHostRefuseAnother(t *testing.T) {
	for seed := range firstSeeds(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorldWithAds(t, seed, 0.5)
			w.rate, w.localRate = 20_000, 1e6
			var quiet, flood []*history
			for _, h := range w.rows {
				if h.partition == 0 && !h.table.Dense() {
					quiet = append(quiet, h)
				}
			}
			wide := row.NewTable("wide", row.FP32, 256)
			for id := uint64(0); len(flood) < 1000; id++ {
				if key := wide.Key(id); partition.Of(key, partitions) == 0 {
					flood = append(flood, &history{
						table: wide, key: key, partition: 1, weights: make([]float32, 256), states: []state{{}}, served: map[*node]row.Version{},
					})
				}
			}
			w.rows = append(w.rows, flood...)
			w.run(time.Second)
			w.publish(quiet)
			w.converge()

			w.run(4*bound, func() {
				// Four wide rows a step are ten times half of a link.
				w.publish(append([]*history{pick(w.random, quiet...)}, flood[w.random.IntN(len(flood)-4):][:4]...))
				for _, n := range w.withRole(replica.Relay, replica.Host) {
					if err := n.serving.ModelReady(w.clock(n), partition.BaseModel); err != nil {
						w.fatalf("%s: %v", n.Name, err)
					}
				}
			})
			for _, n := range w.withRole(replica.Host) {
				if n.serving.ModelReady(w.clock(n), ads) == nil || n.serving.Ready(w.clock(n)) != nil {
					w.fatalf("%s should refuse ads, and stay in service", n.Name)
				}
			}
		})
	}
}
