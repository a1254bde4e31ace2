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
