package workload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Crowd shares the training of a model among trainers, each of which owns every n-th row.
//
// The writes are drawn second by second for the whole model, as [Model.Train] draws them. Each then
// waits for its trainer's next step. A Crowd takes the place of Train, and needs a single caller.
type Crowd struct {
	model *Model
	dice  *dice
	// waiting has, for each trainer, the writes that have been drawn since its last step.
	waiting [][]write
}

// write is a row's number in its high half, and in its low half the rank that the row had.
type write uint64

func (w write) row() int  { return int(w >> 32) }
func (w write) rank() int { return int(uint32(w)) }

// NewCrowd returns a crowd of so many trainers.
func (m *Model) NewCrowd(trainers int) *Crowd {
	return &Crowd{model: m, dice: newDice(m.seed).at(forCrowd, uint64(m.slice.Index)), waiting: make([][]write, trainers)}
}

// Step draws the writes of every second that has ended by some time, and returns one trainer's since its last step.
func (c *Crowd) Step(trainer int, now time.Duration) Step {
	for m := c.model; time.Duration(m.second+1)*time.Second <= now; m.second++ {
		c.drawSecond()
	}
	writes := c.waiting[trainer]
	c.waiting[trainer] = make([]write, 0, len(writes)+len(writes)/8)
	return Step{model: c.model, writes: writes, seed: c.dice.Uint64()}
}

func (c *Crowd) drawSecond() {
	m := c.model
	d := m.diceOfSecond()
	for _, p := range m.populations {
		shift := p.Writes.Move.shift(time.Duration(m.second)*time.Second, p.rows)
		for _, rank := range p.drawRanks(d, m.Pace()) {
			row := p.firstRow + (rank+shift)%p.rows
			owner := row % len(c.waiting)
			c.waiting[owner] = append(c.waiting[owner], write(row)<<32|write(rank))
		}
	}
}

// Step is the writes of one trainer, which are still to be made.
type Step struct {
	model  *Model
	writes []write
	seed   uint64
}

// Train makes the writes, and returns the rows that it wrote or deleted. Steps of different trainers may train side by side.
func (s Step) Train() (rows []int) {
	m := s.model
	left := sortBy(s.writes, m.rows, write.row)
	d := newDice(m.seed).at(forSteps, s.seed)
	for len(left) > 0 {
		p, _ := m.locate(left[0].row())
		end, _ := slices.BinarySearchFunc(left, p.firstRow+p.rows, func(w write, row int) int { return cmp.Compare(w.row(), row) })
		hits := make([]hit, 0, end)
		for i, w := range left[:end] {
			if i == 0 || w.row() != left[i-1].row() {
				hits = append(hits, hit{rank: w.rank(), position: w.row() - p.firstRow})
			}
			hits[len(hits)-1].times++
		}
		t := &task{model: m, population: p, dice: d, fixed: newDice(m.seed)}
		t.run(hits)
		p.norm.grow(t.growth)
		rows, left = append(rows, t.changed...), left[end:]
	}
	return rows
}

// Pace returns the factor on the rates at which rows are written. It is 1 unless it has been set.
func (m *Model) Pace() float64 { return cmp.Or(math.Float64frombits(m.pace.Load()), 1) }

// mostPace bounds the work of drawing writes, nearly all of which would be of rows that are written anyway.
const mostPace = 1000

// SetPace has rows written faster or slower from now on, such that about so many different rows of the
// whole model are written in a period. Steps keep their sizes. It may run beside training.
func (m *Model) SetPace(rows float64, period time.Duration) {
	low, high := 1.0/mostPace, float64(mostPace)
	for range 20 {
		middle := math.Sqrt(low * high)
		var written float64
		for _, p := range m.populations {
			written += float64(p.wholeRows) * p.Writes.shareChanged(p.wholeRows, middle*p.writeScale, period)
		}
		if written < min(rows, mostWritten*float64(m.wholeRows)) {
			low = middle
		} else {
			high = middle
		}
	}
	m.pace.Store(math.Float64bits(low))
}

// mostWritten is the largest share of the rows that SetPace has written in a period.
const mostWritten = 0.9
