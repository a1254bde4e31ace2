package tradeoff

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Lattice is the values that a row's weights can take. Small weights lie closer together than
// large ones in a floating-point format, and on a grid none lie closer than its step.
type Lattice struct {
	dimension float64
	parts     []latticePart
}

// latticePart is the share of a row's weights that have the same distance to their neighbours.
type latticePart struct{ share, spacing, logSpacing float64 }

// NewLattice returns the lattice of a row whose weights are Gaussian with the given
// root mean square, on a table's step. A step of zero is exact.
func NewLattice(table row.Table, rowRMS, step float64) Lattice {
	lattice := Lattice{dimension: float64(table.Dimension())}
	rowRMS = max(rowRMS, 4*grid.Finest(table.Format()))
	if table.Format() == row.Int8 {
		const deviationsInRange, codes = 5, 255
		lattice.add(1, rowRMS*deviationsInRange/codes)
		return lattice
	}
	step = max(rowStep(rowRMS, step), grid.Finest(table.Format()))
	// Take the powers of two in turn, from the largest weights down.
	const powers = 10
	low, shareLeft := 2*grid.PowerOfTwoAtMost(rowRMS), 1.0
	for range powers {
		spacing := math.Ldexp(low, -fractionBits(table.Format()))
		if spacing <= step {
			break
		}
		shareBelow := math.Erf(low / rowRMS / math.Sqrt2)
		lattice.add(shareLeft-shareBelow, spacing)
		low, shareLeft = low/2, shareBelow
	}
	lattice.add(shareLeft, max(step, math.Ldexp(low, -fractionBits(table.Format()))))
	return lattice
}

// rowStep holds a step to half of a row's own size, as publishers do.
func rowStep(rowRMS, step float64) float64 {
	if rowRMS == 0 {
		return 0
	}
	return min(step, grid.PowerOfTwoAtMost(rowRMS/2))
}

func fractionBits(format row.Format) int {
	switch format {
	case row.FP16:
		return 10
	case row.BF16:
		return 7
	default:
		return 23
	}
}

func (l *Lattice) add(share, spacing float64) {
	l.parts = append(l.parts, latticePart{share, spacing, math.Log2(spacing)})
}

// Spacing returns the distance between neighbouring values where it is largest.
func (l Lattice) Spacing() float64 { return l.parts[0].spacing }

// Bytes returns what an ideal coder spends on a row whose true weights have moved
// by a mean square of change, and the chance that any rounded weight has moved at all.
func (l Lattice) Bytes(change float64) (bytes, changed float64) {
	logDeviation := math.Log2(change) / 2
	var bits, jumps float64
	for _, part := range l.parts {
		move := moveAt(logDeviation - part.logSpacing)
		bits += part.share * move.bits
		jumps += part.share * move.square
	}
	return l.dimension * bits / 8, -math.Expm1(-l.dimension * jumps)
}

// TrueChange returns the mean square by which a row's true weights have moved, given that of its rounded ones.
//
// The two differ most for small moves. A weight that moves by a hundredth of a step
// jumps a whole step once in a hundred times, so it seems to have moved ten times as far.
func (l Lattice) TrueChange(seen float64) float64 {
	// If no weight has jumped, the move was probably too small for one of them to.
	finest := l.parts[len(l.parts)-1].spacing
	seen = max(seen, finest*finest/l.dimension/4)
	high := math.Log2(seen) / 2
	low := high + smallestLogMove
	for range 16 {
		middle, expected := (low+high)/2, 0.0
		for _, part := range l.parts {
			expected += part.share * part.spacing * part.spacing * moveAt(middle-part.logSpacing).square
		}
		if expected < seen {
			low = middle
		} else {
			high = middle
		}
	}
	return math.Exp2(low + high)
}

// move is what becomes of a Gaussian move of one weight, when the weight is rounded to
// whole numbers before and after: the entropy of the difference, and its mean square.
type move struct{ bits, square float64 }

// The moves are tabulated by the logarithm of their standard deviation.
const (
	smallestLogMove, largestLogMove = -14, 2
	movesPerDoubling                = 8
)

var moves = func() (table [(largestLogMove-smallestLogMove)*movesPerDoubling + 1]move) {
	for i := range table {
		table[i] = workOutMove(math.Exp2(smallestLogMove + float64(i)/movesPerDoubling))
	}
	return table
}()

// workOutMove takes the weight to start anywhere between two whole numbers. A move of x then gives
// a difference of k with chance 1-|x-k|, whose mean is a second difference of E[max(x-k, 0)].
func workOutMove(deviation float64) (m move) {
	excess := func(k float64) float64 {
		z := k / deviation
		return deviation * (math.Exp(-z*z/2)/math.Sqrt(2*math.Pi) - z*math.Erfc(z/math.Sqrt2)/2)
	}
	for k := 0.0; k < 8*deviation+2; k++ {
		chance := excess(k-1) - 2*excess(k) + excess(k+1)
		if chance <= 0 {
			break
		}
		signs := min(k+1, 2)
		m.bits -= signs * chance * math.Log2(chance)
		m.square += signs * chance * k * k
	}
	return m
}

func moveAt(logDeviation float64) move {
	if logDeviation >= largestLogMove {
		gaussianBits := math.Log2(2*math.Pi*math.E) / 2
		return move{bits: logDeviation + gaussianBits, square: math.Exp2(2*logDeviation) + 1.0/6}
	}
	if !(logDeviation > smallestLogMove) {
		return move{}
	}
	whole, fraction := math.Modf((logDeviation - smallestLogMove) * movesPerDoubling)
	below, above := moves[int(whole)], moves[min(int(whole)+1, len(moves)-1)]
	return move{bits: between(below.bits, above.bits, fraction), square: between(below.square, above.square, fraction)}
}

func between(from, to, fraction float64) float64 { return from + fraction*(to-from) }
