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

func TestTruncatedSlabsKeepTheRestAndGrowAgainWithZeros(t *testing.T) {
	for _, width := range []int{4, 257, 5000} {
		slab := NewSlab(width)
		for _, end := range []uint32{20000, 16385, 16384, 9000, 100, 3, 1, 0} {
			for slab.Len() < 20001 {
				number := slab.Allocate()
				record := slab.At(number)
				if record[0]|record[width-1] != 0 {
					t.Fatalf("width %d: record %d came back used", width, number)
				}
				record[0], record[width-1] = byte(number), 1
			}
			slab.Truncate(end)
			for number := range end {
				if record := slab.At(number); record[0] != byte(number) || record[width-1] != 1 {
					t.Fatalf("width %d: truncating at %d changed record %d", width, end, number)
				}
			}
		}
	}
}
