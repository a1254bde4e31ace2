package traffic

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/tally"
)

// uneven has rows that are far smaller than the rest, rows that creep by much less than a step, and a dense table.
const uneven = `
tables: [{name: items, format: fp32, dimension: 8}, {name: tower, format: fp32, dense: true}]
populations:
  - {name: usual, table: items, share: 0.5, writes: {changed: 0.05, within: 1s, deletes: 0.1}, steps: {size: 0.1}, reads: {share: 0.5}}
  - {name: small, table: items, share: 0.2, scale: 0.01, writes: {changed: 0.05, within: 1s}, steps: {size: 0.1}, reads: {share: 0.2}}
  - {name: creeping, table: items, share: 0.29, writes: {changed: 0.2, within: 1s}, steps: {size: 0.001, creep: true}, reads: {share: 0.3}}
  - {name: tower, table: tower, share: 0.01, layers: 1, writes: {changed: 0.5, within: 1s}, steps: {size: 0.01}}
`

// toyClient is a small, correct client for fp32 tables, into which tests plant bugs.
type toyClient struct {
	toy *toy
	// steps has each table's step, and told what the client says that it is, if that differs.
	steps, told map[string]float64
	// rowStep gives a row's step, round a weight's multiple of it, and start the weights to round.
	rowStep func(tableStep float64, weights []float32) float64
	round   func(float64) float64
	start   func(Change) []float32

	bulkRows, otherRows atomic.Int64
}

func finerIfSmall(step float64, weights []float32) float64 {
	var squares float64
	for _, weight := range weights {
		squares += float64(weight) * float64(weight)
	}
	for step > math.Sqrt(squares/float64(len(weights)))/2 {
		step /= 2
	}
	return step
}

func (c *toyClient) pack(table string, change Change) []byte {
	if change.Weights == nil {
		return nil
	}
	step := c.rowStep(c.steps[table], change.Weights)
	var weights []float32
	for _, weight := range c.start(change) {
		if step > 0 {
			weight = float32(step * c.round(float64(weight)/step))
		}
		weights = append(weights, weight)
	}
	return client.Encode(nil, client.FP32, weights)
}

func (c *toyClient) PublishWeights(ctx context.Context, b Batch, rounded func(Rounded)) ([]uint64, error) {
	if b.Bulk {
		c.bulkRows.Add(int64(len(b.Changes)))
	} else {
		c.otherRows.Add(int64(len(b.Changes)))
	}
	var values [][]byte
	var writes []Write
	for i, change := range b.Changes {
		values = append(values, c.pack(b.Table, change))
		writes = append(writes, Write{ID: change.ID, Value: values[i]})
	}
	step, lies := c.told[b.Table]
	if !lies {
		step = c.steps[b.Table]
	}
	rounded(Rounded{Values: values, Step: step})
	return c.toy.Publish(ctx, b.Table, writes)
}

const toyStep = 0x1p-8

// roundTo gives a run a precision, and a client that rounds the table of items to toyStep.
func (r *rig) roundTo(setting string) *toyClient {
	r.options.Precision, _ = precision.Parse(setting)
	r.toy.same = bytes.Equal
	c := &toyClient{
		toy: r.toy, steps: map[string]float64{"items": toyStep}, told: map[string]float64{},
		rowStep: finerIfSmall, round: math.RoundToEven, start: func(change Change) []float32 { return change.Weights },
	}
	r.client = c
	return c
}

var roundingBugs = map[string]struct {
	plant  func(*rig)
	broken []tally.Promise
}{
	"none, with auto":         {func(r *rig) { r.roundTo("auto") }, nil},
	"none, with a fixed step": {func(r *rig) { r.roundTo("0.004") }, nil},
	"none, though publishes fail": {func(r *rig) {
		r.roundTo("auto")
		r.east.delay = 0
		r.toy.publish = r.toy.publishUnreliably()
	}, nil},
	"weights are rounded down": {func(r *rig) { r.roundTo("auto").round = math.Floor }, broken(tally.Precision)},
	"the step is twice what the client says": {func(r *rig) {
		r.roundTo("auto").told["items"] = toyStep / 2
	}, broken(tally.Precision)},
	"small rows get the table's step": {func(r *rig) {
		r.roundTo("auto").rowStep = func(step float64, _ []float32) float64 { return step }
	}, broken(tally.Precision)},
	"error accumulates, because a change is added to the rounded value": {func(r *rig) {
		var last sync.Map
		r.roundTo("auto").start = func(change Change) []float32 {
			before, known := last.Swap(change.ID, slices.Clone(change.Weights))
			present := r.toy.read("items", change.ID, time.Now()).Value
			if !known || present == nil {
				return change.Weights
			}
			weights := client.Decode(nil, client.FP32, present)
			for i := range weights {
				weights[i] += change.Weights[i] - before.([]float32)[i]
			}
			return weights
		}
	}, broken(tally.Precision)},
	"auto passes an eighth of the RMS":   {func(r *rig) { r.roundTo("auto").steps["items"] = 0x1p-6 }, broken(tally.Precision)},
	"auto rounds a dense table":          {func(r *rig) { r.roundTo("auto").steps["tower"] = toyStep }, broken(tally.Precision)},
	"a fixed step is taken up, not down": {func(r *rig) { r.roundTo("0.003") }, broken(tally.Precision)},
	"an exact table is rounded": {func(r *rig) {
		r.roundTo("exact").told["items"] = 0
		r.toy.same = nil
	}, broken(tally.Precision)},
	"an unchanged row gets a new version": {func(r *rig) {
		r.roundTo("auto")
		r.toy.same = nil
	}, broken(tally.Unchanged)},
	"a changed row is taken for unchanged": {func(r *rig) {
		r.roundTo("auto")
		r.toy.same = func(present, written []byte) bool {
			return bytes.Equal(present, written) || r.during(50, 55) && bytes.HasPrefix(written, present[:4])
		}
		r.length = 56 * time.Second
	}, broken(tally.Forward, tally.Published, tally.Unchanged, tally.Durable, tally.Converge)},
}

func TestPlantedBugsInRoundingAreCaught(t *testing.T) {
	for name, bug := range roundingBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantBroken(t, play(t, uneven, bug.plant), bug.broken...)
		})
	}
}

// Rounding to a step adds a twelfth of its square to each weight's squared error, whatever waits.
func TestErrorsOfAFixedStepAndDelay(t *testing.T) {
	var c *toyClient
	result := play(t, small, func(r *rig) {
		c = r.roundTo("2^-8")
		r.length = 8 * time.Minute
	})
	wantBroken(t, result)
	n := result.Numbers(30*time.Second, tally.Forever)
	rounding, waiting := toyStep*toyStep/12/0.01, 10*-math.Log(0.95)*0.01*0.01
	near(t, "rounding error", n.RoundingError, rounding, 0.04)
	near(t, "total error", n.TotalError, rounding+waiting, 0.04)
	near(t, "weighted error", n.WeightedError, rounding+10*waiting, 0.08)
	near(t, "step", result.Steps["items"].Mean(0, tally.Forever), toyStep, 0)
	near(t, "rows of the first load", float64(c.bulkRows.Load()), 1000, 0)
	near(t, "rows that were not bulk", float64(c.otherRows.Load()), float64(result.RowsPublished), 0)
	if result.RowsUnchanged == 0 || n.MeanStaleness >= expectedStaleness(10) {
		t.Errorf("%d unchanged rows left a mean staleness of %g", result.RowsUnchanged, n.MeanStaleness)
	}
}

// A float of p bits errs by about 0.18 / 4^p. The 255 gaps of int8 span about 5.2 deviations, and err by a twelfth of their square.
func TestTheFormatsOwnRoundingCountsAndIsAllowed(t *testing.T) {
	const wide = `
tables: [{name: items, format: fp16, dimension: 128}]
populations:
  - {name: items, table: items, share: 1, writes: {changed: 0.05, within: 1s}, steps: {size: 0.01}, reads: {share: 1}}
`
	for format, want := range map[client.Format]float64{client.FP32: 0, client.FP16: 0.043e-6, client.BF16: 2.75e-6, client.Int8: 35e-6} {
		result := play(t, wide, func(r *rig) {
			r.options.Workload.ServeAs(format)
			r.east.delay, r.west.delay = 0, 0
		})
		wantBroken(t, result)
		n := result.Numbers(0, tally.Forever)
		near(t, format.String()+"'s rounding error", n.RoundingError, want, 0.06)
		near(t, format.String()+"'s total error", n.TotalError, want, 0.06)
	}
}
