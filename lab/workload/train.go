package workload

import (
	"math"
	"slices"
	"time"
)

// adagradHistory is for how many seconds the model is taken to have been trained.
const adagradHistory = 86400

// Update is a row's weights after a second in which it was written.
type Update struct {
	Row int
	// Weights is nil if the row was deleted.
	Weights []float32
}

// hit says how many times a rank is written in one second.
type hit struct{ rank, times int }

// Train runs the next second of training, and returns the rows that it wrote.
// The cost follows the writes, not the size of the model.
func (m *Model) Train() []Update {
	var updates []Update
	t := trainer{Model: m, dice: newDice(m.seed).at(forWrites, uint64(m.second*m.slice.Count+m.slice.Index)), fixed: newDice(m.seed)}
	for _, p := range m.populations {
		shift := p.Writes.Move.shift(time.Duration(m.second)*time.Second, p.rows)
		for _, h := range drawHits(t.dice, p.writes) {
			if i := (h.rank + shift) % p.rows; t.write(p, i, h) {
				updates = append(updates, Update{Row: p.firstRow + i, Weights: m.Weights(p.firstRow + i)})
			}
		}
		p.norm.publish()
	}
	m.second++
	return updates
}

// drawHits returns one second's writes. One Poisson process at the summed rate,
// with each event given to a row in proportion to its rate, is the same as an
// independent process for each row.
func drawHits(d *dice, writes urn) []hit {
	var ranks []int
	for at := d.ExpFloat64(); at < writes.total; at += d.ExpFloat64() {
		ranks = append(ranks, writes.draw(d))
	}
	slices.Sort(ranks)
	var hits []hit
	for i, rank := range ranks {
		if i == 0 || rank != ranks[i-1] {
			hits = append(hits, hit{rank: rank})
		}
		hits[len(hits)-1].times++
	}
	return hits
}

func (m *Model) writeRate(p *population, rank int) float64 {
	return p.writeScale * popularity(p.whole(rank), p.wholeRows, p.Writes.Skew)
}

// trainer runs one second of training.
type trainer struct {
	*Model
	// dice makes this second's draws, and fixed those made once for a row.
	dice, fixed *dice
}

// write applies a second's writes of one row, and reports whether that changed it.
func (t trainer) write(p *population, i int, h hit) bool {
	t.lock(p.firstRow + i).Lock()
	defer t.lock(p.firstRow + i).Unlock()
	existed := !p.absent[i]
	p.absent[i] = t.dice.Float64() < p.Writes.Deletes
	if p.absent[i] {
		p.rounding[i].Store(0)
		return existed
	}
	if p.hasValue != nil {
		p.hasValue[i] = false
	}
	serial := p.serial(i)
	deviation := p.deviation() * p.Steps.Size * math.Exp(p.Steps.Spread*t.fixed.at(forStepSize, serial).NormFloat64())
	if p.Steps.Adagrad {
		deviation /= math.Sqrt(1 + adagradHistory*t.writeRate(p, h.rank))
	}
	if p.Steps.Creep {
		p.norm.sum += addNoise(p.row(i), t.fixed.at(forCreep, serial), deviation*float64(h.times))
	} else {
		// Independent Gaussian steps add up to one, with the sum of their variances.
		p.norm.sum += addNoise(p.row(i), t.dice, deviation*math.Sqrt(float64(h.times)))
	}
	return true
}
