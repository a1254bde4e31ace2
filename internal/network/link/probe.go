package link

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

const (
	// largestProbe fills a jumbo packet.
	largestProbe = 9000
	// A connection spends at most 1/probeSpacing of its rate on probes, so that they hold up no pings.
	probeSpacing = 6
	probeEvery   = 250 * time.Millisecond
)

// SetProbing has every idle connection to another site send a full packet of padding now and then,
// within the budget. Pings are small, and get through where rows would not. So without probes,
// [Exchange.TakeProgress] cannot show whether a node that has no rows to send could send them.
func (x *Exchange) SetProbing(probing bool) { x.probing.Store(probing) }

// prober makes one connection's probes. It needs no timer, since pings wake the connection often enough.
type prober struct {
	wanted interface{ Load() bool } // nil inside a site
	dueAt  time.Duration
}

// next appends a probe to dst, if one is due.
func (p *prober) next(now time.Duration, dst []byte, turn budget.Turn) []byte {
	if p.wanted == nil || !p.wanted.Load() || now < p.dueAt || turn.Rate <= 0 {
		return dst
	}
	size := min(turn.Unit, largestProbe)
	p.dueAt = now + max(probeEvery, time.Duration(float64(probeSpacing*size)/turn.Rate*float64(time.Second)))
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &wire.Frame{Padding: make([]byte, size)}) // it has no string that could fail
	return dst
}

// SetProbed names peers that are sent probes even while [Exchange.SetProbing] is off.
func (x *Exchange) SetProbed(peers []string) { x.probed.Store(&peers) }

// probeSwitch says whether probes to one peer are wanted.
type probeSwitch struct {
	exchange *Exchange
	peer     string
}

func (s probeSwitch) Load() bool {
	probed := s.exchange.probed.Load()
	return s.exchange.probing.Load() || probed != nil && slices.Contains(*probed, s.peer)
}
