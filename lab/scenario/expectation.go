package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/lab/precision"
)

// Expectation limits one of a run's figures.
type Expectation struct {
	Figure  string
	AtLeast *float64 `yaml:"at_least"`
	AtMost  *float64 `yaml:"at_most"`
	// Topology, if set, is the only one in which the expectation applies.
	Topology string
	// Precisions, if set, are the only kinds of precision with which it applies.
	Precisions []precision.Kind
	// Speed, if set, is the only one at which it applies. A figure of a few seconds counts only at speed 1.
	Speed float64
	// IfMeasured lets the figure be absent, as the lead of a warning is when no host dropped out.
	IfMeasured bool `yaml:"if_measured"`
}

func (e Expectation) check() error {
	if e.AtLeast == nil && e.AtMost == nil {
		return fmt.Errorf("the expectation of %q cannot fail: give at_least or at_most", e.Figure)
	}
	for _, kind := range e.Precisions {
		if err := oneOf("precision", string(kind), string(precision.Exact), string(precision.Auto), string(precision.Fixed)); err != nil {
			return err
		}
	}
	if e.Topology == "" {
		return nil
	}
	return oneOf("topology", e.Topology, Direct, Mesh, SharedEgress)
}

// Applies reports whether the expectation is meant for a setting.
func (e Expectation) Applies(s Setting) bool {
	return (e.Topology == "" || e.Topology == s.Topology) &&
		(len(e.Precisions) == 0 || slices.Contains(e.Precisions, s.Precision.Kind())) &&
		(e.Speed == 0 || e.Speed == s.Speed)
}

// Met reports whether the figures meet the expectation. A figure that could not
// be measured, such as the recovery of a host that never recovered, does not.
func (e Expectation) Met(figures map[string]float64) bool {
	value, measured := figures[e.Figure]
	if !measured {
		return e.IfMeasured
	}
	return (e.AtLeast == nil || value >= *e.AtLeast) && (e.AtMost == nil || value <= *e.AtMost)
}

// Limits returns the limits in words.
func (e Expectation) Limits() string {
	var words []string
	if e.AtLeast != nil {
		words = append(words, fmt.Sprintf("at least %g", *e.AtLeast))
	}
	if e.AtMost != nil {
		words = append(words, fmt.Sprintf("at most %g", *e.AtMost))
	}
	return strings.Join(words, ", ")
}
