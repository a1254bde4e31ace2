package record

import "slices"

// lists keeps many short lists in one array, so that the collector sees one
// object. A list that outgrows its room moves to the end of the array. When that
// is full, all the lists are pruned and copied to a new one.
type lists[T any] struct {
	items []T
	spans []span
}

// span says that a list is items[at:][:length], and may grow to room where it is.
type span struct{ at, length, room uint32 }

// newLists returns so many lists, each with the given items.
func newLists[T any](count int, items ...T) lists[T] {
	l := lists[T]{items: slices.Repeat(items, count), spans: make([]span, count)}
	for i := range l.spans {
		l.spans[i] = span{at: uint32(i * len(items)), length: uint32(len(items)), room: uint32(len(items))}
	}
	return l
}

// of returns a list, which is good until the next insert into any of them.
func (l *lists[T]) of(list int) []T {
	s := l.spans[list]
	return l.items[s.at : s.at+s.length : s.at+s.room]
}

// insert puts an item at a position in a list. It may then replace every list by
// what prune leaves of it.
func (l *lists[T]) insert(list, position int, item T, prune func([]T) []T) {
	grown := slices.Insert(l.of(list), position, item) // in place, if there is room
	switch s := &l.spans[list]; {
	case s.length < s.room:
		s.length++
	case len(l.items)+roomFor(grown) <= cap(l.items):
		l.place(list, grown)
	default:
		l.compact(list, grown, prune)
	}
}

// truncate shortens a list.
func (l *lists[T]) truncate(list, length int) { l.spans[list].length = uint32(length) }

// roomFor lets a long list grow a while, so that moving it costs little for each item.
func roomFor[T any](items []T) int { return len(items) + len(items)/16 }

func (l *lists[T]) place(list int, items []T) {
	at, room := len(l.items), roomFor(items)
	l.spans[list] = span{at: uint32(at), length: uint32(len(items)), room: uint32(room)}
	l.items = append(l.items, items...)[:at+room]
}

// compact moves the pruned lists to a new array, with a quarter to spare. One of
// them has grown, and is no longer in the old array.
func (l *lists[T]) compact(list int, grown []T, prune func([]T) []T) {
	kept, room := make([][]T, len(l.spans)), 0
	for i := range kept {
		kept[i] = l.of(i)
		if i == list {
			kept[i] = grown
		}
		kept[i] = prune(kept[i])
		room += roomFor(kept[i])
	}
	l.items = make([]T, 0, room+room/4)
	for i, items := range kept {
		l.place(i, items)
	}
}
