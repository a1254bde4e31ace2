package bench

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
)

// precisions has the grid that `precision: auto` settles on for the reference workload. The benchmarks
// round to it themselves, so that they need not wait for it, and can measure a program that has no grids.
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
