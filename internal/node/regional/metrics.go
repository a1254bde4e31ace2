package regional

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/storage/checkpoint"
)

func registerMetrics(registry prometheus.Registerer, cache *checkpoint.Cache) {
	counter := func(name, help string, read func() uint64) {
		options := prometheus.CounterOpts{Name: "freshet_checkpoint_" + name, Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(read()) }))
	}
	counter("saves_total", "Checkpoints made durable.", func() uint64 { return cache.Totals().Saves })
	counter("failures_total", "Checkpoints that could not be written.", func() uint64 { return cache.Totals().FailedSaves })
	counter("written_bytes_total", "Bytes written to checkpoints and their logs.", func() uint64 { return cache.Totals().BytesWritten })
	counter("discarded_total", "Damaged files found at the start.", func() uint64 { return cache.Totals().Discarded })
}
