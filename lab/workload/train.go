package workload

import (
	"math"
	"slices"
	"sync"
	"time"
)

// adagradHistory is for how many seconds the model is taken to have been trained.
const adagradHistory = 86400

// chunkRows is how many rows one goroutine trains. It does not depend on the
// number of cores, so neither does the outcome.
const chunkRows = 256

// Update is a row's value after a second in which it was written.
type Update struct {
	Row int
	// Value is nil if the row was deleted.
	Value []byte
}

// hit says how many times a rank is written in one second.
type hit struct{ rank, times int }

// Train runs the next second of training, and returns the rows that it wrote.
// The cost follows the writes, not the size of the model.
func (m *Model) Train() []Update {
	var updates []Update
	d := newDice(m.seed).at(forWrites, uint64(m.whole(m.second)))
	for _, p := range m.populations {
		var chunks []*chunk
		var workers sync.WaitGroup
		for hits := range slices.Chunk(drawHits(d, p.writes), chunkRows) {
			c := &chunk{Model: m, population: p, dice: newDice(d.Uint64()).at(forWrites, 0), fixed: newDice(m.seed)}
			chunks = append(chunks, c)
			workers.Go(func() { c.train(hits) })
		}
		workers.Wait()
		for _, c := range chunks {
			updates = append(updates, c.updates...)
			p.norm.sum += c.growth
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
	return p.writeScale * popularity(m.whole(rank), p.wholeRows, p.Writes.Skew)
}

// chunk is one goroutine's part of a second of training.
type chunk struct {
	*Model
	population *population
	// dice makes this second's draws, and fixed those made once for a row.
	dice, fixed *dice
	updates     []Update
	// growth is by how much the squared norm of the rows grew.
	growth float64
}

func (c *chunk) train(hits []hit) {
	p := c.population
	shift := p.Writes.Move.shift(time.Duration(c.second)*time.Second, p.rows)
	for _, h := range hits {
		if i := (h.rank + shift) % p.rows; c.write(i, h) {
			c.updates = append(c.updates, Update{Row: p.firstRow + i, Value: c.Value(p.firstRow + i)})
		}
	}
}

// write applies a second's writes of one row, and reports whether that changed it.
func (c *chunk) write(i int, h hit) bool {
	p := c.population
	c.lock(p.firstRow + i).Lock()
	defer c.lock(p.firstRow + i).Unlock()
	existed := !p.absent[i]
	if p.absent[i] = c.dice.Float64() < p.Writes.Deletes; p.absent[i] {
		return existed
	}
	serial := c.serial(p, i)
	deviation := initialDeviation * p.Steps.Size * math.Exp(p.Steps.Spread*c.fixed.at(forStepSize, serial).NormFloat64())
	if p.Steps.Adagrad {
		deviation /= math.Sqrt(1 + adagradHistory*c.writeRate(p, h.rank))
	}
	if p.Steps.Creep {
		c.growth += addNoise(p.row(i), c.fixed.at(forCreep, serial), deviation*float64(h.times))
	} else {
		// Independent Gaussian steps add up to one, with the sum of their variances.
		c.growth += addNoise(p.row(i), c.dice, deviation*math.Sqrt(float64(h.times)))
	}
	return true
}
