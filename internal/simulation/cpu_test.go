package simulation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// What a row costs a relay. The first two are the microseconds of docs/sizing.md. To code a row is taken to cost what a host pays for it.
const takeInCost, forwardCost, codeCost = 2.9, 0.5, 2.0

// processor is the CPU of a relay, which its connections share equally. A nil one has no limit.
type processor struct {
	// speed is the cost that it gets through in a second, and spent all that it has been charged.
	speed, spent float64
	// owed is the work that is left for each peer's connection.
	owed map[*node]float64
	// received has the checksums of the blocks that came in. The relay has coded any other itself.
	received map[string]bool
}

func (p *processor) hasTimeFor(peer *node) bool {
	return p == nil || p.owed[peer] < p.speed*step.Seconds()
}

func (p *processor) step() {
	if p == nil {
		return
	}
	peers := slices.SortedFunc(maps.Keys(p.owed), func(a, b *node) int {
		return cmp.Or(cmp.Compare(p.owed[a], p.owed[b]), cmp.Compare(a.Name, b.Name))
	})
	left := p.speed * step.Seconds()
	for i, peer := range peers {
		done := min(p.owed[peer], left/float64(len(peers)-i))
		p.owed[peer] -= done
		left -= done
	}
}

// chargeProcessors has both ends pay for a frame's rows.
func chargeProcessors(from, to *node, encoded []byte) {
	const checksumBytes = 4
	sender, receiver := from.sickness.cpu, to.sickness.cpu
	if sender == nil && receiver == nil {
		return
	}
	var frame wire.Frame
	_ = proto.Unmarshal(encoded, &frame) // Receive reports a malformed one
	for _, message := range frame.Messages {
		block := cmp.Or(message.GetRows(), message.GetForwarded().GetRows()).GetBlock()
		if len(block) <= checksumBytes {
			continue
		}
		_, local := coding.Forms(block)
		rows, checksum := float64(rowsIn(block)), string(block[:checksumBytes])
		if receiver != nil {
			receiver.received[checksum] = true
			receiver.charge(from, rows*takeInCost)
		}
		switch {
		case sender == nil:
		case sender.received[checksum] || len(local) > 0: // only taking a block in makes its local form
			sender.charge(to, rows*forwardCost)
		default:
			sender.charge(to, rows*codeCost)
		}
	}
}

// rowsIn reads a block's count of rows, from the local form's trailer or from the link's stack of bits.
func rowsIn(block []byte) uint64 {
	const checksumBytes, countFromEnd = 4, 22
	if _, local := coding.Forms(block); len(local) > 0 {
		return uint64(binary.LittleEndian.Uint32(local[len(local)-countFromEnd:]))
	}
	var counts bitstack.Reader
	counts.Reset(block[checksumBytes:])
	return counts.PopNumber() + counts.PopNumber()
}

func (p *processor) charge(peer *node, cost float64) {
	p.owed[peer] += cost
	p.spent += cost
}

// A relay stands in for its sibling, with a fifth more CPU than that takes. Eleven of its twelve hosts miss every row.
// Their raw rows then get as much of its CPU as the link does.
func TestARelayWithLittleCPUToSpareKeepsUpWhileItsHostsCatchUp(t *testing.T) {
	w := newWorld(t, 6)
	w.options.Delta, w.options.FeedMemory, w.auditEvery = true, 1<<30, 0
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for i := range 10 {
		w.add(replica.Host, "east", 2+i)
	}
	relay := w.named("east-relay-0")
	hosts := slices.DeleteFunc(w.withRole(replica.Host), func(n *node) bool { return n.Site != "east" })
	for _, n := range w.nodes {
		w.stop(n)
	}
	for _, n := range w.withRole(replica.Origin) {
		w.start(n)
	}
	w.options.FeedMemory = 1 << 20 // so that the log holds a few seconds of blocks, as it does at a high rate
	for _, n := range append(hosts, relay) {
		w.start(n)
	}
	cpu := &processor{speed: math.Inf(1), owed: map[*node]float64{}, received: map[string]bool{}}
	relay.sickness.cpu = cpu
	train, _ := w.smallSteps(4000)
	w.run(time.Second)
	w.run(3*target, train)
	cpu.spent = 0
	w.run(target, train)
	cpu.speed = 1.2 * cpu.spent / target.Seconds()
	w.run(target, train)

	for _, host := range hosts {
		w.expectReady(host)
		host.paused = host.Name != "east-host-0"
		w.after(target, func() { host.paused = false })
	}
	w.expectNoRefusalBesideALayer(3*bound, train)
}
