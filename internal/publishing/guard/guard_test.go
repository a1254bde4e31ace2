package guard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// stored stands for the rows of a group.
type stored map[row.Key][]byte

func (s stored) read(_ row.Table, keys []row.Key, found func(int, []byte)) bool {
	for i, key := range keys {
		found(i, s[key])
	}
	return true
}

func (s stored) publish(b batch.Batch) {
	for i, id := range b.IDs {
		s[b.Table.Key(id)] = b.Value(i)
	}
}

// batchOf gives the rows the ids 0, 1 and so on.
func batchOf(table row.Table, rows ...[]float32) batch.Batch {
	b := batch.Batch{Table: table}
	for id, weights := range rows {
		b.IDs, b.Values = append(b.IDs, uint64(id)), weight.Pack(b.Values, table.Format(), weights)
	}
	return b
}

func TestLimitsNameTheWorstRowInEveryFormat(t *testing.T) {
	for format := row.FP32; format <= row.Int8; format++ {
		table, rows := row.NewTable("items", format, 2), stored{}
		rows.publish(batchOf(table, []float32{3, 4}, []float32{0, 1}))
		// The norms are 5, 10 and 13. The rows move by 0 and by 9, and the last is new.
		next := batchOf(table, []float32{3, 4}, []float32{0, 10}, []float32{5, 12})
		for limits, want := range map[Limits]*Violation{
			{}:                        nil,
			{MaxNorm: 13, MaxMove: 9}: nil,
			{MaxNorm: 6}:              {MaxNorm, 2, 13, 6, 2},
			{MaxMove: 8.9}:            {MaxMove, 1, 9, 8.9, 1},
		} {
			got, ok := limits.Check(next, rows.read)
			if got != nil {
				got.Figure = math.Round(got.Figure*1e4) / 1e4
			}
			if !ok || (got == nil) != (want == nil) || got != nil && *got != *want {
				t.Errorf("%v under %+v: got %v, want %v", format, limits, got, want)
			}
		}
	}
}

func TestWeightsWhoseSquaresOverflowAreRefused(t *testing.T) {
	huge := batchOf(row.NewTable("items", row.FP32, 16), slices.Repeat([]float32{3e38}, 16))
	if got, _ := (Limits{MaxNorm: 1e15}).Check(huge, stored{}.read); got == nil {
		t.Error("they passed")
	}
}

func TestALargeLayerIsMeasuredWholeAndItsLayoutNotAtAll(t *testing.T) {
	const weights = 4096 * 4096
	table, rows := row.NewTable("tower", row.FP32, 0), stored{}
	layer := batchOf(table, slices.Repeat([]float32{0.1}, weights))
	if got, _ := (Limits{MaxNorm: 1}).Check(layer, rows.read); got == nil || math.Abs(got.Figure-409.6) > 0.01 {
		t.Errorf("got %v, want a norm of 409.6", got)
	}
	rows.publish(layer)
	small := batchOf(table, []float32{1, 1, 1, 1})
	if got, _ := (Limits{MaxMove: 1}).Check(small, rows.read); got != nil {
		t.Errorf("a layer of another length is new, but %v", got)
	}
	small.IDs[0] = 1<<63 - 1
	if got, _ := (Limits{MaxNorm: 1}).Check(small, rows.read); got != nil {
		t.Errorf("a layout was refused: %v", got)
	}
}

func TestAScaleWatchNoticesJumpsAndNotTraining(t *testing.T) {
	for _, table := range []row.Table{row.NewTable("items", row.FP32, 8), row.NewTable("tower", row.FP32, 0)} {
		for _, factor := range []float64{100, 0.01, 0} {
			random, rows := rand.New(rand.NewPCG(1, 2)), stored{}
			var watch ScaleWatch
			var now time.Duration
			model := [][]float32{make([]float32, 4000)}
			if !table.Dense() {
				model = slices.Collect(slices.Chunk(make([]float32, 4000), 8))
			}
			step := func(change func(id int, old float64) float64) (Jump, bool) {
				for id, weights := range model {
					for i, old := range weights {
						weights[i] = float32(change(id, float64(old)))
					}
				}
				now += time.Second
				b := batchOf(table, model...)
				defer rows.publish(b)
				return watch.Observe(now, b, rows.read)
			}

			// The rows start at zero, and then take steps whose sizes differ a thousandfold.
			step(func(int, float64) float64 { return 0 })
			for range 50 {
				jump, jumped := step(func(id int, old float64) float64 { return old + random.NormFloat64()*math.Pow10(-id%4) })
				if jumped {
					t.Fatalf("%v: training was taken for %+v", table, jump)
				}
			}
			jump, jumped := step(func(_ int, old float64) float64 { return old * factor })
			if !jumped || jump.At != now || math.Abs(jump.Factor-factor) > factor/100 {
				t.Errorf("%v: a factor of %v was seen as %+v, %v", table, factor, jump, jumped)
			}
		}
	}
}

func TestAScaleWatchNoticesAMinorityOfRowsOnlyIfTheyOutgrowTheOthers(t *testing.T) {
	for first, want := range map[float64]bool{1: true, 1e-6: false} {
		table, rows, noticed := row.NewTable("items", row.FP32, 1), stored{}, false
		var watch ScaleWatch
		for step := range 60 {
			weights := slices.Repeat([][]float32{{1}}, 500)
			for i := range len(weights) / 8 {
				weights[i] = []float32{float32(first * math.Pow(1.5, float64(min(step, 35))))}
			}
			b := batchOf(table, weights...)
			_, jumped := watch.Observe(time.Duration(step)*time.Second, b, rows.read)
			noticed = noticed || jumped
			rows.publish(b)
		}
		if noticed != want {
			t.Errorf("an eighth of the rows grew a millionfold from %g, beside others of 1, and noticed is %v", first, noticed)
		}
	}
}

func TestAScaleWatchNoticesGrowthInSmallStepsOnce(t *testing.T) {
	table, rows, jumps := row.NewTable("items", row.FP32, 1), stored{}, 0
	var watch ScaleWatch
	for step := range 60 {
		b := batchOf(table, slices.Repeat([][]float32{{float32(math.Pow(1.5, float64(min(step, 30))))}}, 500)...)
		if _, jumped := watch.Observe(time.Duration(step)*time.Second, b, rows.read); jumped {
			jumps++
		}
		rows.publish(b)
	}
	if jumps != 1 {
		t.Errorf("rows that grew 190,000 times were seen to jump %d times", jumps)
	}
}

func TestAScaleWatchTakesNoWarmUpFromZeroForGrowth(t *testing.T) {
	table, rows := row.NewTable("items", row.FP32, 1), stored{}
	var watch ScaleWatch
	for step := range 1000 {
		b := batchOf(table, slices.Repeat([][]float32{{1e-6 * float32(step*step)}}, 50)...)
		if jump, jumped := watch.Observe(time.Duration(step)*time.Second/2, b, rows.read); jumped {
			t.Fatalf("at step %d the rows were seen to jump %.0f times", step, jump.Factor)
		}
		rows.publish(b)
	}
}
