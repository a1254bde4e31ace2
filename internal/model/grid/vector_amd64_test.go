//go:build !purego

package grid

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestVectorsRoundAsPlainGoDoes(t *testing.T) {
	available := vectors
	defer func() { vectors = available }()
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		exponent := random.IntN(276) - 149
		weights := make([]float32, 1+random.IntN(40))
		for i := range weights {
			weights[i] = float32(math.Ldexp(float64(random.IntN(65)-32), exponent-2)) // with many ties
			if random.IntN(20) == 0 {
				weights[i] = math.Float32frombits(random.Uint32())
			}
		}
		for _, format := range formats {
			g := Grid{Step: math.Ldexp(1, exponent)}
			vectors = false
			want := g.Pack(nil, format, 1, weights)
			wantStep := StepOf(format, want)
			vectors = available
			if got := g.Pack(nil, format, 1, weights); !bytes.Equal(got, want) || StepOf(format, got) != wantStep {
				t.Fatalf("%v, %v on %g: got %x on %g, want %x on %g", format, weights, g.Step, got, StepOf(format, got), want, wantStep)
			}
		}
	}
}
