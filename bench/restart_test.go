package bench

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var emptyHosts = flag.Int("empty-hosts", 4, "how many hosts BenchmarkFill fills at once")

// BenchmarkFill kills a shard's plain hosts and starts them empty, first one and then all. Its figures
// are for each row of each host. The trainer rests, so that they are the cost of the fill alone.
func BenchmarkFill(b *testing.B) {
	c := load(b, oneRegion(b, *emptyHosts, precisions[0].grid))
	c.run(5*time.Minute, func() {})
	c.converge()
	b.ReportMetric(0, "ns/op")
	for _, fill := range []struct {
		name  string
		hosts []*local.Process
	}{{"one", c.Hosts[:1]}, {"all", c.Hosts}} {
		for _, host := range fill.hosts {
			host.Kill()
			must(b, os.RemoveAll(host.Data))
		}
		before := c.usage(c.allRelays())
		took := c.restart(fill.hosts)
		rows := float64(c.model.Rows() * len(fill.hosts))
		after, hosts := c.usage(c.allRelays()), c.usage(fill.hosts)
		b.ReportMetric(took.Seconds(), fill.name+"-s")
		b.ReportMetric((after.cpuSeconds-before.cpuSeconds)*1e6/rows, fill.name+"-relays-µs/row")
		b.ReportMetric(hosts.cpuSeconds*1e6/rows, fill.name+"-host-µs/row")
		b.ReportMetric(hosts.read/rows, fill.name+"-B/row")
		b.ReportMetric(after.resident/float64(c.bytes), fill.name+"-relay-memory")
	}
	c.converge()
}

// BenchmarkRelayStart kills a relay and starts it on its disk, at several points between two checkpoints.
// It reports the mean and the most CPU for each row held until the disk is loaded, and what the relay wrote.
func BenchmarkRelayStart(b *testing.B) {
	const starts, between = 4, 7 * time.Minute
	for _, precision := range precisions {
		b.Run(precision.name, func(b *testing.B) {
			c := load(b, oneRegion(b, 1, precision.grid))
			victim, other := c.allRelays()[:1], c.allRelays()[1:]
			c.run(10*time.Minute, func() {})
			before := c.usage(other).written
			var total, most float64
			for range starts {
				c.run(between, func() {})
				victim[0].Kill()
				earlier := loads(victim[0])
				must(b, victim[0].Start())
				for loads(victim[0]) == earlier {
					must(b, victim[0].Err())
					time.Sleep(5 * time.Millisecond)
				}
				cost := c.usage(victim).cpuSeconds * 1e6 / float64(c.model.Rows())
				total, most = total+cost, max(most, cost)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(total/starts, "mean-µs/row")
			b.ReportMetric(most, "most-µs/row")
			days := (starts * between).Hours() / 24
			b.ReportMetric((c.usage(other).written-before)/float64(c.bytes)/days, "copies/day")
			c.converge()
		})
	}
}

// restart starts some stopped hosts, and returns how long it is until they are ready.
func (c *cluster) restart(hosts []*local.Process) time.Duration {
	began := time.Now()
	for _, host := range hosts {
		must(c.b, host.Start())
	}
	for _, host := range hosts {
		must(c.b, c.Await(c.b.Context(), func() error { return c.askForManyPartitions(host) }))
	}
	return time.Since(began)
}

func (c *cluster) askForManyPartitions(process *local.Process) error {
	host, err := client.DialHost(c.b.Context(), process.Address, c.As(trust.Reader))
	if err != nil {
		return err
	}
	defer host.Close()
	ids := make([]uint64, 1000)
	for row := range ids {
		_, ids[row] = c.model.Name(row)
	}
	_, err = host.Lookup(c.b.Context(), c.table, ids)
	return err
}

// loads returns how often a node has logged that it loaded its disk.
func loads(process *local.Process) int {
	return strings.Count(process.Log(1<<20), "loaded the disk")
}
