package snapshot

import (
	"fmt"
	"math"
	"slices"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Int8Layout says what the bytes of a U8 tensor's rows are. No file does, unless Freshet wrote it.
type Int8Layout string

const (
	// FBGEMM is Freshet's own layout: | a code for each weight | scale, fp32 | bias, fp32 |.
	FBGEMM Int8Layout = "fbgemm"
	// TorchRec is that of TorchRec's int8 tables: | scale, fp16 | bias, fp16 | a code for each weight | zeros, up to the alignment |.
	TorchRec Int8Layout = "torchrec"

	torchRecHeader, torchRecAlignment = 4, 16

	quantisedRemedy = "add --int8-layout torchrec for TorchRec's int8 rows, or --int8-layout fbgemm for codes followed by an fp32 scale and bias. " +
		"For any other layout, such as int4, save the weights from before they were quantised, as F32, F16 or BF16"
)

// fitsTorchRec reports whether TorchRec's int8 rows of some dimension can be that many bytes wide.
func fitsTorchRec(dimension int, width int64) bool {
	for alignment := 1; alignment <= torchRecAlignment; alignment *= 2 {
		if width == int64((torchRecHeader+dimension+alignment-1)/alignment*alignment) {
			return true
		}
	}
	return false
}

// fromTorchRec returns the same rows in Freshet's layout. It loses nothing, since fp32 holds every fp16.
func (c chunk) fromTorchRec(stored []byte) ([]byte, error) {
	rows := make([]byte, 0, c.count*c.width)
	var scaleAndBias []float32
	for value := range slices.Chunk(stored, int(c.weights.Shape[1])) {
		codes, padding := value[torchRecHeader:][:c.table.Dimension], value[torchRecHeader+c.table.Dimension:]
		scaleAndBias = client.Decode(scaleAndBias[:0], client.FP16, value[:torchRecHeader])
		if !allZero(padding) || scaleAndBias[0] < 0 {
			return nil, fmt.Errorf("%s does not have TorchRec's int8 rows of %d weights: %s", c.weights.Name, c.table.Dimension, quantisedRemedy)
		}
		rows = client.Encode(append(rows, codes...), client.FP32, scaleAndBias)
	}
	return rows, nil
}

// checkLooksLikeFBGEMM is for U8 rows whose layout nobody has stated. It passes them only if no other known layout fits.
//
// TorchRec pads its rows, so that they can be as wide as Freshet's: 24 weights take 32 bytes in both. Its
// padding is then where Freshet's bias would be. At 8 weights its fp16 rows, which it also saves as U8, are as wide too.
func (c chunk) checkLooksLikeFBGEMM(stored []byte) error {
	mayBePadded := c.table.Dimension > 0 && c.width%8 == 0
	mayBeFP16 := c.width == 2*int64(c.table.Dimension)
	plausible, hasBias := true, false
	for value := range slices.Chunk(stored, int(c.width)) {
		codes, grid := weight.SplitInt8(value)
		plausible = plausible && grid.Scale >= 0 && isOrdinary(grid.Scale) && isOrdinary(grid.Bias)
		if mayBeFP16 && !allZero(codes) {
			// A quantiser gives a row's least weight the code 0, and its greatest 255.
			plausible = plausible && slices.Min(codes) == 0 && slices.Max(codes) == math.MaxUint8
		}
		hasBias = hasBias || grid.Bias != 0
	}
	looksPadded := mayBePadded && !hasBias && !allZero(stored)
	if !plausible || looksPadded {
		return fmt.Errorf("%s is U8, and its bytes do not show how its rows are laid out: %s", c.weights.Name, quantisedRemedy)
	}
	return nil
}

// isOrdinary is true of a model's scales and biases, and false of most bytes that are something else.
func isOrdinary(x float32) bool {
	size := math.Abs(float64(x))
	return size == 0 || 0x1p-50 < size && size < 0x1p20
}

func allZero(values []byte) bool {
	return !slices.ContainsFunc(values, func(b byte) bool { return b != 0 })
}
