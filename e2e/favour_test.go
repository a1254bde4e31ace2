package e2e

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

const favourSettings = `cluster: e2e
partitions: 3
groups: 3
staleness: {target: 2m, bound: 10m}
tables:
  - {name: heavy, format: fp16, dimension: 128, weight: 100}
  - {name: light, format: fp16, dimension: 128}`

// rival is some rows that compete for a link.
type rival struct {
	table      string
	first      int
	importance float32
}

// compete writes and reads the rivals' rows alike, far beyond the budget, and counts the new versions of each that reach a host.
func (c cluster) compete(rivals [2]rival) (arrived [2]int) {
	const rows, warmUp, counted = 500, 1500, 1500
	publisher, reader, random := c.publisher("trainer"), c.reader("europe"), rand.New(rand.NewPCG(1, 2))
	versions, weights := [2][rows]uint64{}, make([]float32, 128)
	for total := 0; total < warmUp+counted; time.Sleep(300 * time.Millisecond) {
		for i, r := range rivals {
			batch := client.Batch{Table: r.table}
			for number := range rows {
				for j := range weights {
					weights[j] = random.Float32()
				}
				batch.IDs, batch.Values = append(batch.IDs, idOf(r.first+number)), client.Encode(batch.Values, client.FP16, weights)
				batch.Importance = append(batch.Importance, r.importance)
			}
			_, err := publisher.Publish(c.ctx, batch)
			c.must(err)
			answer, err := reader.Lookup(c.ctx, r.table, batch.IDs)
			c.must(err)
			for number, version := range answer.Versions {
				if answer.Found[number] && version != versions[i][number] {
					if total++; total > warmUp {
						arrived[i]++
					}
					versions[i][number] = version
				}
			}
		}
	}
	return arrived
}

func TestAFullLinkFavoursWhatIsSaidToMatter(t *testing.T) {
	t.Parallel()
	for name, rivals := range map[string][2]rival{
		"a table's weight":       {{table: "heavy"}, {table: "light"}},
		"a trainer's importance": {{table: "light", importance: 1000}, {table: "light", first: 1000, importance: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			// So thin that it cannot carry all the favoured rows between two rounds, even on a slow machine.
			plan.Settings, plan.Budget = favourSettings, tightBudget/4
			if arrived := start(t, plan).compete(rivals); arrived[0] < arrived[1]*3/2 {
				t.Errorf("%d versions of the favoured rows arrived, and %d of the others", arrived[0], arrived[1])
			}
		})
	}
}
