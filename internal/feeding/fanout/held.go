package fanout

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// Epoch names a stretch of one relay's log. It is a hash, which no other stretch has.
type Epoch uint64

// Position names the rows that a relay had at one moment. Within an epoch, a higher index has all that a lower one has.
type Position struct {
	Epoch Epoch
	Index uint64
}

// Held is a few positions, at most one of each epoch, with the one last heard of first. The zero value is none.
//
// It is never changed, and is sent as it is. It ends in a checksum, and one that fails that has no positions.
// So a bit that flips in it, anywhere on its way, costs a comparison and cannot leave a hole.
type Held []byte

const (
	// mostHeld leaves room for two epochs of each of four relays, as while a pair is replaced.
	mostHeld      = 8
	positionBytes = 16
	sumBytes      = 8
)

// HeldOf returns some positions as a Held. Of two in one epoch it keeps the place of the first, and the higher index.
func HeldOf(positions ...Position) Held {
	var b builder
	for _, p := range positions {
		b.add(p)
	}
	return b.held()
}

// All yields the positions in order.
func (h Held) All() iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for rest := h.checked(); len(rest) > 0; rest = rest[positionBytes:] {
			if !yield(positionAt(rest)) {
				return
			}
		}
	}
}

// CoversAny reports whether a copy that holds h holds any of some other positions.
func (h Held) CoversAny(others Held) bool {
	ours := h.checked()
	for theirs := others.checked(); len(theirs) > 0; theirs = theirs[positionBytes:] {
		if covers(ours, positionAt(theirs)) {
			return true
		}
	}
	return false
}

// coversAll reports whether a copy that holds h holds all of some other positions.
func (h Held) coversAll(others Held) bool {
	ours := h.checked()
	for theirs := others.checked(); len(theirs) > 0; theirs = theirs[positionBytes:] {
		if !covers(ours, positionAt(theirs)) {
			return false
		}
	}
	return true
}

func covers(encoded []byte, wanted Position) bool {
	for ; len(encoded) > 0; encoded = encoded[positionBytes:] {
		if held := positionAt(encoded); held.Epoch == wanted.Epoch && held.Index >= wanted.Index {
			return true
		}
	}
	return false
}

// With returns what a copy holds once it also holds news. If there are too many epochs, those longest unheard of are forgotten.
func (h Held) With(news Held) Held {
	if len(news) == 0 {
		return h
	}
	var b builder
	for _, each := range [...]Held{news, h} {
		for rest := each.checked(); len(rest) > 0; rest = rest[positionBytes:] {
			b.add(positionAt(rest))
		}
	}
	return b.held()
}

// checked returns the encoded positions, or none if they are damaged or malformed.
func (h Held) checked() []byte {
	end := len(h) - sumBytes
	if end <= 0 || end%positionBytes != 0 || end > mostHeld*positionBytes || xxh3.Hash(h[:end]) != binary.LittleEndian.Uint64(h[end:]) {
		return nil
	}
	return h[:end]
}

func positionAt(encoded []byte) Position {
	return Position{Epoch(binary.LittleEndian.Uint64(encoded)), binary.LittleEndian.Uint64(encoded[8:])}
}

// builder gathers the positions of a new Held.
type builder struct {
	positions [mostHeld]Position
	count     int
}

func (b *builder) add(p Position) {
	for i := range b.count {
		if known := &b.positions[i]; known.Epoch == p.Epoch {
			known.Index = max(known.Index, p.Index)
			return
		}
	}
	if b.count < mostHeld {
		b.positions[b.count] = p
		b.count++
	}
}

func (b *builder) held() Held {
	if b.count == 0 {
		return nil
	}
	encoded := make([]byte, 0, b.count*positionBytes+sumBytes)
	for _, p := range b.positions[:b.count] {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(p.Epoch))
		encoded = binary.LittleEndian.AppendUint64(encoded, p.Index)
	}
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}
