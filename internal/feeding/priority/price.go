package priority

import (
	"math"
	"slices"
)

// price is the index at which a row's turn comes. It is steered so that turns
// come exactly as fast as the link can take them.
//
// Too low a price shows as lag: rows leave after their turns. Too high a price
// shows as lead, since the link is never left idle. Raising the price by a
// small share delays every turn by about that share of its wait, so lag over
// wait is the error in the price, whatever the rates, the sizes or the link.
type price struct {
	value float32 // zero until started
	// lag and wait are sums over the rows sent in their turn since the last change.
	lag, wait tick
	changed   tick
	// miss is the error that the last change found.
	miss float32
}

const (
	// steerEvery spans several of a trainer's bursts, and is short beside the waits of most rows.
	steerEvery = ticksInTarget / 160
	// steerGain is the part of the error that one change corrects.
	steerGain = 0.5
	// damping answers the error's own change. Lag builds up, so without it a poor first price swings for minutes.
	// Twice as much can itself keep the price swinging.
	damping = 0.7
)

func (p *price) known() bool { return p.value > 0 }

func (p *price) start(now tick, value float32) { *p = price{value: bounded(value), changed: now} }

// steer takes in a row that leaves now.
func (p *price) steer(now, born, turn tick) {
	p.lag += now - turn
	p.wait += max(now, turn) - born + 1
	if now-p.changed >= steerEvery {
		miss := within(float32(p.lag)/float32(p.wait), -1, 1)
		p.start(now, p.value*float32(math.Exp(float64(steerGain*miss+damping*(miss-p.miss)))))
		p.miss = miss
	}
}

func bounded(value float32) float32 { return within(value, 1e-20, 1e20) }

// guessPrice samples the backlog. Its rows have not been worth sending so
// far, so the price that they waited under is near the highest of their indexes.
func (q *scheduler) guessPrice(oldest *waiting) float32 {
	const probes = 512
	worth := func(row *waiting) float32 { return q.index(row).at((q.now - q.born(row) + 1).targets()) }
	sample := []float32{worth(oldest)}
	for ticket := range q.deadlines.sample(probes) {
		sample = append(sample, worth(q.row(ticket)))
	}
	slices.Sort(sample)
	return sample[len(sample)*97/100]
}
