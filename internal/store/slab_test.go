package store

import (
	"encoding/binary"
	"testing"
)

func TestOnlyFullStretchesBecomeHugePages(t *testing.T) {
	const width = 1000
	slab := NewSlab(width)
	defer slab.Close()
	for len(slab.mappings) < 2 || slab.gathered < 3*hugePage {
		number := slab.Allocate()
		binary.LittleEndian.PutUint32(slab.At(number), number)
		if len(slab.mappings) == 0 {
			continue
		}
		mapping := slab.mappings[len(slab.mappings)-1]
		filled := cap(mapping) - cap(slab.record(number)) + width
		if slab.gathered > max(filled, toHugePage(mapping)) || slab.gathered+hugePage <= filled {
			t.Fatalf("with %d bytes of a mapping filled, its huge pages end at %d", filled, slab.gathered)
		}
	}
	for number := range slab.issued {
		if got := binary.LittleEndian.Uint32(slab.At(number)); got != number {
			t.Fatalf("record %d holds %d", number, got)
		}
	}
}
