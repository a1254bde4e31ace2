package workload

import (
	"math"
	"slices"
	"time"
)

// adagradHistory is for how many seconds the model is taken to have been trained.
const adagradHistory = 86400

// trainer is the state of Train between calls.
type trainer struct {
	second int
	// dice makes this second's draws, and fixed those made once for a row.
	dice, fixed *dice
	ranks       []int
}

// Train runs the next second of training, and calls written once for each row
// that it wrote. The cost follows the writes, not the size of the model.
func (m *Model) Train(written func(row int)) {
	t := &m.trainer
	t.dice.at(forWrites, uint64(m.whole(t.second)))
	for _, p := range m.populations {
		shift := p.Writes.Move.shift(time.Duration(t.second)*time.Second, p.rows)
		for ranks := t.drawRanks(p.writes); len(ranks) > 0; {
			times := 1
			for times < len(ranks) && ranks[times] == ranks[0] {
				times++
			}
			if i := (ranks[0] + shift) % p.rows; m.write(p, i, m.writeRate(p, ranks[0]), times) {
				written(p.firstRow + i)
			}
			ranks = ranks[times:]
		}
		p.norm.publish()
	}
	t.second++
}

// drawRanks returns the ranks of one second's writes, in order. One Poisson
// process at the summed rate, with each event given to a row in proportion to
// its rate, is the same as an independent process for each row.
func (t *trainer) drawRanks(writes urn) []int {
	t.ranks = t.ranks[:0]
	for at := t.dice.ExpFloat64(); at < writes.total; at += t.dice.ExpFloat64() {
		t.ranks = append(t.ranks, writes.draw(t.dice))
	}
	slices.Sort(t.ranks)
	return t.ranks
}

func (m *Model) writeRate(p *population, rank int) float64 {
	return p.writeScale * popularity(m.whole(rank), p.wholeRows, p.Writes.Skew)
}

// write applies a second's writes of one row, and reports whether that changed it.
func (m *Model) write(p *population, i int, rate float64, times int) bool {
	t, serial := &m.trainer, m.serial(p, i)
	m.lock(p.firstRow + i).Lock()
	defer m.lock(p.firstRow + i).Unlock()
	existed := !p.absent[i]
	if p.absent[i] = t.dice.Float64() < p.Writes.Deletes; p.absent[i] {
		return existed
	}
	deviation := initialDeviation * p.Steps.Size * math.Exp(p.Steps.Spread*t.fixed.at(forStepSize, serial).NormFloat64())
	if p.Steps.Adagrad {
		deviation /= math.Sqrt(1 + adagradHistory*rate)
	}
	if p.Steps.Creep {
		p.norm.sum += addNoise(p.row(i), t.fixed.at(forCreep, serial), deviation*float64(times))
	} else {
		// Independent Gaussian steps add up to one, with the sum of their variances.
		p.norm.sum += addNoise(p.row(i), t.dice, deviation*math.Sqrt(float64(times)))
	}
	return true
}
