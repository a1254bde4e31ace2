package bitstack

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/coding/simd"
)

// push pushes something at random, and returns a check that pops it.
func push(t *rapid.T, w *Writer) func(*Reader) bool {
	value, width := rapid.Uint64().Draw(t, "value"), rapid.UintMax(64).Draw(t, "width")
	switch rapid.IntRange(0, 4).Draw(t, "code") {
	case 0:
		w.Push(value, width)
		return func(r *Reader) bool { return r.Pop(width) == value&(1<<width-1) }
	case 1:
		width = min(width, 63)
		value &= 1<<(width+8) - 1
		w.PushRice(value, width)
		return func(r *Reader) bool { return r.PopRice(width) == value }
	case 2:
		most := rapid.Uint64Min(value).Draw(t, "most")
		w.PushUniform(value, most)
		return func(r *Reader) bool { return r.PopUniform(most) == value }
	case 3:
		w.PushNumber(value)
		return func(r *Reader) bool { return r.PopNumber() == value }
	}
	count := rapid.IntRange(0, 100).Draw(t, "count")
	words := rapid.SliceOfN(rapid.Uint32(), count, count).Draw(t, "words")
	widest := rapid.SampledFrom([]uint32{MaxWidth / 4, MaxMaskWidth}).Draw(t, "widest")
	var masks, rest []uint32
	for _, word := range words {
		mask := uint32(1)<<rapid.Uint32Max(widest).Draw(t, "mask") - 1
		masks, rest = append(masks, mask), append(rest, word&^mask)
	}
	w.PushMasked(words, masks, widest)
	return func(r *Reader) bool {
		r.PopMasked(rest, masks, widest)
		return slices.Equal(rest, words)
	}
}

// Each push and each pop draws its own level, so the levels must agree on the bits.
func TestWhatIsPushedLastPopsFirst(t *testing.T) {
	defer func() { simd.Active = simd.Best }()
	drawLevel := func(t *rapid.T) { simd.Active = simd.Level(rapid.Uint8Max(uint8(simd.Best)).Draw(t, "level")) }
	rapid.Check(t, func(t *rapid.T) {
		var w Writer
		var checks []func(*Reader) bool
		for range rapid.IntRange(0, 30).Draw(t, "pushes") {
			drawLevel(t)
			height := w.Height()
			if check := push(t, &w); rapid.IntRange(0, 3).Draw(t, "keep") > 0 {
				checks = append(checks, check)
			} else {
				w.Truncate(height)
			}
		}
		r := NewReader(w.Finish(nil))
		for i, check := range slices.Backward(checks) {
			drawLevel(t)
			if !check(&r) {
				t.Fatalf("push %d did not pop", i)
			}
		}
		if r.Height != 0 || r.Pop(9) != 0 || r.Height >= 0 {
			t.Fatalf("the stack does not end at its bottom: height %d", r.Height)
		}
	})
}
