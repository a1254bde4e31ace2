package workload

import (
	"slices"
	"sync"
)

// checkpoint has each row that has been written since it was taken, as the row was then.
type checkpoint struct {
	stepScale float64
	mu        sync.Mutex
	rows      map[int]savedRow
	norms     map[*norm]float64
}

type savedRow struct {
	weights  []float32
	value    []byte
	rounding uint32
}

// Checkpoint lets Restore undo all later training, whose steps are stepScale times their usual size.
// Every row's value must have been rounded. It must not run beside Train.
func (m *Model) Checkpoint(stepScale float64) {
	m.checkpoint = &checkpoint{stepScale: stepScale, rows: map[int]savedRow{}, norms: map[*norm]float64{}}
	for _, p := range m.populations {
		m.checkpoint.norms[p.norm] = p.norm.sum
	}
}

// beforeWrite saves a row, and returns what its step is to be multiplied by. The checkpoint may be nil.
func (c *checkpoint) beforeWrite(p *population, i int) (stepScale float64) {
	if c == nil {
		return 1
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, saved := c.rows[p.firstRow+i]; !saved {
		c.rows[p.firstRow+i] = savedRow{slices.Clone(p.row(i)), p.appendValue(nil, i), p.rounding[i].Load()}
	}
	return c.stepScale
}

// Restore goes back to the checkpoint, and returns the rows that had been written since. It must not run beside Train.
func (m *Model) Restore() (rows []int) {
	for row, saved := range m.checkpoint.rows {
		p, i := m.locate(row)
		p.states[i].Lock()
		copy(p.row(i), saved.weights)
		p.states[i].absent = saved.value == nil
		p.rounding[i].Store(saved.rounding)
		if p.values != nil {
			copy(p.value(i), saved.value)
			p.states[i].hasValue = true
		}
		p.states[i].Unlock()
		rows = append(rows, row)
	}
	for n, sum := range m.checkpoint.norms {
		n.sum = sum
		n.publish()
	}
	m.checkpoint = nil
	return rows
}

// Idle is Train for a second in which the trainer is stopped.
func (m *Model) Idle() { m.second++ }
