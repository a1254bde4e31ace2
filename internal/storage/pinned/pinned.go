// Package pinned lets a slow write use bytes that it does not own, and lets a process that is short of memory take them back.
//
// A log or a checkpoint writes a dense layer from the store's own bytes. If the disk hangs, that keeps a version
// in memory which has long been replaced, and with it the room that the next version needs.
package pinned

import (
	"errors"
	"io"
	"sync"
	"unsafe"
	"weak"
)

// ErrTakenBack is the error of a write whose bytes are gone.
var ErrTakenBack = errors.New("the write was too slow, and its memory was needed for a dense layer")

// pieceBytes is how much is copied for one write. No more than that is simply held.
const pieceBytes = 32 << 10

// Bytes is a slice of the Go heap, to which nobody writes. Close must follow its last use.
type Bytes struct {
	length int
	// held keeps the bytes alive, until it is taken back. They can then be had from first, for as long as anyone else has them.
	held  []byte
	first weak.Pointer[byte]
	// lingers says that the last TakeBack found it open.
	lingers bool
}

// open has the process's Bytes that can be taken back. Its lock guards their held and lingers.
var open = struct {
	sync.Mutex
	all map[*Bytes]bool
}{all: map[*Bytes]bool{}}

// Pin wraps a slice, to which the caller must then keep no reference.
func Pin(bytes []byte) *Bytes {
	b := &Bytes{length: len(bytes), held: bytes}
	if b.length > pieceBytes {
		b.first = weak.Make(&bytes[0])
		open.Lock()
		defer open.Unlock()
		open.all[b] = true
	}
	return b
}

// Len returns the length of the slice.
func (b *Bytes) Len() int { return b.length }

// WriteTo never shows w a large slice itself, so a write that hangs holds only a copy of one piece.
func (b *Bytes) WriteTo(w io.Writer) (written int64, err error) {
	if b.length <= pieceBytes {
		count, err := w.Write(b.held)
		return int64(count), err
	}
	piece := pieces.Get().(*[pieceBytes]byte)
	defer pieces.Put(piece)
	for written < int64(b.length) && err == nil {
		first := b.first.Value()
		if first == nil {
			return written, ErrTakenBack
		}
		count := copy(piece[:], unsafe.Slice(first, b.length)[written:])
		count, err = w.Write(piece[:count])
		written += int64(count)
	}
	return written, err
}

var pieces = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// Close lets go of the slice.
func (b *Bytes) Close() {
	if b.length > pieceBytes {
		open.Lock()
		defer open.Unlock()
		delete(open.all, b)
	}
}

// TakeBack lets go of the slices that have been open since the last call. A layer that is still in the store is written all the same.
func TakeBack() {
	open.Lock()
	defer open.Unlock()
	for b := range open.all {
		if b.lingers {
			b.held = nil
		}
		b.lingers = true
	}
}
