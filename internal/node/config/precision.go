package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// DefaultWaitingWeight is that of feeds.waiting_weight.
const DefaultWaitingWeight = 10

// Precision says how publishers round a table's rows. The zero value is exact.
type Precision struct {
	// Auto lets the origin steer the step. It never rounds a dense table.
	// On the reference workload it took mean staleness from 24 s to 0.06 s, and the error from 76e-6 to 4.5e-6 (docs/results.md). It
	// is off by default because hosts then serve rounded weights, it has been measured only on small models, and it brings 2.7 times as
	// many rows into each region. Turn it on when rows change faster than the links carry them, and rankers do not need the trainer's
	// exact bits. See journal/precision-against-its-targets.md.
	Auto bool
	// Step is a fixed step, a power of two. It is zero for exact and for auto.
	// A step makes rows cheaper to send, on a grid that never moves. What a fixed step gains in staleness was not measured in the lab;
	// `freshet plan` predicts it. It is off by default because only the model's owner knows what error it can bear. Set it when that is
	// known, and must hold whatever the links do. See journal/coding-rounded-rows.md.
	Step float64
}

// Exact reports whether the table's precision is `exact`.
func (p Precision) Exact() bool { return p == Precision{} }

// String returns p as the configuration would have it.
func (p Precision) String() string {
	switch {
	case p.Auto:
		return "auto"
	case p.Exact():
		return "exact"
	default:
		return FormatStep(p.Step)
	}
}

func (p Precision) describe() freshetv1.Precision {
	switch {
	case p.Auto:
		return freshetv1.Precision_PRECISION_AUTO
	case p.Exact():
		return freshetv1.Precision_PRECISION_EXACT
	default:
		return freshetv1.Precision_PRECISION_FIXED
	}
}

// ParsePrecision reads "exact", "auto" or a step, for a table of the given format.
func ParsePrecision(text string, format row.Format) (Precision, error) {
	switch {
	case strings.EqualFold(text, "exact"):
		return Precision{}, nil
	case format == row.Int8:
		return Precision{}, fmt.Errorf("%q cannot apply to an int8 table, whose rows each have a scale of their own: "+
			"use exact, or a table of fp32, fp16 or bf16", text)
	case strings.EqualFold(text, "auto"):
		return Precision{Auto: true}, nil
	}
	if _, isNumber := parseNumberOrPower(text); !isNumber {
		return Precision{}, fmt.Errorf("%q is not a precision: use exact, auto, or a step such as 0.001 or 2^-10", text)
	}
	step, err := ParseStep(text, format)
	return Precision{Step: step}, err
}

// ParseStep reads a step, and takes it down to a power of two.
func ParseStep(text string, format row.Format) (float64, error) {
	step, isNumber := parseNumberOrPower(text)
	finest, coarsest := grid.Finest(format), grid.Coarsest(format)
	switch {
	case format == row.Int8:
		return 0, fmt.Errorf("an int8 table is never rounded to a step: remove %q, or use a table of fp32, fp16 or bf16", text)
	case !isNumber || !(step > 0) || math.IsInf(step, 0):
		return 0, fmt.Errorf("%q is not a step: use a finite number above zero, such as 0.001 or 2^-10 (for no rounding, use precision: exact)", text)
	case step < finest || step >= 2*coarsest:
		return 0, fmt.Errorf("%q is beyond what %s can hold: use a step from %s to %s", text, format, FormatStep(finest), FormatStep(coarsest))
	}
	return grid.PowerOfTwoAtMost(step), nil
}

// parseNumberOrPower reads a number such as "0.001", or a power of two such as "2^-10".
func parseNumberOrPower(text string) (number float64, ok bool) {
	if exponent, isPower := strings.CutPrefix(text, "2^"); isPower {
		power, err := strconv.ParseInt(exponent, 10, 16)
		return math.Ldexp(1, int(power)), err == nil
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil
}

// FormatStep writes a power of two as the configuration would have it.
func FormatStep(step float64) string { return fmt.Sprintf("2^%d", math.Ilogb(step)) }

func parseWaitingWeight(text string) (float64, error) {
	weight, err := parseWeight(text)
	if err != nil {
		return 0, fmt.Errorf("%q is out of range: use a number from 0.000001 to 1000000, where %d is usual", text, DefaultWaitingWeight)
	}
	return weight, nil
}

// needingRestart returns f without the settings that a running node can change.
func (f Feeds) needingRestart() Feeds {
	f.WaitingWeight = 0
	return f
}
