// Package simd says which vector instructions the coder uses.
// Every choice gives the same bytes, so the two ends of a link need not agree.
package simd

// Level is a set of instructions. Each level includes those below it.
type Level uint8

// The levels, from the slowest to the fastest.
const (
	Plain Level = iota // no assembly
	AVX2
	AVX512
)

// Active is the level in use. Only tests and benchmarks change it, to compare the levels.
var Active = Best

func (l Level) String() string { return [...]string{"plain", "avx2", "avx512"}[l] }

// Each calls run once with each level that this processor has as the Active one.
// Nothing else may use the coder meanwhile.
func Each(run func(Level)) {
	defer func() { Active = Best }()
	for level := range Best + 1 {
		Active = level
		run(level)
	}
}
