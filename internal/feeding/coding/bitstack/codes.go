package bitstack

import "math/bits"

// PushUnary pushes value in value+1 bits.
func (w *Writer) PushUnary(value uint64) {
	w.Push(1, uint(value%MaxWidth)+1)
	for range value / MaxWidth {
		w.Push(0, MaxWidth)
	}
}

// PopUnary is the inverse of PushUnary.
func (r *Reader) PopUnary() (value uint64) {
	for r.Height >= 0 {
		if zeros := bits.LeadingZeros64(r.peek()); zeros < MaxWidth {
			r.Height -= zeros + 1
			return value + uint64(zeros)
		}
		r.Height -= MaxWidth
		value += MaxWidth
	}
	return 0
}

// PushRice pushes value's low bits as they are and the rest in unary.
// It suits the gaps between random events.
func (w *Writer) PushRice(value uint64, lowBits uint) {
	if high := value >> lowBits; high < MaxWidth && uint(high)+lowBits < MaxWidth {
		w.Push(1<<lowBits|value&(1<<lowBits-1), uint(high)+1+lowBits)
		return
	}
	w.Push(value, lowBits)
	w.PushUnary(value >> lowBits)
}

// PopRice is the inverse of PushRice.
func (r *Reader) PopRice(lowBits uint) uint64 {
	top := r.peek()
	if zeros := uint(bits.LeadingZeros64(top)); lowBits < MaxWidth && zeros+lowBits < MaxWidth {
		width := zeros + 1 + lowBits
		r.Height -= int(width)
		return uint64(zeros-1)<<lowBits + top>>((64-width)&63) // the second term includes the bit that ends the zeros
	}
	high := r.PopUnary()
	return high<<lowBits | r.Pop(lowBits)
}

// UniformWidth returns the number of bits that PushUniform takes.
func UniformWidth(value, most uint64) uint {
	width, spare := uniform(most)
	_, short := bits.Sub64(value, spare, 0) // a branch here would be a coin toss
	return width - uint(short)
}

// uniform returns the width of most, and how many codes of that width are not needed.
func uniform(most uint64) (width uint, spare uint64) {
	width = uint(bits.Len64(most))
	return width, 1<<width - 1 - most
}

// PushUniform pushes a value from zero to most, in truncated binary.
func (w *Writer) PushUniform(value, most uint64) {
	width, spare := uniform(most)
	_, short := bits.Sub64(value, spare, 0)
	w.Push(value+spare&(short-1), width-uint(short))
}

// PopUniform is the inverse of PushUniform. It never returns more than most.
func (r *Reader) PopUniform(most uint64) uint64 {
	if most == 0 {
		return 0
	}
	width, spare := uniform(most)
	if width <= MaxWidth {
		long := r.peek() >> ((64 - width) & 63)
		_, short := bits.Sub64(long>>1, spare, 0) // a branch here would be a coin toss
		r.Height -= int(width) - int(short)
		return long>>(short&1) - spare&(short-1)
	}
	value := r.Pop(width - 1)
	if value < spare {
		return value
	}
	return (value<<1 | r.Pop(1)) - spare
}

// PushMantissa pushes the bits below value's highest set bit.
func (w *Writer) PushMantissa(value uint64) { w.Push(value, uint(bits.Len64(value>>1))) }

// PopMantissa is the inverse of PushMantissa, given the value's length in bits.
func (r *Reader) PopMantissa(length uint64) uint64 {
	if length == 0 {
		return 0
	}
	width := uint(min(length, 64)) - 1
	return 1<<width | r.Pop(width)
}

// PushNumber pushes a value of any size in Elias's delta code. Zero takes one bit.
func (w *Writer) PushNumber(value uint64) {
	w.PushMantissa(value)
	length := uint64(bits.Len64(value)) + 1
	w.PushMantissa(length)
	w.PushUnary(uint64(bits.Len64(length)) - 1)
}

// PopNumber is the inverse of PushNumber.
func (r *Reader) PopNumber() uint64 {
	return r.PopMantissa(r.PopMantissa(r.PopUnary()+1) - 1)
}

// Fold maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
func Fold(value int32) uint64 { return uint64(uint32(value<<1 ^ value>>31)) }

// Unfold is the inverse of Fold.
func Unfold(value uint64) int32 { return int32(uint32(value)>>1) ^ -int32(value&1) }
