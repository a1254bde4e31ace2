package port

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
)

// troubleLasts is how long a node reports an eviction.
const troubleLasts = time.Minute

// evictions records whom the port has dropped to make room for others.
type evictions struct {
	total *prometheus.CounterVec
	last  atomic.Pointer[eviction]
}

type eviction struct {
	excess admission.Excess
	from   net.Addr
	at     time.Duration
}

func newEvictions(metrics *prometheus.Registry) *evictions {
	e := &evictions{total: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "freshet_evictions_total", Help: "Connections and calls that were ended to make room for others, by what there were too many of.",
	}, []string{"excess"})}
	metrics.MustRegister(e.total)
	return e
}

func (e *evictions) note(excess admission.Excess, from net.Addr) {
	e.total.WithLabelValues(string(excess)).Inc()
	e.last.Store(&eviction{excess, from, clock.Now()})
}

// Trouble names a client that has lately been evicted, or returns nil.
func (p *Port) Trouble() error {
	last := p.evictions.last.Load()
	if last == nil || clock.Now()-last.at > troubleLasts {
		return nil
	}
	// The port number is left out: it changes all the time, and each new text is a report to send.
	machine, _, _ := net.SplitHostPort(last.from.String())
	return fmt.Errorf("too many %s, such as from %s: find that client, and stop or mend it", last.excess, machine)
}
