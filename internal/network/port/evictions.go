package port

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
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

	mu sync.Mutex
	// last is kept for each excess, or one client's hoard would hide another's.
	last map[admission.Excess]eviction
}

type eviction struct {
	from net.Addr
	at   time.Duration
}

func newEvictions(metrics *prometheus.Registry) *evictions {
	e := &evictions{last: map[admission.Excess]eviction{}, total: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "freshet_evictions_total", Help: "Connections and calls that were ended to make room for others, by what there were too many of.",
	}, []string{"excess"})}
	metrics.MustRegister(e.total)
	return e
}

func (e *evictions) note(excess admission.Excess, from net.Addr) {
	e.total.WithLabelValues(string(excess)).Inc()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.last[excess] = eviction{from, clock.Now()}
}

// Trouble says if the port answers other sites. It also names each excess that has lately caused an eviction,
// and a client that had part in it. It is nil if all is well.
func (p *Port) Trouble() error {
	return errors.Join(p.listener.trouble(), p.evictions.trouble(clock.Now()))
}

func (e *evictions) trouble(now time.Duration) (trouble error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	advice := ": find that client, and stop or mend it" // once, and early, since a report cuts a long text short
	for _, excess := range slices.Sorted(maps.Keys(e.last)) {
		if last := e.last[excess]; now-last.at <= troubleLasts {
			// The port number is left out: it changes all the time, and each new text is a report to send.
			machine, _, _ := net.SplitHostPort(last.from.String())
			trouble, advice = errors.Join(trouble, fmt.Errorf("too many %s, such as from %s%s", excess, machine, advice)), ""
		}
	}
	return trouble
}
