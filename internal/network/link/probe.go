package link

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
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
	// asksForEcho is the first byte of a probe's padding. An echo, like any other padding, is all zeros.
	asksForEcho = 1
)

// SetProbing has every idle connection to another site send a full packet of padding now and then,
// within the budget. Pings are small, and get through where rows would not. So without probes,
// [Exchange.TakeProgress] cannot show whether a node that has no rows to send could send them.
// The far end answers with a full packet too, since rows also need large packets to come back.
func (x *Exchange) SetProbing(probing bool) { x.probing.Store(probing) }

// prober makes one connection's probes. It needs no timer, since pings wake the connection often enough.
type prober struct {
	wanted interface{ Load() bool } // nil inside a site
	dueAt  time.Duration
	// owesEcho is set by the connection's reader.
	owesEcho atomic.Bool
}

// notice looks at a frame that has come. However many probes do, echoes are no more frequent than probes of its own would be.
func (p *prober) notice(frame []byte) {
	if p.wanted == nil {
		return
	}
	field, kind, tagLength := protowire.ConsumeTag(frame)
	if field != paddingField || kind != protowire.BytesType {
		return
	}
	if padding, _ := protowire.ConsumeBytes(frame[tagLength:]); len(padding) > 0 && padding[0] == asksForEcho {
		p.owesEcho.Store(true)
	}
}

var paddingField = new(wire.Frame).ProtoReflect().Descriptor().Fields().ByName("padding").Number()

// next appends a probe or an echo to dst, if one is due.
func (p *prober) next(now time.Duration, dst []byte, turn budget.Turn) []byte {
	if p.wanted == nil || now < p.dueAt || turn.Rate <= 0 {
		return dst
	}
	probing, echoing := p.wanted.Load(), p.owesEcho.Swap(false)
	if !probing && !echoing {
		return dst
	}
	size := min(turn.Unit, largestProbe)
	padding := make([]byte, size)
	if probing {
		padding[0] = asksForEcho
	}
	p.dueAt = now + max(probeEvery, time.Duration(float64(probeSpacing*size)/turn.Rate*float64(time.Second)))
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, &wire.Frame{Padding: padding}) // it has no string that could fail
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
