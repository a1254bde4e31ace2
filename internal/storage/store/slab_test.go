package store

import (
	"bytes"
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

func TestAFillTakesHugePagesAheadOnlyWhileItsRowsWillFillThem(t *testing.T) {
	const width, expected = 1000, 9000
	slab := NewSlab(width)
	defer slab.Close()
	slab.expected = expected
	isAhead := func() bool {
		return len(slab.mappings) > 0 && slab.gathered > max(slab.filled(), toHugePage(slab.mappings[len(slab.mappings)-1]))
	}
	wasAhead := false
	for range expected {
		slab.Allocate()
		wasAhead = wasAhead || isAhead()
	}
	if !wasAhead || isAhead() {
		t.Errorf("a page was taken ahead during the fill: %v; and is left part full at its end: %v", wasAhead, isAhead())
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

// Both reaching that size and a truncation leave a page half full, whose records must be left alone.
func TestALargeSlabTakesHugePagesAheadOfItsRecords(t *testing.T) {
	const width = 1000
	slab, value := NewSlab(width), bytes.Repeat([]byte{1}, width)
	defer slab.Close()
	growTo := func(size int64) (wasAhead bool) {
		for slab.Bytes() < size {
			copy(slab.At(slab.Allocate()), value)
			wasAhead = wasAhead || len(slab.mappings) > 0 && slab.gathered > slab.filled()
		}
		return wasAhead
	}
	if growTo(hugeAhead - width) {
		t.Error("a small slab took a page that it had not filled")
	}
	if !growTo(hugeAhead + 2*hugePage) {
		t.Error("a large slab took no page ahead")
	}
	slab.Truncate(slab.Len() - 1000)
	growTo(hugeAhead + 4*hugePage)
	for number := range slab.Len() {
		if !bytes.Equal(slab.At(number), value) {
			t.Fatalf("record %d has changed", number)
		}
	}
}
