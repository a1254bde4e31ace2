package lookup

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/network/admission"
)

type metrics struct {
	rows     prometheus.Counter
	seconds  prometheus.Histogram
	failures *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer, controller *admission.Controller) metrics {
	with := promauto.With(registry)
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshet_lookup_unsent_bytes", Help: "Memory of answers that wait for the network."},
		func() float64 { return float64(controller.Unsent()) })
	return metrics{
		rows: with.NewCounter(prometheus.CounterOpts{Name: "freshet_lookup_rows_total", Help: "Rows answered, found or not."}),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "freshet_lookup_seconds", Help: "Time to answer a lookup, without the network.",
			Buckets: prometheus.ExponentialBuckets(10e-6, 4, 9),
		}),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "freshet_lookup_failures_total", Help: "Lookups not answered, by gRPC code. Unavailable means not ready, and ResourceExhausted overloaded.",
		}, []string{"code"}),
	}
}

func (m metrics) record(rows int, took time.Duration, err error) {
	if err != nil {
		m.failures.WithLabelValues(status.Code(err).String()).Inc()
		return
	}
	m.rows.Add(float64(rows))
	m.seconds.Observe(took.Seconds())
}
