package ans

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

func encode(tables *Tables, contexts []uint32, values []int32) []byte {
	var w bitstack.Writer
	var state State
	var scratch Scratch
	scratch.Reserve(len(values))
	state.Encode(&w, tables, contexts, values, &scratch)
	state.Push(&w)
	return w.Finish(nil)
}

func drawTables(t *rapid.T) *Tables {
	pool := make([]Table, 2)
	for i := range pool {
		var odds Odds
		for range rapid.IntRange(1, symbols).Draw(t, "symbols") {
			odds[rapid.IntRange(0, escape).Draw(t, "symbol")] = rapid.Uint64Range(1, 1<<40).Draw(t, "odds")
		}
		pool[i] = *NewTable(odds)
	}
	return NewTables(pool, [Contexts]int{0: 1, 3: 1, 9: 1, 15: 1})
}

func TestLanesGiveTheSameBitsAtEveryLevelAndReturnTheirSeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := drawTables(t)
		count := rapid.IntRange(0, 150).Draw(t, "count")
		values := rapid.SliceOfN(rapid.OneOf(rapid.Int32Range(-Reach-2, Reach+2), rapid.Int32()), count, count).Draw(t, "values")
		contexts := rapid.SliceOfN(rapid.Uint32Max(Contexts-1), count, count).Draw(t, "contexts")
		seed := rapid.SliceOfN(rapid.Uint64Max(1<<30-1), int(SeedBits(count)+29)/30, 32).Draw(t, "seed")
		var plain []byte
		simd.Each(func(level simd.Level) {
			var w bitstack.Writer
			var scratch Scratch
			scratch.Reserve(count)
			for _, bits := range slices.Backward(seed) {
				w.Push(bits, 30)
			}
			var lanes Lanes
			lanes.Seed(&w, count)
			lanes.Encode(&w, tables, contexts, values, &scratch)
			lanes.Push(&w)
			pushed := w.Finish(nil)
			if level == simd.Plain {
				plain = slices.Clone(pushed)
			}

			r, got := bitstack.NewReader(pushed), make([]int32, count)
			lanes = Lanes{}
			lanes.Pop(&r, count)
			lanes.Decode(&r, tables, contexts, got)
			lanes.ReturnSeed(&r)
			for _, bits := range seed {
				if r.Pop(30) != bits {
					t.Fatalf("%v: the seed did not come back", level)
				}
			}
			if !slices.Equal(got, values) || r.Height != 0 {
				t.Fatalf("%v: got %v, with %d bits left", level, got, r.Height)
			}
			if !slices.Equal(pushed, plain) {
				t.Fatalf("%v left %x, and plain Go %x", level, pushed, plain)
			}
		})
	})
}

func TestAnyValuesSurviveAnyOdds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := drawTables(t)
		values := rapid.SliceOf(rapid.OneOf(rapid.Int32Range(-Reach-2, Reach+2), rapid.Int32())).Draw(t, "values")
		contexts := rapid.SliceOfN(rapid.Uint32Max(1), len(values), len(values)).Draw(t, "contexts")
		r, got := bitstack.NewReader(encode(tables, contexts, values)), make([]int32, len(values))
		state := PopState(&r)
		if state.Decode(&r, tables, contexts, got); !slices.Equal(got, values) || r.Height != 0 || state != (State{}) {
			t.Fatalf("got %v, with %d bits left", got, r.Height)
		}
	})
}

func TestValuesTakeLittleMoreThanTheirEntropy(t *testing.T) {
	for _, deviation := range []float64{0.2, 1, 7} {
		random := rand.New(rand.NewPCG(1, 2))
		values := make([]int32, 100_000)
		var odds Odds
		for i := range values {
			values[i] = int32(min(max(math.Round(deviation*random.NormFloat64()), -Reach), Reach))
			odds[values[i]+Reach]++
		}
		var entropy float64
		for _, value := range values {
			entropy += math.Log2(float64(len(values)) / float64(odds[value+Reach]))
		}
		size := 8 * len(encode(NewTables([]Table{*NewTable(odds)}, [Contexts]int{}), make([]uint32, len(values)), values))
		if excess := (float64(size) - entropy) / float64(len(values)); excess > 0.01 {
			t.Errorf("deviation %v: %.4f bits a value over the entropy", deviation, excess)
		}
	}
}

func TestAReciprocalDividesEveryKeptState(t *testing.T) {
	for share := 1; share <= states; share++ {
		most := shareBits - bits.Len(uint(share))
		for kept := share * leastState / states; kept < 2*share*leastState/states; kept++ {
			scaled := uint16((kept + 1) << most)
			if got := uint32(scaled) * uint32(reciprocal(share<<most)) >> 26; int(got) != kept/share {
				t.Fatalf("%d/%d gave %d", kept, share, got)
			}
		}
	}
}
