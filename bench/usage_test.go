package bench

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/internal/tool/local"
)

// usage is what the kernel has counted for some processes.
type usage struct {
	cpuSeconds, written float64
	// read counts the bytes read from sockets and files.
	read float64
	// resident is that of the largest.
	resident float64
}

func (c *cluster) usage(processes []*local.Process) (sum usage) {
	for _, process := range processes {
		proc, err := procfs.NewProc(process.ID())
		must(c.b, err)
		stat, err := proc.Stat()
		must(c.b, err)
		io, err := proc.IO()
		must(c.b, err)
		sum.cpuSeconds += stat.CPUTime()
		sum.written += float64(io.WriteBytes)
		sum.read += float64(io.RChar)
		sum.resident = max(sum.resident, float64(stat.ResidentMemory()))
	}
	return sum
}

// measure runs for a span of model time, and reports what each role spent.
// Memory is the highest of a sample each model minute, over the bytes of the rows.
func (c *cluster) measure(span time.Duration) (peak map[string]float64) {
	roles := map[string][]*local.Process{"origin": c.Origins, "relay": c.allRelays(), "host": c.Hosts}
	before, peak := map[string]usage{}, map[string]float64{}
	for role, processes := range roles {
		before[role] = c.usage(processes)
	}
	began, rowsBefore := time.Now(), c.rows
	c.run(span, func() {
		for role, processes := range roles {
			peak[role] = max(peak[role], c.usage(processes).resident)
		}
	})
	rows := float64(c.rows - rowsBefore)
	published := rows * float64(c.bytes) / float64(c.model.Rows())
	if took := time.Since(began); took > c.real(span)*11/10 {
		c.b.Errorf("training took %v and not %v, so the figures are void: lower -speed or -size", took, c.real(span))
	}
	c.b.ReportMetric(0, "ns/op")
	c.b.ReportMetric(rows/time.Since(began).Seconds(), "rows/s")
	c.b.ReportMetric(float64(c.refused.Load()), "refusals")
	for role, processes := range roles {
		after := c.usage(processes)
		c.b.ReportMetric((after.cpuSeconds-before[role].cpuSeconds)*1e6/rows, role+"-µs/row")
		c.b.ReportMetric(peak[role]/float64(c.bytes), role+"-memory")
		c.b.ReportMetric((after.written-before[role].written)/float64(len(processes))/published, role+"-disk")
	}
	return peak
}
