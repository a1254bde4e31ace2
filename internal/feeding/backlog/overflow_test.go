package backlog

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

func TestASteadyOverflowLetsTheFloorRise(t *testing.T) {
	b := NewStore(nil).New(true)
	floors := map[priority.Ref]row.Version{}
	for version := range row.Version(1000) {
		if ref := (priority.Ref{Table: uint32(version % 3), Slot: uint32(version * 37 % 200)}); !b.Has(ref) {
			b.Overflow(&Entry{Ref: ref, Floor: version})
			floors[ref] = version
		}
		if version >= 50 {
			ref, floor, found := b.TakeOverflowed()
			if own, pending := floors[ref]; !found || !pending || floor > own {
				t.Fatalf("took %v at floor %d, whose own is %d", ref, floor, own)
			}
			delete(floors, ref)
		}
		if b.Len() != len(floors) || b.Lowest(version)+110 < version {
			t.Fatalf("at version %d the floor is %d, and %d of %d rows are pending", version, b.Lowest(version), b.Len(), len(floors))
		}
	}
}

func TestNoFlippedBitLosesAnOverflowedRowUnnoticed(t *testing.T) {
	ref := priority.Ref{Slot: 5}
	for name, flip := range map[string]func(*rowSet){
		"its bit":     func(s *rowSet) { s.slabs[0][0][0] ^= 1 << 5 },
		"the copy":    func(s *rowSet) { s.slabs[0][0][1] ^= 1 << 5 },
		"another bit": func(s *rowSet) { s.slabs[0][0][0] ^= 1 << 2 },
		"the count":   func(s *rowSet) { s.rows ^= 1 },
		"the floor":   func(s *rowSet) { s.floor[0] ^= 64 },
	} {
		b := NewStore(nil).New(true)
		b.Overflow(&Entry{Ref: ref, Floor: 7})
		flip(&b.overflow.filling)
		if floor := b.Lowest(100); floor > 7 {
			t.Errorf("%s: the floor is %d", name, floor)
		}
		if taken, floor, _ := b.TakeOverflowed(); !b.store.Damaged() && (taken != ref || floor != 7) {
			t.Errorf("%s: took %v at floor %d", name, taken, floor)
		}
	}
}
