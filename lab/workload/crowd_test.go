package workload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func newTestModel(t *testing.T, name string, size int64) *Model {
	t.Helper()
	w, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	m, err := NewModel(w, size, 7, Slice{})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestACrowdTrainsAsOneTrainerDoes(t *testing.T) {
	const trainers, steps, period = 7, 40, 30 // the hot rows of trending move after 600 s
	for _, name := range []string{"reference", "trending"} {
		fresh, alone, shared := newTestModel(t, name, 8e6), newTestModel(t, name, 8e6), newTestModel(t, name, 8e6)
		crowd := shared.NewCrowd(trainers)
		for step := 1; step <= steps; step++ {
			var want, got []int
			for range period {
				want = append(want, alone.Train()...)
			}
			for trainer := range trainers {
				rows := crowd.Step(trainer, time.Duration(step*period)*time.Second).Train()
				if slices.ContainsFunc(rows, func(row int) bool { return row%trainers != trainer }) {
					t.Fatalf("%s: trainer %d wrote another's row", name, trainer)
				}
				got = append(got, rows...)
			}
			if want = slices.Compact(slices.Sorted(slices.Values(want))); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				t.Fatalf("%s: in step %d the crowd wrote %d rows, which are not the %d of one trainer", name, step, len(got), len(want))
			}
		}
		// The first rows are the hottest, which are written many times in a step.
		for _, rows := range []int{200, fresh.populations[0].rows} {
			moved := func(m *Model) float64 {
				return squaredDistance(m.populations[0].weights[:128*rows], fresh.populations[0].weights)
			}
			if ratio := moved(shared) / moved(alone); !(math.Abs(ratio-1) <= 0.05) {
				t.Errorf("%s: the crowd moved the first %d rows %.3f times as far as one trainer", name, rows, ratio)
			}
		}
	}
}

func TestThePaceGivesTheRowsThatWereAskedFor(t *testing.T) {
	const period = 20 * time.Second
	for _, name := range []string{"reference", "no-skew"} {
		m := newTestModel(t, name, 32e6)
		crowd := m.NewCrowd(1)
		for i, want := range []float64{5000, 40_000, 3000} {
			m.SetPace(want, period)
			if got := float64(len(crowd.Step(0, time.Duration(i+1)*period).Train())); math.Abs(got/want-1) > 0.05 {
				t.Errorf("%s: %g rows were written, want %g", name, got, want)
			}
		}
	}
}

func TestSortByOrdersKeysOfAnyWidth(t *testing.T) {
	d := newDice(1)
	for _, limit := range []int{1, 255, 256, 257, 1 << 20, 1 << 31} {
		items := make([]int, 1000)
		for i := range items {
			items[i] = d.IntN(limit)
		}
		want := slices.Sorted(slices.Values(items))
		if got := sortBy(items, limit, func(item int) int { return item }); !slices.Equal(got, want) {
			t.Errorf("keys below %d are out of order", limit)
		}
	}
}
