package workload

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/memory"
)

// initialDeviation is the standard deviation of a weight before any training.
const initialDeviation = 0.1

// Model is the trainer's fp32 state of one slice. Its rows are numbered from
// zero. Only Train needs a single caller; the rest is safe for concurrent use.
type Model struct {
	seed        uint64
	slice       Slice
	noise       *noise
	populations []*population
	rows        int
	wholeRows   int
	// second is how long the model has been trained.
	second int
	// pace has the bits of a float64; see SetPace.
	pace atomic.Uint64
	// checkpoint is nil unless one has been taken.
	checkpoint *checkpoint
}

type population struct {
	Population
	format    client.Format
	dimension int
	width     int // the bytes of a row
	// The whole model has wholeRows of these rows, with serial numbers from
	// firstSerial. This slice has rows of them, numbered from firstRow.
	wholeRows, firstSerial int
	rows, firstRow         int
	owned                  owned

	weights []float32
	states  []rowState
	// values has the published bytes of the rows whose states have hasValue set. See KeepValues.
	values []byte
	// rounding has the bits of a float32: the squared distance by which a row's last rounding moved it.
	rounding []atomic.Uint32

	norm       *norm
	writeScale float64
	writes     urn
}

// rowState is all that a write needs besides the weights, so that it takes one read from memory.
type rowState struct {
	// The lock guards the row's weights and value, and the flags below.
	sync.Mutex
	absent, hasValue bool
	// stepSize is the deviation of its steps, which never changes. If the hot rows move, Adagrad's part is left out.
	stepSize float32
}

// norm follows a table's mean squared norm as training moves it.
type norm struct {
	rows int
	// mu guards sum while the model trains.
	mu   sync.Mutex
	sum  float64
	mean atomic.Uint64
}

func (n *norm) grow(by float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sum += by
	n.publish()
}

func (n *norm) publish() { n.mean.Store(math.Float64bits(n.sum / float64(n.rows))) }

func (n *norm) load() float64 { return math.Float64frombits(n.mean.Load()) }

// NewModel draws a slice of a model that has size bytes in the formats of its workload's file.
func NewModel(w *Workload, size int64, seed uint64, slice Slice) (*Model, error) {
	slice.Count = max(slice.Count, 1)
	m := &Model{seed: seed, slice: slice, noise: newNoise(newDice(seed).at(forNoise, 0))}
	norms := map[string]*norm{}
	for _, spec := range w.Populations {
		table, _ := w.table(spec.Table)
		p, err := m.layOut(spec, table, spec.Share*float64(size))
		if err != nil {
			return nil, err
		}
		if p.rows == 0 {
			continue
		}
		if norms[p.Table] == nil {
			norms[p.Table] = new(norm)
		}
		p.norm = norms[p.Table]
		m.initialize(p)
		m.populations = append(m.populations, p)
	}
	return m, nil
}

// layOut numbers the rows of the next population.
func (m *Model) layOut(spec Population, table Table, bytes float64) (*population, error) {
	format, err := client.ParseFormat(table.Format)
	if err != nil {
		return nil, err
	}
	sizedAs, err := client.ParseFormat(cmp.Or(table.sizedAs, table.Format))
	if err != nil {
		return nil, err
	}
	p := &population{Population: spec, format: format, firstSerial: m.wholeRows, firstRow: m.rows}
	if table.Dense {
		bytesPerWeight := width(sizedAs, 2) - width(sizedAs, 1)
		p.wholeRows, p.dimension = spec.Layers, int(bytes)/spec.Layers/bytesPerWeight
	} else {
		p.wholeRows, p.dimension = int(bytes)/width(sizedAs, table.Dimension), table.Dimension
	}
	if p.wholeRows <= 0 || p.dimension <= 0 {
		return nil, fmt.Errorf("population %s would be empty: use a larger size", spec.Name)
	}
	p.width = width(format, p.dimension)
	part, served := m.slice.Part(), client.Table{Name: table.Name, Format: format, Dimension: table.Dimension}
	p.owned = newOwned(p.wholeRows, func(position int) bool { return part.Holds(served, m.id(uint64(p.firstSerial+position))) })
	p.rows = p.owned.count
	m.wholeRows += p.wholeRows
	m.rows += p.rows
	return p, nil
}

func width(format client.Format, dimension int) int {
	return len(client.Encode(nil, format, make([]float32, dimension)))
}

func (m *Model) initialize(p *population) {
	p.weights, p.states = memory.Large[float32](p.rows*p.dimension), memory.Large[rowState](p.rows)
	p.rounding = make([]atomic.Uint32, p.rows)
	p.writeScale = p.Writes.scale(p.wholeRows)
	squares := make([]float64, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range squares {
		workers.Go(func() {
			d, sum := newDice(m.seed), 0.0
			for i := p.rows * worker / len(squares); i < p.rows*(worker+1)/len(squares); i++ {
				serial := p.serial(i)
				p.states[i].absent = d.at(forAbsence, serial).Float64() < p.Absent
				p.states[i].stepSize = m.drawStepSize(p, i, d)
				sum += drawWeights(p.row(i), d.at(forWeights, serial), p.deviation())
			}
			squares[worker] = sum
		})
	}
	if p.writeScale > 0 {
		p.writes = newUrn(p.rows, func(rank int) float64 { return m.writeRate(p, rank) })
	}
	workers.Wait()
	for _, sum := range squares {
		p.norm.sum += sum
	}
	p.norm.rows += p.rows
	p.norm.publish()
}

// deviation returns the standard deviation of the population's weights before any training.
func (p *population) deviation() float64 { return initialDeviation * cmp.Or(p.Scale, 1) }

func (p *population) row(i int) []float32 { return p.weights[i*p.dimension:][:p.dimension] }

// whole turns a position or a rank in this slice into one in the whole population.
func (p *population) whole(i int) int { return p.owned.position(i) }

// serial numbers a row in the whole model, whichever way that is sliced.
func (p *population) serial(i int) uint64 { return uint64(p.firstSerial + p.whole(i)) }

func (m *Model) id(serial uint64) uint64 { return scatter(serial + scatter(^m.seed)) }

// locate returns a row's population, and its position there.
func (m *Model) locate(row int) (*population, int) {
	i := len(m.populations) - 1
	for m.populations[i].firstRow > row {
		i--
	}
	return m.populations[i], row - m.populations[i].firstRow
}

// Rows returns the number of rows in the slice, existing or not.
func (m *Model) Rows() int { return m.rows }

// WholeRows returns the number of rows in all slices together.
func (m *Model) WholeRows() int { return m.wholeRows }

// Name returns the table and the id under which a row is published.
func (m *Model) Name(row int) (table string, id uint64) {
	p, i := m.locate(row)
	return p.Table, m.id(p.serial(i))
}

// Table returns the name of a row's table.
func (m *Model) Table(row int) string {
	p, _ := m.locate(row)
	return p.Table
}

// Population returns the name of a row's population.
func (m *Model) Population(row int) string {
	p, _ := m.locate(row)
	return p.Name
}
