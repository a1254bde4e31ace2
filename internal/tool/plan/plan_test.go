package plan

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	target = 10 * time.Minute
	bound  = 15 * time.Minute
	// labBudget is 2.5% of the model a minute.
	labBudget = 256e6 * 8 * 0.025 / 60
)

// reference is the lab's workload of that name. Its steps add up to 0.3 in a day.
func reference() Model {
	return Model{
		Bytes: 256e6, Format: row.FP16, Dimension: 128,
		Churn: 0.06, Per: time.Minute, Skew: 1.05, Head: 0.00005, Drift: 0.3 / math.Sqrt(24),
	}
}

// The figures are from "freshet-lab run direct --size 256MB", with the flags in each name.
func TestEstimatesAgreeWithTheLab(t *testing.T) {
	same, raw := func(*Model) {}, func(m *Model) { m.Drift = 0 }
	for _, run := range []struct {
		flags       string
		change      func(*Model)
		scale       float64
		mean, worst float64
	}{
		{"", same, 1, 22.3, 586},
		{"--budget-scale 0.6", same, 0.6, 152.5, 765},
		{"--budget-scale 0.8", same, 0.8, 50.2, 559},
		{"--budget-scale 1.4", same, 1.4, 4.06, 584},
		{"--budget-scale 2 --coding raw", raw, 2, 21.9, 585},
	} {
		model := reference()
		run.change(&model)
		budget := run.scale * labBudget
		got := model.Estimate(budget, target, bound)
		if !near(got.Mean.Seconds(), run.mean, 0.15) {
			t.Errorf("%q: mean %v, but the lab measured %v s", run.flags, got.Mean, run.mean)
		}
		if (got.ForTarget <= budget) != (run.worst <= target.Seconds()) || got.ForBound > budget {
			t.Errorf("%q: %+v, but in the lab the worst row was %v s", run.flags, got, run.worst)
		}
	}
}

// Oldest-first holds the worst row to the least that is possible.
func TestWorstAndFillAgreeWithTheLab(t *testing.T) {
	got := reference().Estimate(labBudget, target, bound)
	if !near(got.Worst.Seconds(), 149, 0.15) {
		t.Errorf("worst row %v, but with oldest-first the lab measured 149 s", got.Worst)
	}
	if !near(got.Fill.Seconds(), 2584, 0.15) {
		t.Errorf("fill %v, but cold-region took 2584 s", got.Fill)
	}
}

func TestOneRawLinkCannotHoldTheBound(t *testing.T) {
	model := reference()
	model.Drift = 0
	if got := model.Estimate(labBudget, target, bound); got.ForBound <= labBudget {
		t.Errorf("%+v", got)
	}
}

// With no skew there is a closed form: every row is sent once in its wait plus 1/w.
func TestNoSkewMatchesTheFormula(t *testing.T) {
	model := reference()
	model.Skew, model.Drift = 0, 0
	cycle := targetMargin*target.Seconds() - 60/math.Log(1-model.Churn)
	want := 1e6 * (256 + 10) * 8 / cycle / payload
	if got := model.Estimate(labBudget, target, bound).ForTarget; !near(got, want, 0.001) {
		t.Errorf("needs %v bit/s, want %v", got, want)
	}
}

func TestValidateRefusesNonsense(t *testing.T) {
	if err := reference().Validate(); err != nil {
		t.Fatal(err)
	}
	for i, change := range []func(*Model){
		func(m *Model) { m.Bytes = 0 },
		func(m *Model) { m.Dimension = 0 },
		func(m *Model) { m.Churn = 1 },
		func(m *Model) { m.Per = 0 },
		func(m *Model) { m.Skew = math.NaN() },
		func(m *Model) { m.Head = 0 },
		func(m *Model) { m.Drift = -1 },
	} {
		model := reference()
		if change(&model); model.Validate() == nil {
			t.Errorf("change %d was accepted", i)
		}
	}
}

func near(got, want, share float64) bool { return math.Abs(got/want-1) <= share }

// The figures are from the lab's "direct", in the first trial of fixed steps. Errors are in millionths.
func TestRoundedEstimatesAgreeWithTheLab(t *testing.T) {
	for _, run := range []struct{ step, scale, mean, total float64 }{
		{0, 1, 24.4, 77.5},
		{0x1p-12, 1, 1.9, 10.4},
		{0x1p-11, 1, 0.06, 2.9},
		{0x1p-10, 1, 0.03, 8.7},
		{0x1p-10, 0.5, 11.3, 60.5},
		{0x1p-8, 0.5, 0.07, 127},
	} {
		model := reference()
		model.RMS, model.Grid.Step = 0.1, run.step
		mean := model.Estimate(run.scale*labBudget, target, bound).Mean.Seconds()
		rounding, waiting := model.Errors(run.scale*labBudget, target)
		if total := 1e6 * (rounding + waiting); !near(total, run.total, 0.45) || math.Abs(mean-run.mean) > 0.15*run.mean+0.05 {
			t.Errorf("%+v: a mean of %.2f s and a total error of %.1f", run, mean, total)
		}
	}
}

func TestAutoCoarsensAsTheBudgetFallsUpToItsLimit(t *testing.T) {
	model := reference()
	model.RMS = 0.1
	for _, want := range []struct {
		scale, maxStep, least, most float64
		held                        bool
	}{
		{scale: 10},
		{scale: 1, least: 0x1p-11, most: 0x1p-10},
		{scale: 0.5, least: 0x1p-9, most: 0x1p-8},
		{scale: 0.5, maxStep: 0x1p-11, least: 0x1p-11, most: 0x1p-11, held: true},
		{scale: 0.15, least: 0x1p-7, most: 0x1p-7, held: true},
	} {
		got, held := model.Auto(want.scale*labBudget, target, Steering{MaxStep: want.maxStep, WaitingWeight: 10})
		if got.Step < want.least || got.Step > want.most || held != want.held {
			t.Errorf("got %+v and %t, want %+v", got, held, want)
		}
	}
}
