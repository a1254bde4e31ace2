package weight

import (
	"encoding/binary"
	"math"

	"github.com/x448/float16"
)

// The exponent fields. All ones means infinity or NaN.
const (
	fp32Exponent = 0x7f800000
	fp16Exponent = 0x7c00
	bf16Exponent = 0x7f80
)

// ToFP16 returns the bits of the IEEE half-precision number nearest to w.
func ToFP16(w float32) uint16 { return float16.Fromfloat32(w).Bits() }

// FromFP16 is the exact inverse of ToFP16.
func FromFP16(bits uint16) float32 { return float16.Frombits(bits).Float32() }

// ToBF16 returns the bits of the bfloat16 nearest to w.
func ToBF16(w float32) uint16 {
	bits := math.Float32bits(w)
	if w != w {
		const quiet = 0x40 // rounding could carry a NaN's payload away
		return uint16(bits>>16) | quiet
	}
	return uint16((bits + 0x7fff + bits>>16&1) >> 16)
}

// FromBF16 is the exact inverse of ToBF16.
func FromBF16(bits uint16) float32 { return math.Float32frombits(uint32(bits) << 16) }

func packFP16(packed []byte, weights []float32) {
	for i := packFP16Vector(packed, weights); i < len(weights); i++ {
		binary.LittleEndian.PutUint16(packed[2*i:], ToFP16(weights[i]))
	}
}

func unpackFP16(weights []float32, packed []byte) {
	for i := unpackFP16Vector(weights, packed); i < len(weights); i++ {
		weights[i] = FromFP16(binary.LittleEndian.Uint16(packed[2*i:]))
	}
}
