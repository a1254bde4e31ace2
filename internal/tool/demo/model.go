package demo

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/freshet/client"
)

// The made-up model. Its rows are written on a fixed schedule, and each value
// carries the step that wrote it, so a reader can tell how stale an answer is
// without asking Freshet or the trainer.
const (
	table     = "items"
	rowCount  = 20_000
	dimension = 64
	rowBytes  = 2 * dimension // fp16

	stepEvery = 250 * time.Millisecond
	// Row i is written every (i + hotRows) / rowsPerStep steps, so that ids
	// are ranks of popularity: from twice a second to every 20 seconds.
	hotRows     = 500
	rowsPerStep = 250

	// A step is kept in a row's first weights, ten bits in each. Read as
	// fp16 they are too small to matter.
	stampWeights = 3
	stampBits    = 10
)

// nextWrite returns the first step after the given one that writes a row.
func nextWrite(id uint64, after int) int {
	period := (int(id) + hotRows) / rowsPerStep
	return after + period - (after+int(id))%period
}

// staleness returns for how long a value has been superseded, some time into the training.
func staleness(id uint64, value []byte, elapsed time.Duration) time.Duration {
	return max(0, elapsed-time.Duration(nextWrite(id, stepOf(value)))*stepEvery)
}

// popularRow draws rows about as often as they are written.
func popularRow() uint64 {
	return min(uint64(hotRows*math.Pow(1+rowCount/hotRows, rand.Float64()))-hotRows, rowCount-1)
}

// stepOf returns the step that wrote a value. The first load is step zero.
func stepOf(value []byte) (step int) {
	for i := range min(stampWeights, len(value)/2) {
		step |= int(binary.LittleEndian.Uint16(value[2*i:])) << (i * stampBits)
	}
	return step
}

// model is the trainer's weights. Every process that makes one gets the same.
type model struct {
	weights []float32
	noise   *rand.Rand
}

func newModel() *model {
	m := &model{weights: make([]float32, rowCount*dimension), noise: rand.New(rand.NewPCG(1, 1))}
	m.perturb(m.weights, 0.1)
	return m
}

func (m *model) perturb(weights []float32, deviation float64) {
	for i := range weights {
		weights[i] += float32(deviation * m.noise.NormFloat64())
	}
}

// step returns the rows that a step writes. Step zero writes them all.
func (m *model) step(step int) client.Batch {
	batch := client.Batch{Table: table}
	for id := range uint64(rowCount) {
		weights := m.weights[id*dimension:][:dimension]
		if step > 0 {
			if nextWrite(id, step-1) != step {
				continue
			}
			m.perturb(weights, 0.0005)
		}
		for i := range stampWeights {
			batch.Values = binary.LittleEndian.AppendUint16(batch.Values, uint16(step>>(i*stampBits)%(1<<stampBits)))
		}
		batch.Values = client.Encode(batch.Values, client.FP16, weights[stampWeights:])
		batch.IDs = append(batch.IDs, id)
	}
	return batch
}
