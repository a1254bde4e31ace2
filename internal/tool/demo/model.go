package demo

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/freshet/client"
)

// The made-up model. Its rows are written on a fixed schedule, and each value
// carries the number of the write, so a reader can tell how stale an answer is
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

	// A row's first weights are its stamp: they count its writes, with one bit in each.
	stampWeights = 10
	// The count wraps round. For the hottest row that takes 8 minutes, which is far past the bound.
	stampRange = 1 << stampWeights
)

func period(id uint64) int { return (int(id) + hotRows) / rowsPerStep }

// writesBy returns how often a row has been written by the end of a step. The first load does not count.
func writesBy(id uint64, step int) int { return (step+int(id))/period(id) - int(id)/period(id) }

// stepOfWrite returns the step that writes a row for the nth time.
func stepOfWrite(id uint64, n int) int { return (n+int(id)/period(id))*period(id) - int(id) }

// staleness returns for how long a value has been superseded, some time into the training.
func staleness(id uint64, value []byte, elapsed time.Duration) time.Duration {
	// An answer can hold writes that came after the question, though not hundreds.
	latest := writesBy(id, int(elapsed/stepEvery)) + stampRange/4
	held := latest - (latest-stampOf(value)+stampRange)%stampRange
	return max(0, elapsed-time.Duration(stepOfWrite(id, held+1))*stepEvery)
}

// stamp writes a count into a row's weights. A set bit is one step of the grid, so rounding keeps it.
// The bits are a Gray code, so each write moves one weight by one step, which is lost among the others' moves.
func stamp(weights []float32, count int, grid client.Grid) {
	const smallestFP16 = 0x1p-24
	count %= stampRange
	gray := count ^ count>>1
	for i := range stampWeights {
		weights[i] = float32(gray>>i&1) * float32(max(grid.Step, smallestFP16))
	}
}

// stampOf returns the count in a published value.
func stampOf(value []byte) (count int) {
	bit := 0
	for i := min(stampWeights, len(value)/2) - 1; i >= 0; i-- {
		if binary.LittleEndian.Uint16(value[2*i:]) != 0 {
			bit ^= 1
		}
		count |= bit << i
	}
	return count
}

// popularRow draws rows about as often as they are written.
func popularRow() uint64 {
	return min(uint64(hotRows*math.Pow(1+rowCount/hotRows, rand.Float64()))-hotRows, rowCount-1)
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

// step returns the rows that a step writes, rounded to the table's grid. Step zero writes them all.
//
// A real trainer hands over Weights, and its publisher rounds them. This one must know the grid for its stamps.
func (m *model) step(step int, grid client.Grid) client.Batch {
	batch := client.Batch{Table: table, RoundedTo: &grid, Bulk: step == 0}
	for id := range uint64(rowCount) {
		weights, writes := m.weights[id*dimension:][:dimension], writesBy(id, step)
		if step > 0 {
			if stepOfWrite(id, writes) != step {
				continue
			}
			m.perturb(weights[stampWeights:], 0.0005)
		}
		stamp(weights, writes, grid)
		batch.Values = grid.Encode(batch.Values, client.FP16, id, weights)
		batch.IDs = append(batch.IDs, id)
	}
	return batch
}

// publish publishes a step, and returns how many rows it wrote.
func (m *model) publish(ctx context.Context, publisher *client.Publisher, step int) (rows int, err error) {
	grid, err := publisher.Grid(ctx, table)
	if err != nil {
		return 0, err
	}
	versions, err := publisher.Publish(ctx, m.step(step, grid))
	return len(versions), err
}
