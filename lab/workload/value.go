package workload

import (
	"math"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/client"
)

// Errors are squared distances, each over its table's mean squared norm.
type Errors struct {
	// Served is from a served value to the latest value handed over.
	Served float64
	// Total is from a served value to the trainer's fp32 weights.
	Total float64
}

// AppendWeights appends a row's fp32 weights to dst. A row that does not exist has none.
func (m *Model) AppendWeights(dst []float32, row int) []float32 {
	p, i := m.locate(row)
	p.states[i].Lock()
	defer p.states[i].Unlock()
	if p.states[i].absent {
		return dst
	}
	return append(dst, p.row(i)...)
}

// Fetch says that a row's weights will soon be read. Call it a few rows ahead.
func (m *Model) Fetch(row int) {
	p, i := m.locate(row)
	p.fetch(i)
}

// Value returns a row's latest value, or nil if it has none. That is what
// [Model.Rounded] was told of its present weights. Until then, it is those
// weights in the table's format.
func (m *Model) Value(row int) []byte {
	p, i := m.locate(row)
	p.states[i].Lock()
	defer p.states[i].Unlock()
	return p.appendValue(nil, i)
}

func (p *population) appendValue(dst []byte, i int) []byte {
	switch {
	case p.states[i].absent:
		return dst
	case p.states[i].hasValue:
		return append(dst, p.value(i)...)
	}
	return client.Encode(dst, p.format, p.row(i))
}

func (p *population) value(i int) []byte { return p.values[i*p.width:][:p.width] }

// KeepValues makes room for the published bytes of a table's rows. A table that is
// rounded to a grid needs that, because its bytes do not follow from its weights alone.
// Call it before any other use of the model.
func (m *Model) KeepValues(table string) {
	for _, p := range m.populations {
		if p.Table == table {
			p.values = make([]byte, p.rows*p.width)
		}
	}
}

// Rounded notes what the trainer's client made of some weights of a row: a value,
// and the same decoded. Training may have moved the row on since.
func (m *Model) Rounded(row int, weights []float32, value []byte, decoded []float32) {
	p, i := m.locate(row)
	distance := squaredDistance(weights, decoded)
	p.states[i].Lock()
	defer p.states[i].Unlock()
	if p.states[i].absent {
		return
	}
	p.rounding[i].Store(math.Float32bits(float32(distance)))
	if p.values != nil && slices.Equal(weights, p.row(i)) {
		copy(p.value(i), value)
		p.states[i].hasValue = true
	}
}

// RoundingError returns the total error of a row's latest value. While the latest
// weights wait to be rounded, the error of the row's last rounding stands in.
func (m *Model) RoundingError(row int) float64 {
	p, i := m.locate(row)
	return float64(math.Float32frombits(p.rounding[i].Load())) / p.norm.load()
}

// RMS returns the root mean square of the weights in a row's table.
func (m *Model) RMS(row int) float64 {
	p, _ := m.locate(row)
	return math.Sqrt(p.norm.load() / float64(p.dimension))
}

type scratch struct {
	value          []byte
	served, latest []float32
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Errors measures a value that was once published. No value counts as all zeros.
func (m *Model) Errors(row int, served []byte) Errors {
	p, i := m.locate(row)
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.served = p.decode(s.served, served)

	p.states[i].Lock()
	defer p.states[i].Unlock()
	s.value = p.appendValue(s.value[:0], i)
	s.latest = p.decode(s.latest, s.value)
	fromLatest := squaredDistance(s.served, s.latest)
	fromTrainer := fromLatest
	if !p.states[i].absent {
		fromTrainer = squaredDistance(s.served, p.row(i))
	}
	return Errors{Served: fromLatest / p.norm.load(), Total: fromTrainer / p.norm.load()}
}

// decode reuses buffer for the weights of a value that was once published.
func (p *population) decode(buffer []float32, value []byte) []float32 {
	if len(value) == 0 {
		return append(buffer[:0], make([]float32, p.dimension)...)
	}
	return client.Decode(buffer[:0], p.format, value)
}

func squaredDistance(a, b []float32) (sum float64) {
	for i := range min(len(a), len(b)) {
		difference := float64(a[i] - b[i])
		sum += difference * difference
	}
	return sum
}
