package sharing

import "slices"

// window is the latest part of a sequence whose items are numbered from zero. It reuses its memory.
type window[T any] struct {
	// items[dropped] has the number first.
	items   []T
	dropped int
	first   uint64
	// peak is the most room that was in use since the last shrink.
	peak int
}

func (w *window[T]) len() int { return len(w.items) - w.dropped }

// end is the number that the next item will have.
func (w *window[T]) end() uint64 { return w.first + uint64(w.len()) }

// from returns the items from a number on. They are good until the window is next changed.
func (w *window[T]) from(number uint64) []T { return w.items[w.dropped:][number-w.first:] }

func (w *window[T]) push(item T) { *w.extend() = item }

// extend adds an item, all of whose fields the caller must set. It doubles the room
// when that runs out. Growing by a quarter, as append does, would copy each item four times.
func (w *window[T]) extend() *T {
	if len(w.items) == cap(w.items) {
		w.items = slices.Grow(w.items, len(w.items)+1)
	}
	w.items = w.items[:len(w.items)+1]
	w.peak = max(w.peak, len(w.items))
	return &w.items[len(w.items)-1]
}

// dropBefore moves the remaining items to the front once they are the fewer, so on average an item moves at most once.
func (w *window[T]) dropBefore(number uint64) {
	w.dropped += int(number - w.first)
	w.first = number
	if w.dropped >= w.len() {
		w.items = w.items[:copy(w.items, w.items[w.dropped:])]
		w.dropped = 0
	}
}

// shrink frees the spare room if most of it has been idle since the last call. It returns the room that is left.
func (w *window[T]) shrink() int {
	if w.peak <= cap(w.items)/4 {
		w.items = append(make([]T, 0, w.peak), w.items[w.dropped:]...)
		w.dropped = 0
	}
	w.peak = len(w.items)
	return cap(w.items)
}
