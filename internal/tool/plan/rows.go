package plan

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
)

// band is a share of the rows, each written at about the same rate a second.
type band struct{ share, rate float64 }

// bands cuts the rows into bands that are narrowest at the hot end, where rates differ most.
func (m Model) bands() []band {
	const count = 400
	bands := make([]band, count)
	growth := math.Pow((1+m.Head)/m.Head, 1.0/count)
	for i := range bands {
		from := m.Head * math.Pow(growth, float64(i))
		bands[i] = band{share: from * (growth - 1), rate: math.Pow(from*math.Sqrt(growth), -m.Skew)}
	}
	scale := solve(1e-40, 1e20, func(scale float64) bool {
		changed := 0.0
		for _, b := range bands {
			changed -= b.share * math.Expm1(-scale*b.rate*m.Per.Seconds())
		}
		return changed >= m.Churn
	})
	for i := range bands {
		bands[i].rate *= scale
	}
	return bands
}

// What a row's key and version take, in full and beside a delta.
const rawKeyBits, briefKeyBits = 80, 36

// wholeChangeBits is what a weight would cost if the change were as large as
// the weight itself. Each halving of the change saves a bit.
var wholeChangeBits = map[row.Format]float64{row.FP32: 26.5, row.FP16: 13.5, row.BF16: 10.5, row.Int8: 7.7}

func (m Model) rawBits() float64 { return rawKeyBits + 8*float64(m.Format.Bytes(m.Dimension)) }

// bits returns what a row costs when it was last sent so many seconds ago.
func (m Model) bits(seconds float64) float64 {
	if m.Drift == 0 {
		return m.rawBits()
	}
	change := m.Drift * math.Sqrt(seconds/3600) // a random walk
	weight := math.Log2(1 + change*math.Exp2(wholeChangeBits[m.Format]))
	trailer := 8 * float64(m.Format.Bytes(0))
	return min(m.rawBits(), briefKeyBits+weight*float64(m.Dimension)+trailer)
}
