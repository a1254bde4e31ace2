package tradeoff

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

const rms = 0.1

// train rounds rows before and after a move. It returns the real coder's bytes for a row, and the mean square that the origin would see.
func train(id row.Table, step, deviation float64) (bytes, seen float64) {
	const rows = 400
	random, g := rand.New(rand.NewPCG(1, 2)), grid.Grid{Step: step}
	var changes, unchanged []coding.Change
	for n := range uint64(rows) {
		before, after := make([]float32, id.Dimension()), make([]float32, id.Dimension())
		for i := range before {
			before[i] = float32(rms * random.NormFloat64())
			after[i] = before[i] + float32(deviation*random.NormFloat64())
		}
		base, value := g.Pack(nil, id.Format(), n, before), g.Pack(nil, id.Format(), n, after)
		r := row.Row{Key: id.Key(n), Version: 1, Value: value}
		changes, unchanged = append(changes, coding.Change{Row: r, Base: base}), append(unchanged, coding.Change{Row: r, Base: value})
		seen += float64(weight.Compare(id.Format(), base, value).Squares) / float64(rows*id.Dimension())
	}
	var encoder coding.Encoder
	return float64(len(encoder.Append(nil, id, changes))-len(encoder.Append(nil, id, unchanged))) / rows, seen
}

func TestALatticeAgreesWithRealRoundingAndTheRealCoder(t *testing.T) {
	for _, format := range []row.Format{row.FP32, row.FP16, row.BF16} {
		for _, step := range []float64{0, 0x1p-13, 0x1p-10, 0x1p-7} {
			for _, deviation := range []float64{0.0002, 0.001, 0.005} {
				id := row.NewTable("a", format, 128)
				lattice := NewLattice(id, rms, step)
				spent, seen := train(id, step, deviation)
				if ideal, _ := lattice.Bytes(deviation * deviation); math.Abs(spent-ideal) > 0.08*ideal+1 {
					t.Errorf("%v, step %v, move %v: %.1f bytes expected, and %.1f spent", format, step, deviation, ideal, spent)
				}
				if found := math.Sqrt(lattice.TrueChange(seen)); math.Abs(found/deviation-1) > 0.1 {
					t.Errorf("%v, step %v: a move of %v is taken for %.3g", format, step, deviation, found)
				}
			}
		}
	}
}

// evenTable has a million rows, each written once in 100 seconds.
func evenTable(weight float64) Table {
	return Table{
		ID: row.NewTable("a", row.FP16, 128), Weight: weight, MeanSquare: rms * rms, KeyBytes: 4,
		Writes: []Class{{PerSecond: 10_000, RowWrites: 0.01, RowReads: weight / 1e6, Change: 1e-6, RowRMS: rms}},
	}
}

func best(link Link, table Table) (grid.Grid, Outcome) {
	link.Target = 10 * time.Minute
	model := New(link, []Table{table})
	grids := model.Best([]Limit{{MaxStep: 0x1p-7}})
	return grids[0], model.Predict(grids)
}

func TestTheMoreWaitingCountsTheLessOfItThereIs(t *testing.T) {
	_, patient := best(Link{BytesPerSecond: 200_000, WaitingWeight: 0.1}, evenTable(1))
	_, hurried := best(Link{BytesPerSecond: 200_000, WaitingWeight: 100}, evenTable(1))
	if patient.Load < 1 || hurried.Load > 1 || hurried.Rounding <= patient.Rounding || hurried.Waiting >= patient.Waiting {
		t.Errorf("with a weight of 0.1: %+v; with 100: %+v", patient, hurried)
	}
}

func TestTheTargetIsHeldEvenIfWaitingIsFree(t *testing.T) {
	link, table := Link{BytesPerSecond: 100_000, Target: 10 * time.Minute}, evenTable(1)
	if exact := New(link, []Table{table}).Predict([]grid.Grid{{}}); !exact.MissesTarget {
		t.Fatalf("exact rows fit: %+v", exact)
	}
	if g, outcome := best(link, table); outcome.MissesTarget || outcome.Load < 2 {
		t.Errorf("%v gives %+v", g, outcome)
	}
}

func TestBurstsCallForACoarserGrid(t *testing.T) {
	link := Link{BytesPerSecond: 1_000_000, WaitingWeight: 10}
	even, _ := best(link, evenTable(1))
	for range 4 {
		link.Arrivals = append(link.Arrivals, Arrival{Length: 10 * time.Second, Amount: 1}, Arrival{Length: 110 * time.Second})
	}
	if bursty, outcome := best(link, evenTable(1)); bursty.Step < 4*even.Step || outcome.Waiting == 0 {
		t.Errorf("even arrivals get %v, and bursts %v with %+v", even, bursty, outcome)
	}
}
