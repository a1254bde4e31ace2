package fanout

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"
)

// Branch names a stretch of one relay's log. It is a hash, which no other stretch has.
type Branch uint64

// Position names the rows that a relay had at one moment.
type Position struct {
	Branch Branch
	// Index only says which of two positions is worth keeping. A higher one may be of another future, and lack rows that a lower one has.
	Index uint32
	// Sum is a hash of all changes that led to the position.
	Sum uint32
}

// Digest is a hash of the rows that one change brought.
type Digest uint32

// after returns the position to which a change leads.
func (p Position) after(change Digest) Position {
	var chained [8]byte
	binary.LittleEndian.PutUint64(chained[:], uint64(p.Sum)<<32|uint64(change))
	return Position{p.Branch, p.Index + 1, uint32(xxh3.Hash(chained[:]))}
}

// Held is a few positions, at most one of each branch, with the one last heard of first. The zero value is none.
//
// It is never changed, and is sent as it is. It ends in a checksum, and one that fails that has no positions.
// So a bit that flips in it, anywhere on its way, costs a comparison and cannot leave a hole.
type Held []byte

const (
	// mostHeld leaves room for two branches of each of four relays, as while a pair is replaced.
	mostHeld      = 8
	positionBytes = 16
	sumBytes      = 8
)

// HeldOf returns some positions as a Held. Of two in one branch it keeps the later, in the place of the first.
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

// in returns the position of a branch, if there is one.
func (h Held) in(branch Branch) (Position, bool) {
	for p := range h.All() {
		if p.Branch == branch {
			return p, true
		}
	}
	return Position{}, false
}

// has reports whether this very position is among them.
func (h Held) has(wanted Position) bool {
	p, found := h.in(wanted.Branch)
	return found && p == wanted
}

func (h Held) hasAny(others Held) bool {
	for p := range others.All() {
		if h.has(p) {
			return true
		}
	}
	return false
}

func (h Held) hasAll(others Held) bool {
	for p := range others.All() {
		if !h.has(p) {
			return false
		}
	}
	return true
}

// With returns what a copy holds once it also holds news. If there are too many branches, those longest unheard of are forgotten.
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
	return Position{Branch(binary.LittleEndian.Uint64(encoded)), binary.LittleEndian.Uint32(encoded[8:]), binary.LittleEndian.Uint32(encoded[12:])}
}

// builder gathers the positions of a new Held.
type builder struct {
	positions [mostHeld]Position
	count     int
}

func (b *builder) add(p Position) {
	for i := range b.count {
		if known := &b.positions[i]; known.Branch == p.Branch {
			if p.Index > known.Index {
				*known = p
			}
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
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(p.Branch))
		encoded = binary.LittleEndian.AppendUint32(encoded, p.Index)
		encoded = binary.LittleEndian.AppendUint32(encoded, p.Sum)
	}
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}
