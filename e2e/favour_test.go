package e2e

import (
	"math/rand/v2"
	"slices"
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

const rivalRows = 500

// rewrite gives all of a rival's rows new values, and looks them up.
func (c cluster) rewrite(r rival, publisher *client.Publisher, reader *client.Reader, random *rand.Rand) *client.Rows {
	batch, weights := client.Batch{Table: r.table}, make([]float32, 128)
	for number := range rivalRows {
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
	return answer
}

// compete lets every row arrive, and lowers the budget. Then it writes and reads the
// rivals' rows alike, far beyond that, and counts the new versions of each that reach a host.
func (c cluster) compete(rivals [2]rival) (arrived [2]int) {
	const warmUp, counted, pause = 1500, 1500, 300 * time.Millisecond
	publisher, reader, random := c.publisher("trainer"), c.reader("europe"), rand.New(rand.NewPCG(1, 2))
	var versions [2][]uint64
	for i, r := range rivals {
		for versions[i] == nil {
			if answer := c.rewrite(r, publisher, reader, random); !slices.Contains(answer.Found, false) {
				versions[i] = answer.Versions
			}
			time.Sleep(pause)
		}
	}
	// So thin that it cannot carry all the favoured rows between two rounds, even on a slow machine.
	c.must(c.SetBudget(c.ctx, "europe", tightBudget/4))
	c.awaitBudget(c.Origins, "europe", tightBudget/4)
	for total := -2 * rivalRows; total < warmUp+counted; time.Sleep(pause) { // one round crossed at the old budget
		for i, r := range rivals {
			for number, version := range c.rewrite(r, publisher, reader, random).Versions {
				if version > versions[i][number] { // a lower one is from a host that is behind the last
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

// The favoured rival is published second, so that coming first cannot be why it wins.
// It counts what a link carries in real time, so no other test runs beside its two cases.
func TestAFullLinkFavoursWhatIsSaidToMatter(t *testing.T) {
	for name, rivals := range map[string][2]rival{
		"a table's weight":       {{table: "light"}, {table: "heavy"}},
		"a trainer's importance": {{table: "light", importance: 1}, {table: "light", first: 1000, importance: 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Settings = favourSettings
			arrived := start(t, plan).compete(rivals)
			t.Logf("of the two, %d versions arrived", arrived)
			if arrived[1] < arrived[0]*3/2 {
				t.Errorf("%d versions of the favoured rows arrived, and %d of the others", arrived[1], arrived[0])
			}
		})
	}
}
