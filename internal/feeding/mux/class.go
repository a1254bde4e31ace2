package mux

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Models share a connection by weighted fair queueing. Each has a class, with queues of its own, and the next turn
// goes to the waiting class that has sent the fewest bytes for its weight. Lateness and deadlines order streams only
// within a class. So a model that is hours behind gets its share and no more, and one that is idle leaves its share to the others.

// usesInTarget says how far back a class's use of the connection is measured: a part of the staleness target.
const usesInTarget = 30

// class is one model's part of a connection. Only Next uses credit, lastLayers, served and recentBytes. The connection's lock guards the rest.
type class struct {
	model   partition.Model
	streams int
	// A lane's queue is in order of round, and round is that of its last turn; see queue.go.
	queues [lanes][]*Stream
	round  [lanes]uint64
	// rate is the bytes a second that the class can count on, and weight its claim. Both are as of the last frame.
	rate, weight float64
	catchUp      catchUpRecord

	credit layerCredit
	// lastLayers had the last turn for layers.
	lastLayers *Stream
	// served is the bytes that the class has sent, each divided by its weight.
	served float64
	// recentBytes is a sum of them in which the older ones fade.
	recentBytes float64
}

func (k *class) hasWork() bool { return len(k.queues[RowLane]) > 0 || len(k.queues[LayerLane]) > 0 }

// classOf finds or adds a model's class. The connection's lock is held.
func (c *Conn) classOf(model partition.Model) *class {
	for _, k := range c.classes {
		if k.model == model {
			return k
		}
	}
	k := &class{model: model, rate: c.rate * c.shareOf(model), weight: c.shareOf(model)}
	c.classes = append(c.classes, k)
	return k
}

func (c *Conn) shareOf(model partition.Model) float64 {
	if c.options.Share == nil {
		return 1
	}
	return c.options.Share(model)
}

// claimOf gives a model its share for each partition that it sends here. Its partitions on the link's
// other connections claim theirs in the same way, so the shares hold for the link as a whole.
func (c *Conn) claimOf(k *class) float64 { return c.shareOf(k.model) * float64(max(k.streams, 1)) }

// divideAmongModels begins a frame, which comes some time after the last. A class can count
// on its share, or on all that the others have lately left unused if that is more. The connection's lock is held.
func (c *Conn) divideAmongModels(elapsed time.Duration) {
	if len(c.classes) == 1 {
		c.classes[0].rate = c.rate
		return
	}
	memory := (c.options.Target / usesInTarget).Seconds()
	fading := math.Exp(-max(elapsed, 0).Seconds() / memory)
	for _, k := range c.classes {
		k.weight = c.claimOf(k)
	}
	c.applyPrecedence()
	var weights, recentBytes float64
	for _, k := range c.classes {
		k.recentBytes *= fading
		weights += k.weight
		recentBytes += k.recentBytes
	}
	for _, k := range c.classes {
		usedByOthers := (recentBytes - k.recentBytes) / memory
		k.rate = max(c.rate*k.weight/weights, c.rate-usedByOthers)
	}
}

// nextClass returns the class whose turn it is, or nil. The connection's lock is held.
func (c *Conn) nextClass() (next *class) {
	for _, k := range c.classes {
		k.served = max(k.served, c.served) // a class that was idle has saved nothing up
		if k.hasWork() && (next == nil || k.served < next.served) {
			next = k
		}
	}
	if next != nil {
		c.served = next.served
	}
	return next
}

// charge ends a turn. One that was much work and few bytes counts as a full one, since no other model could send meanwhile.
func (k *class) charge(turn Turn, bytes int, muchWork bool) {
	k.recentBytes += float64(bytes)
	if muchWork {
		bytes = max(bytes, turn.Pace.Bytes)
	}
	k.served += float64(max(bytes, 1)) / k.weight
}
