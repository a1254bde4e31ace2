package precision

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// settled returns a world that has had time to find its grids.
func settled(t *testing.T, budgetScale float64, all ...laws) *world {
	t.Parallel()
	w := newWorld(1, budgetScale, all...)
	w.run(8 * time.Minute)
	return w
}

func (w *world) level() float64 { return level(w.tables[0].Grid) }

func TestItLeavesSlackWhereRoundingIsCheap(t *testing.T) {
	w := settled(t, 1, usual())
	f := w.run(10 * time.Minute)
	if f.used < 0.8 || f.used > 0.95 || f.worst > 60 || f.moves > 1 {
		t.Errorf("want most of the link in use, no row waiting long, and a steady grid: %+v", f)
	}
	if math.Abs(w.expected.Load-f.used) > 0.03 {
		t.Errorf("it expected a load of %.3f, and the link carried %.3f", w.expected.Load, f.used)
	}
}

func TestManySendersGetMoreSlack(t *testing.T) {
	w := settled(t, 1, usual())
	w.senders = 128
	w.run(5 * time.Minute)
	if f := w.run(5 * time.Minute); f.used < 0.6 || f.used > 0.78 || f.moves > 1 {
		t.Errorf("want a steady grid, on which 128 senders use about 70%% of the link: %+v", f)
	}
}

func TestItLetsRowsWaitWhereRoundingIsDear(t *testing.T) {
	w := settled(t, 0.35, usual())
	if f := w.run(5 * time.Minute); w.expected.Load < 1 || f.used < 0.97 || w.tables[0].Grid.Step > initialRMS/8 {
		t.Errorf("on grid %v it expects %+v, and got %+v", w.tables[0].Grid, w.expected, f)
	}
}

func TestItBeatsTheGridsOnEitherSide(t *testing.T) {
	for name, l := range map[string]laws{
		"usual":      usual(),
		"short fp32": {format: row.FP32, rows: 100_000, dimension: 16, churn: 0.06, skew: 1.05, size: 0.3, reads: 1},
		"even bf16":  {format: row.BF16, rows: 60_000, dimension: 64, churn: 0.1, skew: 0, size: 0.3, reads: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := settled(t, 0.6, l)
			chosen := w.run(8 * time.Minute).weighted()
			for _, factor := range []float64{0.5, 2} {
				other := w.tables[0].Grid
				other.Step *= factor
				rival := newWorld(1, 0.6, l)
				rival.steer = func([]Table) []grid.Grid { return []grid.Grid{other} }
				rival.run(8 * time.Minute)
				if theirs := rival.run(8 * time.Minute).weighted(); theirs < chosen {
					t.Errorf("%v gave a weighted error of %.3g, and %v gave %.3g", w.tables[0].Grid, chosen, other, theirs)
				}
			}
		})
	}
}

func TestItFollowsTheBudgetBothWays(t *testing.T) {
	w := settled(t, 1, usual())
	usualLevel, usualBudget := w.level(), w.budget
	w.budget = 0.7 * usualBudget
	if f := w.run(time.Minute); w.level() < usualLevel+0.5 || f.worst > 60 {
		t.Errorf("on less budget the level went from %.2f to %.2f: %+v", usualLevel, w.level(), f)
	}
	w.run(5 * time.Minute)
	w.budget = usualBudget
	if w.run(6 * time.Minute); math.Abs(w.level()-usualLevel) > 0.3 {
		t.Errorf("back on the first budget the level is %.2f, and was %.2f", w.level(), usualLevel)
	}
	w.budget = 5 * usualBudget
	if w.run(2 * time.Minute); !w.tables[0].Grid.Exact() {
		t.Errorf("with room for exact rows the grid is %v", w.tables[0].Grid)
	}
}

func TestAnOriginThatHoldsBackItsTrainersGetsNoFinerGrid(t *testing.T) {
	w := settled(t, 1, usual())
	usualGrid := w.tables[0].Grid
	w.pace, w.heldBack = w.pace/5, 0.01
	if w.run(15 * time.Minute); w.tables[0].Grid != usualGrid {
		t.Errorf("while the trainers waited, the grid went from %v to %v", usualGrid, w.tables[0].Grid)
	}
	w.heldBack = 0
	if w.run(2 * time.Minute); w.tables[0].Grid.Step >= usualGrid.Step {
		t.Errorf("once they offered no more, the grid was %v", w.tables[0].Grid)
	}
}

func TestAnOriginThatHoldsBackItsTrainersLeavesRoomForWhatItHasNotSeen(t *testing.T) {
	w := settled(t, 1, usual())
	usualLevel := w.level()
	w.heldBack = 1
	if w.run((heldDecisions - 1) * w.controller.PeriodLength()); w.level() != usualLevel {
		t.Errorf("a moment's wait took the level from %.2f to %.2f", usualLevel, w.level())
	}
	w.run(2 * time.Minute)
	if f := w.run(3 * time.Minute); f.used < 0.55 || f.used > 0.72 {
		t.Errorf("want room for a third more rows: %+v", f)
	}
	w.heldBack = 0
	if w.run(6 * time.Minute); math.Abs(w.level()-usualLevel) > 0.3 {
		t.Errorf("once the trainers no longer waited the level was %.2f, against %.2f before", w.level(), usualLevel)
	}
}

func TestOverloadAloneDoesNotBeginToRound(t *testing.T) {
	w := settled(t, 2.7, usual())
	if f := w.run(time.Minute); w.tables[0].Coarsest != 0 || f.used*(1+unseenShare) < 0.85 {
		t.Fatalf("want exact rows, and no room for a third more: %+v", f)
	}
	w.heldBack = 1
	if w.run(5 * time.Minute); w.tables[0].Coarsest != 0 {
		t.Errorf("the record is %+v", w.tables[0].Record)
	}
}

func TestItStopsAtTheLimit(t *testing.T) {
	w := settled(t, 0.05, usual())
	if want := (grid.Grid{Step: 0x1p-7}); w.tables[0].Grid != want || w.tables[0].Coarsest != want.Step {
		t.Errorf("the record is %+v, and an eighth of the RMS allows %v", w.tables[0].Record, want)
	}
	for _, limit := range []float64{0x1p-12, 0x1p-6} {
		w.tables[0].MaxStep = limit
		if w.run(w.controller.PeriodLength()); w.tables[0].Grid != (grid.Grid{Step: limit}) {
			t.Errorf("the grid is %v with a limit of %v", w.tables[0].Grid, limit)
		}
	}
}

func TestUnreadRowsAreStillRoundedToHoldTheTarget(t *testing.T) {
	unread := usual()
	unread.skew, unread.reads = 0, 1e-9
	w := settled(t, 0.3, unread)
	w.tables[0].Weight = 1e-6
	if f := w.run(20 * time.Minute); f.worst > target.Seconds() {
		t.Errorf("on grid %v a row waited %.0f s", w.tables[0].Grid, f.worst)
	}
}

// flood shows the sampler twenty times the usual bytes for a while: new rows, or rows that are rewritten once.
func (w *world) flood(length time.Duration, rewrites bool) (coarsest float64) {
	t := w.tables[0]
	id, coarsest := t.Table.Table, math.Inf(-1)
	for range length / w.controller.PeriodLength() {
		const rows = 16_000
		for _, n := range w.sampler.Count(Publish{Table: id, Writes: rows, Bytes: rows * id.Width(), Leading: true}) {
			sample := Sample{Key: id.Key(uint64(n)), New: t.rows[n].published}
			if rewrites {
				sample.Old = t.rows[n+1].published
			}
			w.sampler.Add(id, sample)
		}
		coarsest = max(coarsest, w.run(w.controller.PeriodLength()).coarsest)
	}
	return coarsest
}

func TestWhatIsNotTrainingDoesNotMoveTheGrid(t *testing.T) {
	for name, disturb := range map[string]func(*world) (coarsest float64){
		"a pause": func(w *world) float64 {
			w.pace = 0
			f := w.run(time.Hour)
			if w.pace = 1; f.moves > 0 {
				return math.Inf(1)
			}
			return f.coarsest
		},
		"a cut": func(w *world) float64 {
			w.cut = true
			defer func() { w.cut = false }()
			return w.run(5 * time.Minute).coarsest
		},
		"a new leader that has seen nothing": func(w *world) float64 {
			w.replaceController()
			return w.run(time.Minute).coarsest
		},
		"a flood of new rows":  func(w *world) float64 { return w.flood(6*time.Minute, false) },
		"a pass over old rows": func(w *world) float64 { return w.flood(100*time.Second, true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := settled(t, 1, usual())
			before := w.level()
			coarsest := disturb(w)
			coarsest = max(coarsest, w.run(3*time.Minute).coarsest)
			if coarsest > before+0.25 || w.level() < before-0.25 {
				t.Errorf("the level was %.2f, reached %.2f, and is %.2f", before, coarsest, w.level())
			}
		})
	}
}

func TestAFirstLoadStaysExactHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 1, usual())
	w.pace = 0
	w.flood(30*time.Minute, false)
	w.flood(30*time.Minute, true)
	if w.tables[0].Coarsest != 0 {
		t.Errorf("the record is %+v", w.tables[0].Record)
	}
}

func TestALastingRiseInTrainingIsFollowed(t *testing.T) {
	w := settled(t, 3, usual())
	w.pace = 6
	w.run(8 * time.Minute)
	if f := w.run(2 * time.Minute); w.tables[0].Grid.Exact() || f.staleness > 3 {
		t.Errorf("on grid %v: %+v", w.tables[0].Grid, f)
	}
}

func TestBurstsCountAtTheirMeanRate(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 1, usual())
	w.publishEvery = 45 * time.Second
	w.run(10 * time.Minute)
	if f := w.run(15 * time.Minute); math.Abs(w.expected.Load-f.used) > 0.05 || f.moves > 2 {
		t.Errorf("it expected %+v, and got %+v", w.expected, f)
	}
}

func TestTablesShareOnePrice(t *testing.T) {
	half := usual()
	half.rows, half.reads = half.rows/2, 0.5
	w := settled(t, 1, half, half)
	first, second := w.level(), level(w.tables[1].Grid)
	if math.Abs(first-second) > 1 {
		t.Errorf("equal tables are on levels %.2f and %.2f", first, second)
	}
	w.tables[1].Weight = 64
	w.run(2 * time.Minute)
	light, heavy := w.level(), level(w.tables[1].Grid)
	if heavy > light-2 {
		t.Errorf("a table of 64 times the weight is on level %.2f, and the other on %.2f", heavy, light)
	}
	w.tables[1].Weight, w.tables[1].Auto, w.tables[1].Grid = 1, false, grid.Grid{}
	if w.run(time.Minute); !w.tables[1].Grid.Exact() || w.level() < first+0.5 {
		t.Errorf("beside an exact table the level went from %.2f to %.2f", first, w.level())
	}
}

func TestASurveyFindsATablesSize(t *testing.T) {
	w := newWorld(1, 1, usual())
	var survey Survey
	for _, r := range w.tables[0].rows[:surveyMemory] {
		survey.Add(w.tables[0].Table.Table, r.published)
	}
	if math.Abs(survey.RMS()/initialRMS-1) > 0.02 {
		t.Errorf("the RMS is %.3g", survey.RMS())
	}
}

func TestASamplerCountsOnlyWhatIsCurrent(t *testing.T) {
	id := row.NewTable("a", row.FP16, 8)
	s := NewSampler(1)
	s.SetEnabled(true)
	s.SetCurrent(1, true)
	if period := s.Take(); period.Groups != 0 {
		t.Errorf("a period in which a group came in covers %d groups", period.Groups)
	}
	const publishes, rows = 100, 1000
	var late int
	for i := range publishes {
		s.Count(Publish{Group: 0, Table: id, Writes: rows, Leading: true}) // as in a replay
		for range s.Count(Publish{Group: 1, Table: id, Writes: rows, Leading: true}) {
			s.Add(id, Sample{Key: row.Key(i)})
		}
	}
	period := s.Take()
	tally := period.Tables[id]
	for _, sample := range tally.Samples {
		if sample.Key >= publishes/2 {
			late++
		}
	}
	count := len(tally.Samples)
	if period.Groups != 1 || tally.Writes != publishes*rows || count < mostSamples/3 || count > 2*mostSamples || late < count*2/5 || late > count*3/5 {
		t.Errorf("%d groups, %d writes, and %d samples of which %d are from the second half", period.Groups, tally.Writes, count, late)
	}
}
