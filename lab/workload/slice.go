package workload

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/client"
)

// Slice is the share of a model that one process owns: the rows in one
// [client.Part] of each table, which a host can scan without sending the others.
// The zero value is the whole model.
type Slice struct{ Index, Count int }

// UnmarshalText reads a slice written as "0/4".
func (s *Slice) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d/%d", &s.Index, &s.Count); err != nil || s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("slice %q: write i/n, with i from 0 to n-1", text)
	}
	return nil
}

func (s Slice) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Part returns the part of each table that the slice owns.
func (s Slice) Part() client.Part { return client.Part{Index: uint32(s.Index), Count: uint32(s.Count)} }

// ShareOf returns how many of a run's trainers the slice has. It has at least one.
func (s Slice) ShareOf(trainers int) int {
	count := max(s.Count, 1)
	return max(trainers*(s.Index+1)/count-trainers*s.Index/count, 1)
}

// owned lists a slice's rows by their positions in a whole population, in rising order.
type owned struct {
	count int
	// positions is nil if the slice has every row, which spares each use of a row a cache miss.
	positions []int
	// below[b] of the positions are under b·block.
	below []uint32
}

const block = 64

func newOwned(wholeRows int, owns func(position int) bool) owned {
	var o owned
	for position := range wholeRows {
		if position%block == 0 {
			o.below = append(o.below, uint32(len(o.positions)))
		}
		if owns(position) {
			o.positions = append(o.positions, position)
		}
	}
	o.below = append(o.below, uint32(len(o.positions)))
	o.count = len(o.positions)
	if o.count == wholeRows {
		return owned{count: wholeRows}
	}
	return o
}

func (o *owned) position(index int) int {
	if o.positions == nil {
		return index
	}
	return o.positions[index]
}

func (o *owned) find(position int) (index int, found bool) {
	if o.positions == nil {
		return position, position < o.count
	}
	first, end := int(o.below[position/block]), int(o.below[position/block+1])
	index, found = slices.BinarySearch(o.positions[first:end], position)
	return first + index, found
}

// Ownership says what an id is to a slice.
type Ownership uint8

// An id is of this slice, of another slice, or of no row of the model.
const (
	Own Ownership = iota
	Foreign
	Unknown
)

// Find is the inverse of Name. The row is meaningful only if it is Own.
func (m *Model) Find(table string, id uint64) (row int, ownership Ownership) {
	serial := gather(id) - scatter(^m.seed)
	if serial >= uint64(m.wholeRows) {
		return 0, Unknown
	}
	for _, p := range m.populations {
		position := int(serial) - p.firstSerial
		if position < 0 || position >= p.wholeRows {
			continue
		}
		if p.Table != table {
			return 0, Unknown
		}
		if i, own := p.owned.find(position); own {
			return p.firstRow + i, Own
		}
	}
	return 0, Foreign
}
