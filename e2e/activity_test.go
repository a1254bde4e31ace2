package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

const activitySettings = `cluster: e2e
partitions: 3
groups: 3
staleness: {target: 40s, bound: 10m}
tables:
  - {name: items, format: fp32, dimension: 256}
  - {name: users, format: fp32, dimension: 4}
  - {name: unused, format: fp32, dimension: 4}
  - {name: tower, format: fp32, dense: true}`

// publishRandomRows gives the first so many ids of a table values that hardly compress, and returns the ids.
func (c cluster) publishRandomRows(publisher *client.Publisher, table string, rows, dimension int) []uint64 {
	batch, weights := client.Batch{Table: table}, make([]float32, rows*dimension)
	for number := range rows {
		batch.IDs = append(batch.IDs, idOf(number))
	}
	for i := range weights {
		weights[i] = 2*rand.Float32() - 1
	}
	batch.Values = client.Encode(nil, client.FP32, weights)
	_, err := publisher.Publish(c.ctx, batch)
	c.must(err)
	return batch.IDs
}

// sumOverNodes adds up a series that only some nodes have.
func (c cluster) sumOverNodes(series string) (sum float64) {
	for _, node := range c.Processes() {
		metrics, err := c.fetch(node, "/metrics")
		c.must(err)
		for line := range strings.Lines(metrics) {
			if text, found := strings.CutPrefix(line, series+" "); found {
				value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				c.must(err)
				sum += value
			}
		}
	}
	return sum
}

func (c cluster) activity() map[string]*freshetv1.TableActivity {
	byName := map[string]*freshetv1.TableActivity{}
	for _, table := range c.status().Activity {
		byName[table.Name] = table
	}
	return byName
}

func checkBetween(what string, got, least, most float64) error {
	if got >= least && got <= most {
		return nil
	}
	return fmt.Errorf("%s is %g, and not from %g to %g", what, got, least, most)
}

func TestStatusCountsEachTablesRowsPublishesAndMisses(t *testing.T) {
	plan := smallest()
	plan.Settings = activitySettings
	c := start(t, plan)
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	before := time.Now()
	items := c.publishRandomRows(publisher, "items", 1000, 256)
	after := time.Now()
	c.publishRandomRows(publisher, "tower", 1, 50_000)
	users := c.publishRandomRows(publisher, "users", 400, 4)
	var deletedAt []time.Time
	deleteAQuarter := func() {
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", Deletes: users[:100]})
		c.must(err)
		deletedAt = append(deletedAt, time.Now())
	}
	deleteAQuarter()

	c.await(func() error {
		deleteAQuarter()
		_, err := reader.LookupMany(c.ctx, []client.Query{{Table: "items", IDs: items[:50]}, {Table: "users", IDs: users}})
		least := time.Since(after).Seconds()
		tables := c.activity()
		most := time.Since(before).Seconds()
		if err != nil || len(tables["users"].Regions) == 0 || len(tables["items"].Regions) == 0 {
			return errors.Join(err, errors.New("status has heard of no lookups"))
		}
		deletedAt = slices.DeleteFunc(deletedAt, func(at time.Time) bool { return time.Since(at) > 10*time.Second })
		rate := float64(100*len(deletedAt)) / 10
		return errors.Join(
			checkBetween("the rate of users", tables["users"].PublishedRowsPerSecond, 0.9*rate, 1.1*rate),
			checkBetween("the rate of items", tables["items"].PublishedRowsPerSecond, 0, 0),
			checkBetween("the age of items' last publish", tables["items"].PublishedAgo.AsDuration().Seconds(), least, most),
			checkBetween("the share of users not found", tables["users"].Regions[0].GetNotFoundShare(), 0.2499, 0.2501),
			checkBetween("the share of items not found", tables["items"].Regions[0].GetNotFoundShare(), 0, 0),
		)
	})
	c.awaitStatus(`items +1,000 +1.0 MB +0/s .*\ntower +1 +200 kB +0/s .*\nunused +0 +0 B +0/s +- +- +- +-\nusers +300 +4.8 kB `)

	// A weight has 24 random bits in its 32. Whatever else crossed was counted by the link too.
	c.awaitRegionRows(1301)
	sentItems := c.sumOverNodes(`freshet_table_sent_bytes_total{table="items",to="europe"}`)
	sentTower := c.sumOverNodes(`freshet_table_sent_bytes_total{table="tower",to="europe"}`)
	c.must(checkBetween("what items sent", sentItems, 1_024_000*3/4, c.crossed()-sentTower))
	c.must(checkBetween("what the tower sent", sentTower, 200_000*3/4, c.crossed()-sentItems))
}

func TestStatusShowsWhichTableFillsALinkAndHowStaleItsReadsAre(t *testing.T) {
	const rows, budget = 4000, 400_000 // so that rewriting them takes over a minute
	plan := smallest()
	plan.Settings = activitySettings
	c := start(t, plan)
	publisher, reader := c.publisher("trainer"), c.reader("europe")
	items := c.publishRandomRows(publisher, "items", rows, 256)
	users := c.publishRandomRows(publisher, "users", rows, 4)
	c.awaitRegionRows(2 * rows)
	var first *client.Rows
	c.await(func() (err error) {
		first, err = reader.Lookup(c.ctx, "items", items)
		if err == nil && slices.Contains(first.Found, false) {
			return errors.New("some items have yet to arrive")
		}
		return err
	})
	c.must(c.SetBudget(c.ctx, "europe", budget))
	c.awaitBudget(c.Origins, "europe", budget)

	before := time.Now()
	c.publishRandomRows(publisher, "items", rows, 256)
	after := time.Now()
	// read looks up both tables, and returns the share of items that a ranker gets stale.
	read := func() (stale float64) {
		_, err := reader.Lookup(c.ctx, "users", users)
		c.must(err)
		answer, err := reader.Lookup(c.ctx, "items", items)
		c.must(err)
		for i, version := range answer.Versions {
			if version <= first.Versions[i] {
				stale += 1.0 / rows
			}
		}
		return stale
	}
	c.await(func() error {
		read()
		tables := c.activity()
		if len(tables["items"].Links) == 0 || len(tables["items"].Regions) == 0 || len(tables["users"].Regions) == 0 {
			return errors.New("status has heard of no lookups")
		}
		if len(tables["users"].Links) > 0 {
			return errors.New("users still has a part of the link")
		}
		calm := tables["users"].Regions[0].ReadStaleness
		if calm == nil || calm.AsDuration() != 0 {
			return fmt.Errorf("the staleness of users is %v", calm)
		}
		// The figure is a mean over the last 10 seconds or so, during which a stale row has grown older.
		stale := read()
		least := stale * (time.Since(after) - 8*time.Second).Seconds()
		most := (time.Since(before) - 4*time.Second).Seconds()
		return errors.Join(
			checkBetween("the staleness of items", tables["items"].Regions[0].ReadStaleness.AsDuration().Seconds(), max(least, 1), most),
			checkBetween("items' share of the link", tables["items"].Links[0].BudgetShare, 0.7, 1),
		)
	})
}
