package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// Two bounds are longer than an idle origin node waits between checkpoints, so the tombstones go on time.
const massDeleteBound = 18 * time.Second

const massDeleteSettings = `cluster: e2e
partitions: 1
groups: 1
staleness: {target: 8s, bound: 18s}
tables:
  - {name: items, format: fp32, dimension: 1}
  - {name: users, format: fp32, dimension: 1}`

// Three quarters of the rows are deleted while a region is cut off. The region is back
// before the origin drops the tombstones, and is still catching up when that happens.
func TestAMassDeleteReachesARegionThatIsCatchingUpWhenItsTombstonesExpire(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	massDeleteDuringACut(t, 2*massDeleteBound-4*time.Second)
}

// The control: the region is back only after the tombstones have gone.
func TestAMassDeleteReachesARegionThatReturnsAfterItsTombstonesExpired(t *testing.T) {
	massDeleteDuringACut(t, 4*massDeleteBound)
}

func massDeleteDuringACut(t *testing.T, cut time.Duration) {
	plan := smallest()
	plan.Binary, plan.Settings, plan.Cuttable, plan.TLS = plainBinary, massDeleteSettings, true, false
	c := start(t, plan)
	publisher := c.publisher("trainer")

	doomed := map[string][]uint64{}
	total := 0
	for _, table := range []string{"items", "users"} {
		const count = 270_000
		all := make([]uint64, count)
		for id := range all {
			all[id] = uint64(id)
			if id%4 != 0 {
				doomed[table] = append(doomed[table], uint64(id))
			}
		}
		for ids := range slices.Chunk(all, 100_000) {
			_, err := publisher.Publish(c.ctx, client.Batch{Table: table, IDs: ids, Values: client.Encode(nil, client.FP32, make([]float32, len(ids)))})
			c.must(err)
		}
		total += count
	}
	for _, node := range c.Serving("europe") {
		c.await(func() error {
			if rows := c.metric(node, "freshet_rows"); int(rows) != total {
				return fmt.Errorf("%s has %.0f rows", node.Name, rows)
			}
			return nil
		})
	}
	c.must(c.SetBudget(c.ctx, "europe", config.Rate(200e3)))

	c.SetCut("europe", c.Origins, true)
	began := time.Now()
	for _, table := range []string{"users", "items"} {
		batch := client.Batch{Table: table, Deletes: doomed[table]}
		_, err := publisher.Publish(c.ctx, batch)
		c.must(err)
	}
	deletedAt := time.Now()
	time.Sleep(time.Until(began.Add(cut)))
	c.SetCut("europe", c.Origins, false)

	// The link is thin until the origin's tombstones have gone, and then ample, so that the test need not wait for it.
	for _, origin := range c.Origins {
		c.await(func() error {
			if left := c.metric(origin, "freshet_tombstones"); left > 10_000 && time.Since(deletedAt) < 4*massDeleteBound {
				return fmt.Errorf("%s has %.0f tombstones", origin.Name, left)
			}
			return nil
		})
	}
	c.must(c.SetBudget(c.ctx, "europe", config.Rate(1e9)))

	for _, node := range c.Serving("europe") {
		for table, ids := range doomed {
			var found int
			c.await(func() (err error) {
				found, err = c.massDeleteFound(node, table, ids)
				return err // a refusal is no wrong answer
			})
			if found > 0 {
				t.Errorf("%s is ready, and serves %d of the %d %s that were deleted %v ago; the bound is %v",
					node.Name, found, len(ids), table, time.Since(deletedAt).Round(time.Second), massDeleteBound)
			}
		}
	}
}

// massDeleteFound looks ids up on one node, and counts those that it finds.
func (c cluster) massDeleteFound(node *local.Process, table string, ids []uint64) (found int, err error) {
	host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
	if err != nil {
		return 0, err
	}
	defer host.Close()
	for some := range slices.Chunk(ids, 20_000) {
		rows, err := host.Lookup(c.ctx, table, some)
		if err != nil {
			return 0, err
		}
		for _, isFound := range rows.Found {
			if isFound {
				found++
			}
		}
	}
	return found, nil
}
