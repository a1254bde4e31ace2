package bench

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// precisions has the grid that `precision: auto` settles on for the reference workload. The benchmarks
// round to it themselves, so that they need not wait for it, and can measure a release that has no grids.
var precisions = []struct {
	name string
	grid grid.Grid
}{
	{"exact", grid.Grid{}},
	{"auto", grid.Grid{Step: 1.0 / (1 << 11)}},
}

// oneRegion is the reference workload in one region, under TLS, with hosts that are not read.
func oneRegion(b *testing.B, plainHosts int, rounding grid.Grid) plan {
	p := reference(b)
	p.regions, p.hosts, p.grid, p.tls, p.unread = p.regions[:1], plainHosts, rounding, true, true
	return p
}

// BenchmarkRegionCPU measures what a row that enters a region costs its two relays and a plain host. One region
// has several hosts and another has one, which tells the relays' own cost from what each host adds. They
// run side by side, since a shared machine's speed varies by more than that difference from minute to minute.
//
// Writes are spread evenly and the links have room for all, so every published row enters each region.
//
// The totals include what a node spends on ticks and pings even when idle. That weighs more here than at a
// production rate, so it is also reported by itself, with the cost of each further row.
func BenchmarkRegionCPU(b *testing.B) {
	const span = 40 * time.Minute // long enough for a fair share of checkpoints
	for _, precision := range precisions {
		b.Run(precision.name, func(b *testing.B) {
			p := oneRegion(b, *hosts, precision.grid)
			p.regions, p.budget = []string{"many", "one"}, unlimited
			writes := &p.workload.Populations[0].Writes
			writes.Skew, writes.Changed, writes.Within = 0, 0.002, time.Second
			c := load(b, p)
			kept := *hosts + 1 // they are listed by region
			for _, host := range c.Hosts[kept:] {
				host.Kill()
			}
			c.Hosts = c.Hosts[:kept]
			c.run(30*time.Minute, func() {}) // so that all that the load set off is over

			verdicts := c.verdicts()
			withMany, withOne, plain := c.startCPU(c.Relays["many"]), c.startCPU(c.Relays["one"]), c.startCPU(c.Hosts)
			began, rowsBefore := time.Now(), c.rows
			c.runInTime(span)
			rows := float64(c.rows - rowsBefore)
			rate := rows / time.Since(began).Seconds()
			many, one, host := withMany()/rows, withOne()/rows, plain()/rows/float64(kept)
			if c.verdicts() != verdicts {
				b.Error("a relay was found sick, or given its work back, so the figures include comparisons and are void")
			}
			added := (many - one) / float64(*hosts-1)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(rate, "rows/s")
			b.ReportMetric(one-added, "relays-µs/row")
			b.ReportMetric(added, "relays-µs/row/host")
			b.ReportMetric(host, "host-µs/row")
			c.converge()

			idleRelays, idleHost := c.idleCPU(c.Relays["one"])
			b.ReportMetric(idleRelays/1000, "relays-idle-ms/s")
			b.ReportMetric(idleHost/1000, "host-idle-ms/s")
			b.ReportMetric(one-added-idleRelays/rate, "relays-µs/further-row")
			b.ReportMetric(host-idleHost/rate, "host-µs/further-row")
		})
	}
}

// idleCPU returns the microseconds of CPU that some relays together, and the average host, use each second while nothing is published.
func (c *cluster) idleCPU(relays []*local.Process) (ofRelays, ofHost float64) {
	const span = 10 * time.Second
	time.Sleep(c.real(30 * time.Minute)) // the last changes are in a checkpoint after three targets
	relaysUsed, hostsUsed := c.startCPU(relays), c.startCPU(c.Hosts)
	time.Sleep(span)
	return relaysUsed() / span.Seconds(), hostsUsed() / span.Seconds() / float64(len(c.Hosts))
}

// verdicts returns how often the origin nodes have logged a change in a relay's health.
func (c *cluster) verdicts() (count int) {
	for _, origin := range c.Origins {
		log := origin.Log(math.MaxInt32)
		count += strings.Count(log, "a relay is sick") + strings.Count(log, "a relay that was sick")
	}
	return count
}

// startCPU returns a function that gives the microseconds of CPU that some processes have used since this call.
func (c *cluster) startCPU(processes []*local.Process) func() float64 {
	before := c.usage(processes).cpuSeconds
	return func() float64 { return (c.usage(processes).cpuSeconds - before) * 1e6 }
}

// runInTime is run, and fails if the trainer falls behind.
func (c *cluster) runInTime(span time.Duration) {
	began := time.Now()
	c.run(span, func() {})
	if took := time.Since(began); took > c.real(span)*11/10 {
		c.b.Errorf("training took %v and not %v, so the figures are void: lower -speed or -size", took, c.real(span))
	}
}

// BenchmarkRegionBytes measures what a relay sends to the 19 plain hosts of its shard while the
// other relay is down, at the reference budget. It works that out for a shard of 125 GB, in real time.
func BenchmarkRegionBytes(b *testing.B) {
	const (
		plainHosts = 19
		shardBytes = 125e9
		span       = 10 * time.Minute
		// The kernel counts what the hosts read. A full Ethernet frame carries 1,448 of those bytes in 1,538.
		framing = 1538.0 / 1448
	)
	for _, precision := range precisions {
		b.Run(precision.name, func(b *testing.B) {
			c := load(b, oneRegion(b, plainHosts, precision.grid))
			c.run(10*time.Minute, func() {})
			c.allRelays()[0].Kill()
			c.run(10*time.Minute, func() {})
			before, rowsBefore := c.usage(c.Hosts).read, c.rows
			c.runInTime(span)
			sent := (c.usage(c.Hosts).read - before) * framing

			b.ReportMetric(0, "ns/op")
			b.ReportMetric(sent/plainHosts/float64(c.rows-rowsBefore), "B/published-row/host")
			b.ReportMetric(8*sent/span.Seconds()*shardBytes/float64(c.bytes)/1e9, "Gbit/s-at-3TB")
			c.converge()
		})
	}
}
