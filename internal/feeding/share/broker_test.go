package share_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/placement"
)

const step = 50 * time.Millisecond

var (
	fourShards = relays("a", "0/4", "b", "0/4", "c", "1/4", "d", "1/4", "e", "2/4", "f", "2/4", "g", "3/4", "h", "3/4")

	feeding  = map[string]uint32{"west": 1}
	atEase   = share.Load{Partitions: feeding}
	busy     = share.Load{Partitions: feeding, Busy: []string{"west"}}
	late     = share.Load{Partitions: feeding, Busy: []string{"west"}, LateLayers: []string{"west"}}
	twoToOne = share.Load{Partitions: map[string]uint32{"west": 2}}
)

// region is eight relays in four shards, and two origin nodes of which one is the witness.
type region struct {
	t       *testing.T
	now     time.Duration
	delay   time.Duration // between the sites, each way
	origins [2]*exporter.Node
	// The witness is one of them from some time on.
	witness     int
	witnessFrom time.Duration
	relays      []*regionRelay
	ways        []*way
}

type regionRelay struct {
	*importer.Node
	holding budget.Share
	// A relay that is paused does nothing, and one that is cut off hears and reaches only its sibling.
	paused, cutOff bool
}

// way is one direction of a connection. An origin node's end has no relay.
type way struct {
	from, to         *replica.Peer
	sender, receiver *regionRelay
	frames           []frameUnderWay
}

type frameUnderWay struct {
	arrives time.Duration
	frame   *wire.Frame
}

func newRegion(t *testing.T, delay time.Duration) *region {
	r := &region{t: t, delay: delay, relays: make([]*regionRelay, len(fourShards))}
	division, _ := divide(placement.Settled, fourShards, nil)
	for i := range r.origins {
		r.origins[i] = exporter.New(exporter.Options{Options: replica.Options{Self: witness, Partitions: 1, Target: time.Minute}})
		r.origins[i].Witness.SetDivision("east", division)
		r.origins[i].Witness.SetDivision("west", division)
	}
	for i := range r.relays {
		r.start(i)
	}
	return r
}

func (r *region) start(i int) {
	if old := r.relays[i]; old != nil {
		r.ways = slices.DeleteFunc(r.ways, func(w *way) bool { return w.sender == old || w.receiver == old })
	}
	self := relayOfEast(fourShards[i].Name)
	relay := &regionRelay{Node: importer.New(importer.Options{Options: replica.Options{Self: self, Partitions: 1, Target: time.Minute}})}
	relay.Loans.SetDivision(divide(placement.Settled, fourShards, nil))
	relay.Loans.SetLoad(atEase)
	r.relays[i] = relay
	connect := func(node *replica.Node, remote replica.Identity, other *regionRelay) {
		near, far := relay.Connect(r.now, remote, func() {}), node.Connect(r.now, self, func() {})
		r.ways = append(r.ways, &way{from: near, to: far, sender: relay, receiver: other}, &way{from: far, to: near, sender: other, receiver: relay})
	}
	for _, origin := range r.origins {
		connect(origin.Node, witness, nil)
	}
	if sibling := r.relays[i^1]; sibling != nil {
		connect(sibling.Node.Node.Node, relayOfEast(fourShards[i^1].Name), sibling)
	}
}

// run fails if the relays, paused ones included, may ever spend more than the link to the west.
func (r *region) run(span time.Duration) {
	for range span / step {
		r.now += step
		if r.now >= r.witnessFrom {
			r.origins[r.witness].Witness.VoteUntil(r.now, r.now+2*step)
		}
		for _, relay := range r.relays {
			if !relay.paused {
				relay.holding = relay.Loans.Share(r.now, len(r.relays))
			}
		}
		for _, w := range r.ways {
			r.carry(w)
		}
		sum := 0.0
		for i := range r.relays {
			sum += r.spendable(i)
		}
		if sum > 1+1e-9 {
			r.t.Fatalf("at %v the relays may spend %.3f of the link", r.now, sum)
		}
	}
}

func (r *region) carry(w *way) {
	crosses, delay := w.sender == nil || w.receiver == nil, time.Duration(0)
	if crosses {
		delay = r.delay
	}
	if w.sender == nil || !w.sender.paused {
		if encoded := w.from.Next(r.now, nil, math.Inf(1)); len(encoded) > 0 {
			frame := &wire.Frame{}
			if err := proto.Unmarshal(encoded, frame); err != nil {
				r.t.Fatal(err)
			}
			if w.sender != nil {
				frame.Offer = &wire.Offer{Hops: []byte{1}} // only a relay that imports is backed
			}
			w.frames = append(w.frames, frameUnderWay{r.now + delay, frame})
		}
	}
	cut := crosses && (w.sender != nil && w.sender.cutOff || w.receiver != nil && w.receiver.cutOff)
	for !cut && (w.receiver == nil || !w.receiver.paused) && len(w.frames) > 0 && w.frames[0].arrives <= r.now {
		receive(r.t, w.to, r.now, w.frames[0].frame)
		w.frames = w.frames[1:]
	}
}

func (r *region) spendable(i int) float64 {
	holding := r.relays[i].holding.On("west")
	if r.now >= holding.Until {
		return holding.Kept
	}
	return holding.Kept + holding.Fraction
}

// expect waits for the leases to move, and then checks a relay's part at every step of some seconds.
func (r *region) expect(when string, relay int, want float64) {
	r.t.Helper()
	r.run(6 * loan.Term)
	for range 3 * loan.Term / step {
		if r.run(step); math.Abs(r.spendable(relay)-want) > 0.01 {
			r.t.Fatalf("%v from the origin, %s: relay %d may spend %.3f of the link, want %.3f", r.delay, when, relay, r.spendable(relay), want)
		}
	}
}

func TestALateLayerGetsWhatOtherShardsCanSpare(t *testing.T) {
	const own = 1.0 / 8
	const spared = own * (1 - loan.Kept) * 0.75
	for _, delay := range []time.Duration{0, 150 * time.Millisecond} {
		r := newRegion(t, delay)
		r.expect("with no layer", 0, own)
		r.relays[0].Loans.SetLoad(late)
		r.expect("with the others at ease", 0, own+7*spared)
		r.relays[2].Loans.SetLoad(busy)
		r.expect("with one of them busy", 0, own+6*spared)
		r.expect("while it is busy", 2, own)
		r.relays[4].Loans.SetLoad(late)
		r.expect("with a second layer, whose sibling lends only to that", 0, own+spared+3*spared/2)
		for _, relay := range r.relays {
			relay.Loans.SetLoad(atEase)
		}
		r.expect("once the layers have crossed", 7, own)
	}
}

// run checks the link at every step.
func TestBrokeredPartsHaveOneSpenderThroughFaults(t *testing.T) {
	most := 0.0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRegion(t, time.Duration(seed%4)*2*step)
		for range 150 {
			i := random.IntN(len(r.relays))
			switch relay := r.relays[i]; random.IntN(14) {
			case 0:
				relay.paused = true
			case 1:
				relay.cutOff = true
			case 2:
				r.start(i)
			case 3:
				r.witness, r.witnessFrom = 1-r.witness, r.now+3*step
			default:
				relay.paused, relay.cutOff = false, false
				relay.Loans.SetLoad([]share.Load{atEase, atEase, atEase, twoToOne, busy, late}[random.IntN(6)])
			}
			r.run(time.Duration(random.IntN(40)) * step)
			most = max(most, r.spendable(i))
		}
	}
	if most < 0.4 {
		t.Errorf("no relay had more than %.2f of the link, so little was brokered", most)
	}
}

func TestARestartedOwnerWaitsOutWhatItMayHaveReleased(t *testing.T) {
	o := startOwner(t, fourShards)
	o.isBacked(loan.Term * 3 / 2)
	o.expectToSpend("while a release could last", loan.Term*3/2, 0.05+0.9/8/4)
	o.expectToSpend("later", 2*loan.Term, 0.05+0.9/8)
}
