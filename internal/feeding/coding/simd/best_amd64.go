//go:build !purego

package simd

import "github.com/klauspost/cpuid/v2"

// Best is the highest level that this processor has.
var Best = detect()

func detect() Level {
	if !cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C, cpuid.BMI2, cpuid.POPCNT) {
		return Plain
	}
	// Intel has these since Ice Lake, and AMD since Zen 4.
	if !cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512DQ, cpuid.AVX512VL, cpuid.AVX512VBMI2, cpuid.AVX512VPOPCNTDQ, cpuid.AVX512BITALG,
		cpuid.AVX512VBMI, cpuid.GFNI) {
		return AVX2
	}
	return AVX512
}
