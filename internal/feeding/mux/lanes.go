package mux

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
)

// Deadlines divide a model's part of a connection between dense layers and rows. Each stream says what its waiting layers and rows
// need in order to meet the target, and to meet the bound. While both lanes have work, layers get the most of:
//
//   - half of what the rows' target leaves, so that a layer is fresh whenever the link has room;
//   - what their own target needs, as far as the rows' leaves that, or up to half of what neither lane needs for the bound;
//   - what their bound needs, and an eighth of what neither lane needs for the bound.
//
// If the bound needs more than there is, the lane with the earlier deadline has its need, and the other the rest.
// But a change that has passed the bound already may not push others there, so then each gets a part by its need.
//
// Layers save up their share for a while, so that one which is published now and then goes first.
// A connection with no budget has no known rate, and no row waits for a deadline on it. There the lanes take equal bytes
// of what forwarded blocks leave. But blocks must leave layers enough for their target, since a layer holds its partition's frontier.

// keptForRows is the share that layers never get. Rows' turns also carry every Progress and every comparison.
const keptForRows = 1.0 / 16

// On a connection that forwarded blocks would fill, layers may send this much for each byte of those: as much as their target needs.
const leastBesideBlocks, mostBesideBlocks = 1.0 / 16, 1.0 / 5

// muchSmaller is how many times fewer bytes let a stream's layers go ahead of an earlier deadline.
const muchSmaller = 4

// SetDemand says what the stream has waiting in a lane.
func (s *Stream) SetDemand(lane Lane, demand priority.Demand) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.demand[lane] = demand
}

// need is the shares of a connection that one lane needs.
type need struct {
	target, bound float64
	// by is the earliest time that the bound sets, and lost says that some change has passed the bound.
	by   time.Duration
	lost bool
}

// need adds up a lane's demands. The connection's lock is held.
func (k *class) need(lane Lane, now time.Duration) need {
	sum := need{by: math.MaxInt64}
	for _, stream := range k.queues[lane] {
		demand := stream.demand[lane]
		if demand.Bound.Bytes == 0 {
			continue
		}
		// Rows are left until their deadline, so some partition's always need everything for a moment.
		most := k.rate
		if lane == RowLane {
			most /= float64(len(k.queues[lane]))
		}
		sum.target += demand.Target.Rate(now, most) / k.rate
		sum.bound += demand.Bound.Rate(now, k.rate) / k.rate
		sum.by = min(sum.by, demand.Bound.By)
		sum.lost = sum.lost || now >= demand.Lost
	}
	sum.bound = min(sum.bound, 1)
	sum.target = min(max(sum.target, sum.bound), 1)
	return sum
}

// layerShare returns the part of a busy connection that layers get.
func layerShare(rows, layers need) float64 {
	var share float64
	switch spare := 1 - rows.bound - layers.bound; {
	case spare >= 0:
		left := 1 - rows.target
		share = max(left/2, min(layers.target, max(left, layers.bound+spare/2)), layers.bound+spare/8)
	case rows.lost || layers.lost:
		share = layers.bound / (layers.bound + rows.bound)
	case layers.by <= rows.by:
		share = layers.bound
	default:
		share = 1 - rows.bound
	}
	return share
}

// layerCredit is how many bytes layers may send ahead of rows.
type layerCredit struct {
	bytes  float64
	share  float64
	earned time.Duration
	primed bool
	// owedToRows is their part of the bytes that have really left. Credit is earned by the clock, so
	// on a connection that carries less than its rate it never runs out, and alone would keep nothing for rows.
	owedToRows float64
	// besideBlocks is for a connection with no budget.
	besideBlocks float64
}

// layersGoFirst reports whether layers have the next turn, if rows want it too.
func (l *layerCredit) layersGoFirst() bool { return l.bytes > 0 && l.owedToRows <= 0 }

// divide begins a frame, on a connection that has lately carried so many bytes a second of a backlog. Its lock is held.
func (k *class) divide(now, target time.Duration, carried float64) {
	credit := &k.credit
	if !k.hasBudget() {
		credit.share, credit.owedToRows = 0.5, 0
		needed := 0.0
		for _, stream := range k.queues[LayerLane] {
			if demand := stream.demand[LayerLane].Target; demand.Bytes > 0 && carried > 0 {
				needed += demand.Rate(now, carried) / carried
			}
		}
		credit.besideBlocks = min(max(needed, leastBesideBlocks), mostBesideBlocks)
		if !credit.primed {
			credit.primed, credit.bytes = true, maxTurnBytes
		}
		return
	}
	credit.share = min(layerShare(k.need(RowLane, now), k.need(LayerLane, now)), 1-keptForRows)
	limit := k.rate * (target / 20).Seconds()
	if !credit.primed {
		credit.primed, credit.bytes, credit.earned = true, limit, now
	}
	credit.bytes = min(limit, credit.bytes+credit.share*k.rate*(now-credit.earned).Seconds())
	credit.earned = now
}

func (k *class) hasBudget() bool { return k.rate > 0 && !math.IsInf(k.rate, 1) }

// countTurn takes in a message of a turn. Pieces that went while no row was waiting run up a debt of one turn at most.
func (k *class) countTurn(turn Turn, bytes int, forwarded bool) {
	if k.hasBudget() {
		owed, most := keptForRows*float64(bytes), float64(turn.Pace.Bytes)
		if turn.Lane == RowLane {
			owed -= float64(bytes)
		}
		k.credit.owedToRows = min(max(k.credit.owedToRows+owed, -most), most)
	}
	switch {
	case turn.Lane == LayerLane:
		k.credit.bytes = max(k.credit.bytes-float64(bytes), -float64(turn.Pace.Bytes))
	case k.hasBudget(): // which earns by the clock
	case forwarded:
		k.credit.bytes = min(k.credit.bytes+k.credit.besideBlocks*float64(bytes), maxTurnBytes)
	default:
		k.credit.bytes = min(k.credit.bytes+float64(bytes), maxTurnBytes)
	}
}

// neediestLayers returns the place in the layers' queue of the stream whose turn it is. That is the first, unless some target
// needs more than an even part of the lane. Then streams go one after another, by their deadlines: layers that cross side
// by side all arrive as late as the last, with values as old as the first. But a much smaller one does not miss the bound
// behind a large one, which may take longer than that. It goes ahead only for the bound: many that went ahead for
// their target could take the whole lane. The connection's lock is held.
func (k *class) neediestLayers(now time.Duration) (place int) {
	if !k.hasBudget() {
		return 0
	}
	queue := k.queues[LayerLane]
	evenPart := k.credit.share * k.rate / float64(len(queue))
	if !slices.ContainsFunc(queue, func(s *Stream) bool { return s.demand[LayerLane].Target.Rate(now, k.rate) > evenPart }) {
		return 0
	}
	place = k.earliestLayers(func(priority.Due) bool { return true })
	large := queue[place].demand[LayerLane].Bound.Bytes
	if small := k.earliestLayers(func(bound priority.Due) bool {
		return muchSmaller*bound.Bytes < large && bound.Rate(now, k.rate) > evenPart
	}); small >= 0 {
		return small
	}
	return place
}

// earliestLayers returns the place of the stream with the earliest bound of those that count, or -1. Of equals, the one under way stays.
func (k *class) earliestLayers(counts func(bound priority.Due) bool) int {
	place, earliest := -1, time.Duration(math.MaxInt64)
	for i, stream := range k.queues[LayerLane] {
		bound := stream.demand[LayerLane].Bound
		if counts(bound) && (place < 0 || bound.By < earliest || bound.By == earliest && stream == k.lastLayers) {
			place, earliest = i, bound.By
		}
	}
	return place
}

// layerWeight returns the weight that layers add to a connection's, so that rows on the link's other connections cannot
// keep them past the bound. It is what the bound needs of them, in units of what each weight has lately got.
// Layers that have passed the bound add none, or a region that is catching up would take the others' budget. The connection's lock is held.
func (c *Conn) layerWeight(k *class) int {
	if !k.hasBudget() {
		return 0
	}
	eachGets, most := c.rate/max(c.weight, 1), float64(max(c.options.Partitions, 8))
	needed := 0.0
	for _, stream := range k.queues[LayerLane] {
		if demand := stream.demand[LayerLane]; c.framedAt < demand.Lost {
			needed += demand.Bound.Rate(c.framedAt, most*eachGets)
		}
	}
	return int(min(math.Round(needed/eachGets), most))
}
