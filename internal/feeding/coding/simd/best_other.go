//go:build !amd64 || purego

package simd

// Best is the highest level that this processor has.
var Best = Plain
