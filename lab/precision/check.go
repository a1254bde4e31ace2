package precision

import (
	"fmt"
	"math"
	"slices"

	"github.com/larkfeed/freshet/client"
)

// rmsSlack allows for Freshet's estimate of a table's root mean square (RMS),
// which comes from a sample, and from a moment ago.
const rmsSlack = 1.05

// CheckStep returns an error if a step is coarser than a table may have: its fixed
// step, or for auto an eighth of its RMS weight. A step of zero means no rounding.
func (p Precision) CheckStep(step, tableRMS float64, dense bool) error {
	switch {
	case step == 0:
		return nil
	case !(step > 0):
		return fmt.Errorf("a step of %g, which is no step", step)
	case p.Kind() == Exact:
		return fmt.Errorf("a step of %s, though it is exact", FormatStep(step))
	case p.Kind() == Fixed && step > p.step:
		return fmt.Errorf("a step of %s, though it was set to %s", FormatStep(step), p)
	case p.Kind() == Auto && dense:
		return fmt.Errorf("a step of %s, though auto must not round a dense table", FormatStep(step))
	case p.Kind() == Auto && step > rmsSlack*tableRMS/8:
		return fmt.Errorf("a step of %s, which is over an eighth of its RMS weight of %.3g", FormatStep(step), tableRMS)
	}
	return nil
}

// CheckRow returns an error if a published weight is further from the trainer's
// than half of the row's step, besides the format's own rounding.
func CheckRow(format client.Format, tableStep float64, trained, published []float32) error {
	if len(published) != len(trained) {
		return fmt.Errorf("%d weights in place of %d", len(published), len(trained))
	}
	step := rowStep(tableStep, trained)
	allowed := step / 2
	if format == client.Int8 {
		allowed += int8Rounding(trained)
	}
	for i, weight := range trained {
		distance := math.Abs(float64(published[i]) - float64(weight))
		if distance <= allowed || distance <= allowed+floatRounding(format, published[i]) {
			continue
		}
		return fmt.Errorf("%g for the trainer's %g, which is too far for a step of %s (the table's is %s)",
			published[i], weight, FormatStep(step), FormatStep(tableStep))
	}
	return nil
}

// rowStep returns the coarsest step that a row may have: the table's, or the largest
// power of two that is at most half of the row's own RMS, if that is finer.
func rowStep(tableStep float64, weights []float32) float64 {
	if tableStep == 0 {
		return 0
	}
	var squares float64
	for _, weight := range weights {
		squares += float64(weight) * float64(weight)
	}
	if squares == 0 {
		return 0
	}
	// A sum in another order may fall on the other side of a power of two.
	const sumSlack = 1.0001
	_, exponent := math.Frexp(sumSlack * math.Sqrt(squares/float64(len(weights))) / 2)
	return min(tableStep, math.Ldexp(0.5, exponent))
}

// floatRounding returns half the gap between the format's numbers around a finite value.
func floatRounding(format client.Format, value float32) float64 {
	const exponentBits = 0x7f800000
	powerOfTwo := float64(math.Float32frombits(math.Float32bits(value) & exponentBits))
	switch {
	case math.IsInf(powerOfTwo, 0):
		return 0
	case format == client.FP16:
		return max(powerOfTwo*0x1p-11, 0x1p-25)
	case format == client.BF16:
		return max(powerOfTwo*0x1p-8, 0x1p-134)
	}
	return 0
}

// int8Rounding returns half the gap between the 256 levels that span a row, and a
// little more, because the levels themselves are worked out in fp32.
func int8Rounding(weights []float32) float64 {
	low, high := float64(slices.Min(weights)), float64(slices.Max(weights))
	return (high-low)/255/2 + 1e-6*max(-low, high) + 1e-8
}
