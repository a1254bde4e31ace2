package workload

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/memory"
)

const (
	// adagradHistory is for how many seconds the model is taken to have been trained.
	adagradHistory = 86400
	// taskRows is how many of a second's rows one goroutine writes. It does not
	// depend on the cores, so a seed gives the same training on every machine.
	taskRows = 4096
	// fetchAhead is how many rows before its use a row is fetched from memory.
	fetchAhead = 6
)

// hit says how many times a rank is written in one second.
type hit struct {
	rank, times int
	// position is that of the row which has the rank in this second.
	position int
}

// Train runs the next second of training, and returns the rows that it wrote or deleted.
// The cost follows the writes, not the size of the model.
func (m *Model) Train() (rows []int) {
	d := m.diceOfSecond()
	for _, p := range m.populations {
		var tasks []*task
		var running sync.WaitGroup
		for hits := range slices.Chunk(p.drawHits(d, m.second, m.Pace()), taskRows) {
			t := &task{model: m, population: p, dice: newDice(m.seed).at(forSteps, d.Uint64()), fixed: newDice(m.seed)}
			tasks = append(tasks, t)
			running.Go(func() { t.run(hits) })
		}
		running.Wait()
		for _, t := range tasks {
			rows = append(rows, t.changed...)
			p.norm.grow(t.growth)
		}
	}
	m.second++
	return rows
}

func (m *Model) diceOfSecond() *dice {
	return newDice(m.seed).at(forWrites, uint64(m.second*m.slice.Count+m.slice.Index))
}

// drawRanks returns one second's writes. One Poisson process at the summed rate,
// with each event given to a row in proportion to its rate, is the same as an
// independent process for each row.
func (p *population) drawRanks(d *dice, pace float64) []int {
	var count int
	for at := d.ExpFloat64(); at < pace*p.writes.total; at += d.ExpFloat64() {
		count++
	}
	return p.writes.drawMany(d, count)
}

// drawHits returns one second's writes, row by row.
func (p *population) drawHits(d *dice, second int, pace float64) []hit {
	ranks := sortBy(p.drawRanks(d, pace), p.rows, func(rank int) int { return rank })
	shift := p.Writes.Move.shift(time.Duration(second)*time.Second, p.rows)
	hits := make([]hit, 0, len(ranks))
	for i, rank := range ranks {
		if i == 0 || rank != ranks[i-1] {
			hits = append(hits, hit{rank: rank, position: (rank + shift) % p.rows})
		}
		hits[len(hits)-1].times++
	}
	return hits
}

func (m *Model) writeRate(p *population, rank int) float64 {
	return p.writeScale * popularity(p.whole(rank), p.wholeRows, p.Writes.Skew)
}

// drawStepSize works out a row's stepSize.
func (m *Model) drawStepSize(p *population, i int, d *dice) float32 {
	size := p.deviation() * p.Steps.Size * math.Exp(p.Steps.Spread*d.at(forStepSize, p.serial(i)).NormFloat64())
	if p.Writes.Move == (Move{}) {
		size *= m.adagrad(p, i) // its rank is its position
	}
	return float32(size)
}

// adagrad returns the factor by which a rank's steps are smaller for its being trained often.
func (m *Model) adagrad(p *population, rank int) float64 {
	if !p.Steps.Adagrad {
		return 1
	}
	return 1 / math.Sqrt(1+adagradHistory*m.writeRate(p, rank))
}

// task writes some of one second's rows. No two tasks have a row in common.
type task struct {
	model      *Model
	population *population
	// dice makes this task's draws, and fixed those made once for a row.
	dice, fixed *dice

	changed []int
	growth  float64 // of the population's squared norm
}

func (t *task) run(hits []hit) {
	p := t.population
	t.changed = make([]int, 0, len(hits))
	for i, h := range hits {
		if i+fetchAhead < len(hits) {
			p.fetch(hits[i+fetchAhead].position)
		}
		if t.write(h) {
			t.changed = append(t.changed, p.firstRow+h.position)
		}
	}
}

// fetch asks for a row that will soon be used, so that the wait for memory overlaps with the work on other rows.
func (p *population) fetch(i int) {
	memory.Fetch(p.states[i : i+1])
	memory.Fetch(p.row(i))
}

// write applies a second's writes of one row, and reports whether that changed it.
func (t *task) write(h hit) bool {
	m, p, i := t.model, t.population, h.position
	p.states[i].Lock()
	defer p.states[i].Unlock()
	stepScale := m.checkpoint.beforeWrite(p, i)
	existed := !p.states[i].absent
	p.states[i].absent = t.dice.Float64() < p.Writes.Deletes
	if p.states[i].absent {
		p.rounding[i].Store(0)
		return existed
	}
	p.states[i].hasValue = false
	deviation := stepScale * float64(p.states[i].stepSize)
	if p.Writes.Move != (Move{}) {
		deviation *= m.adagrad(p, h.rank)
	}
	if p.Steps.Creep {
		t.growth += m.noise.add(p.row(i), t.fixed.at(forCreep, p.serial(i)), deviation*float64(h.times))
	} else {
		// Independent Gaussian steps add up to one, with the sum of their variances.
		t.growth += m.noise.add(p.row(i), t.dice, deviation*math.Sqrt(float64(h.times)))
	}
	return true
}
