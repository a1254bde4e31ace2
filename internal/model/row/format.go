package row

import (
	"fmt"
	"strings"
)

// Format is how a table's weights are served. All formats are little-endian.
type Format uint8

// The serving formats. Their numbers are part of the wire and disk formats.
const (
	FP32 Format = iota + 1
	FP16
	BF16
	// Int8 is FBGEMM's fused row-wise layout: a byte for each weight, then
	// an fp32 scale and an fp32 bias. A weight is code*scale + bias.
	Int8
)

// int8Trailer is the size of the scale and bias that end an Int8 row.
const int8Trailer = 8

var formatNames = [...]string{FP32: "fp32", FP16: "fp16", BF16: "bf16", Int8: "int8"}

var pyTorchNames = strings.NewReplacer("torch.", "", "bfloat", "bf", "float", "fp", "half", "fp16")

// ParseFormat is the inverse of String.
func ParseFormat(name string) (Format, error) {
	for format := FP32; format <= Int8; format++ {
		if formatNames[format] == pyTorchNames.Replace(strings.ToLower(name)) {
			return format, nil
		}
	}
	return 0, fmt.Errorf("unknown format %q: use fp32, fp16, bf16 or int8", name)
}

func (f Format) String() string {
	if f < FP32 || f > Int8 {
		return fmt.Sprintf("format(%d)", uint8(f))
	}
	return formatNames[f]
}

// WeightBytes returns the size of one weight.
func (f Format) WeightBytes() int { return f.Bytes(1) - f.Bytes(0) }

// Bytes returns the size of a row of that many weights.
func (f Format) Bytes(weights int) int {
	switch f {
	case FP32:
		return 4 * weights
	case Int8:
		return weights + int8Trailer
	default:
		return 2 * weights
	}
}
