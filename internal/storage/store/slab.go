package store

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

const (
	// heapChunk is the largest chunk taken from the Go heap, so that a table
	// of a few rows costs neither a page nor a mapping.
	heapChunk = 4 << 10
	// firstBlock is the address space that a slab takes at first, and laterBlock the least that it takes each time after
	// that. So a slab of 1 MB or more reserves at most 66 times its size, and 20 million small ones fit in 40 TB.
	firstBlock, laterBlock = hugePage, 64 << 20
	// hugeFromStart is the size of chunk above which a slab takes huge pages before they are full. That spares it
	// 512 page faults and a copy for each, and the unused end of the last is by then under a hundredth on average.
	hugeFromStart = 128 << 20
	// hugeAhead is the size from which a slab takes each huge page as it gets to it. The unused end is then 3% on average, and falls from there.
	hugeAhead = 32 << 20
	// noRecord ends the list of free records.
	noRecord = math.MaxUint32
	// linkBytes is the room that a free record needs to name the next.
	linkBytes = 4
)

// Slab hands out records of one width, numbered densely from zero. A record
// never moves. All but the first few lie outside the Go heap, where the
// collector neither scans them nor keeps as much again in headroom.
type Slab struct {
	width, stride int
	// chunks[c] holds the records whose number is c bits long.
	chunks [][]byte
	// mappings is the blocks in which the larger chunks lie; see blocks.go.
	mappings [][]byte
	// reserved is what Truncate goes back to: the address space just after each of the chunks in mappings was made.
	reserved []reservation
	// spare is what no chunk uses yet of the last mapping.
	spare []byte
	// gathered is where the last mapping's huge pages end.
	gathered int
	// filling says that a Loader is adding records, and so a huge page is about to be full.
	filling bool
	// expected is how many records there will be once a fill has ended, if that has been said. It is only a hint.
	expected int
	// issued is how many numbers were ever handed out.
	issued   uint32
	nextFree uint32
	// retired counts the retired records of each batch; see Retire.
	retired []uint32
}

type reservation struct {
	mappings int // how many
	spare    []byte
}

// NewSlab returns an empty slab. Close returns its memory.
func NewSlab(width int) *Slab {
	return &Slab{width: width, stride: max(width, linkBytes), nextFree: noRecord}
}

// Allocate returns the number of a record of zeros.
func (s *Slab) Allocate() uint32 {
	if number := s.nextFree; number != noRecord {
		record := s.record(number)
		s.nextFree = binary.LittleEndian.Uint32(record)
		clear(record)
		return number
	}
	if s.issued == noRecord {
		panic("store: 2^32 rows of one table in one partition; the cluster needs more partitions")
	}
	if bits.Len32(s.issued) == len(s.chunks) {
		s.addChunk()
	}
	s.issued++
	s.gather()
	return s.issued - 1
}

func (s *Slab) addChunk() {
	if s.chunks == nil {
		const fewChunks = 6 // so that a small slab leaves no garbage as it grows
		s.chunks = make([][]byte, 0, fewChunks)
	}
	s.chunks = append(s.chunks, s.reserve(max(int(s.issued), 1)*s.stride))
	if len(s.mappings) > 0 {
		s.reserved = append(s.reserved, reservation{len(s.mappings), s.spare})
	}
}

// gather makes a huge page of each stretch of a mapping once it is full, which
// spares a lookup a walk of the page tables. Asking for huge pages from the start
// would waste the rest of each mapping's last one, which only a large slab can afford.
func (s *Slab) gather() {
	if len(s.mappings) == 0 {
		return
	}
	mapping := s.mappings[len(s.mappings)-1]
	filled := s.filled()
	for ; s.gathered+hugePage <= filled; s.gathered += hugePage {
		makeHuge(mapping[s.gathered:][:hugePage])
	}
	// Taking a page before it is written saves 512 faults and a copy. No record but the new one may reach into it yet.
	willFill := s.filling || (s.expected-int(s.issued))*s.stride >= hugePage
	canAfford := willFill && len(s.mappings) > 1 || s.Bytes() >= hugeAhead
	justEntered := filled-s.stride <= s.gathered && s.gathered < filled
	if canAfford && justEntered && s.gathered+hugePage <= len(mapping) {
		startHuge(mapping[s.gathered:][:hugePage])
		s.gathered += hugePage
	}
}

// endFilling gives back the unused end of the last huge page.
func (s *Slab) endFilling() {
	s.filling = false
	if len(s.mappings) > 0 && s.gathered > s.filled() {
		s.releaseUnfilled()
	}
}

func (s *Slab) releaseUnfilled() {
	mapping, filled := s.mappings[len(s.mappings)-1], s.filled()
	zeroFrom(mapping, filled)
	first := toHugePage(mapping)
	s.gathered = first + max(filled-first, 0)/hugePage*hugePage
}

// filled returns how many bytes of the last mapping hold records.
func (s *Slab) filled() int {
	unissued := (1<<(len(s.chunks)-1) - int(s.issued)) * s.stride
	return len(s.mappings[len(s.mappings)-1]) - len(s.spare) - unissued
}

// Len returns a number above that of every record.
func (s *Slab) Len() uint32 { return s.issued }

// Truncate forgets the records from end on, and returns their memory. The list of free records must be empty.
func (s *Slab) Truncate(end uint32) {
	if end == 0 {
		s.Close()
		return
	}
	s.expected = 0
	chunks := bits.Len32(end-1) + 1
	s.reserved = s.reserved[:max(len(s.reserved)-(len(s.chunks)-chunks), 0)]
	var last reservation
	if len(s.reserved) > 0 {
		last = s.reserved[len(s.reserved)-1]
	}
	for _, mapping := range s.mappings[last.mappings:] {
		blocks.give(mapping)
	}
	s.chunks, s.issued = s.chunks[:chunks], end
	s.mappings, s.spare = s.mappings[:last.mappings], last.spare
	if len(s.mappings) == 0 {
		clear(s.chunks[chunks-1][(int(end)-1<<(chunks-1)>>1)*s.stride:])
		return
	}
	s.releaseUnfilled()
}

// Free makes a record available to Allocate. Its memory stays with the slab.
func (s *Slab) Free(number uint32) {
	binary.LittleEndian.PutUint32(s.record(number), s.nextFree)
	s.nextFree = number
}

// relistFree makes the list of free records again. A slab that is being retired is left with none.
func (s *Slab) relistFree(isFree func(number uint32) bool) {
	s.nextFree = noRecord
	for number := range s.issued {
		if s.retired == nil && isFree(number) {
			s.Free(number)
		}
	}
}

// Retire gives up a record for good. Once all of a batch of neighbouring records have been, their memory is returned.
func (s *Slab) Retire(number uint32) {
	const batchBytes = 1 << 20
	// A batch is a power of two of records, so that each but the first lies in one chunk.
	shift := bits.Len(uint(batchBytes / s.stride))
	batch := int(number >> shift)
	for batch >= len(s.retired) {
		s.retired = append(s.retired, 0)
	}
	s.retired[batch]++
	if batch > 0 && s.retired[batch] == 1<<shift {
		discardWithin(s.record(uint32(batch) << shift)[:s.stride<<shift])
	}
}

// At returns an allocated record.
func (s *Slab) At(number uint32) []byte { return s.record(number)[:s.width:s.width] }

// Bytes returns the memory that the slab occupies: that of the most records it has held since any Truncate.
func (s *Slab) Bytes() int64 { return int64(s.issued) * int64(s.stride) }

// Close empties the slab. No record may be used afterwards.
func (s *Slab) Close() {
	for _, mapping := range s.mappings {
		blocks.give(mapping)
	}
	*s = *NewSlab(s.width)
}

func (s *Slab) record(number uint32) []byte {
	chunk := bits.Len32(number)
	offset := (int(number) - 1<<chunk>>1) * s.stride
	return s.chunks[chunk][offset : offset+s.stride]
}

// Prefetch asks for a record's first bytes, or for the whole of it.
func (s *Slab) Prefetch(number uint32, whole bool) {
	if record := s.record(number); whole {
		prefetch.Bytes(record)
	} else {
		prefetch.Bytes(record[:min(len(record), valueOffset)])
	}
}

func (s *Slab) reserve(size int) []byte {
	if size <= heapChunk {
		return make([]byte, size)
	}
	if size > len(s.spare) {
		least := laterBlock
		if len(s.mappings) == 0 {
			least = firstBlock
		}
		s.spare = blocks.take(max(size, least))
		s.gathered = toHugePage(s.spare)
		s.mappings = append(s.mappings, s.spare)
	}
	chunk := s.spare[:size]
	s.spare = s.spare[size:]
	return chunk
}
