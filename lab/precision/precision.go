// Package precision says how far a published weight may be from the trainer's,
// and checks that it is no further. The arithmetic is the lab's own: it shares
// nothing with the code that rounds.
package precision

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/client"
)

// Kind is one of the three ways to set a table's precision.
type Kind string

// The kinds of precision.
const (
	Exact Kind = "exact"
	Auto  Kind = "auto"
	Fixed Kind = "fixed"
)

// Precision is a table's setting. The zero value is exact.
type Precision struct {
	auto bool
	step float64 // of a fixed precision
}

// Parse reads "exact", "auto", or a step such as 0.001 or 2^-10.
func Parse(text string) (Precision, error) {
	switch Kind(text) {
	case Exact:
		return Precision{}, nil
	case Auto:
		return Precision{auto: true}, nil
	}
	number, isPower := strings.CutPrefix(text, "2^")
	step, err := strconv.ParseFloat(number, 64)
	if isPower {
		step = math.Exp2(step)
	}
	if err != nil || math.IsNaN(step) || math.IsInf(step, 0) || step <= 0 {
		return Precision{}, fmt.Errorf("%q is not a precision: write exact, auto, or a step above zero such as 0.001 or 2^-10", text)
	}
	return Precision{step: step}, nil
}

// Kind returns which kind of setting this is.
func (p Precision) Kind() Kind {
	switch {
	case p.auto:
		return Auto
	case p.step > 0:
		return Fixed
	}
	return Exact
}

// String writes a precision as Parse and Freshet's configuration read it.
func (p Precision) String() string {
	if p.Kind() == Fixed {
		return FormatStep(p.step)
	}
	return string(p.Kind())
}

// FormatStep writes a power of two like 2^-10, and any other step as a decimal.
func FormatStep(step float64) string {
	if fraction, exponent := math.Frexp(step); fraction == 0.5 {
		return fmt.Sprintf("2^%d", exponent-1)
	}
	return strconv.FormatFloat(step, 'g', -1, 64)
}

// UnmarshalText is Parse.
func (p *Precision) UnmarshalText(text []byte) (err error) {
	*p, err = Parse(string(text))
	return err
}

// MarshalText is String.
func (p Precision) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// For returns the setting of a table in a run that has this precision.
// An int8 table stays exact, since each of its rows has a grid of its own.
func (p Precision) For(format string) Precision {
	if format == client.Int8.String() {
		return Precision{}
	}
	return p
}
