package sharing

import "sync"

const chunkBytes = 32 << 10

// spareChunks serves all of a process's logs. A log grows a hundredfold in any pause of its links, and
// one array would then be copied again and again into fresh pages, while commits wait.
var spareChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// values is a first-in, first-out store of byte strings, which never moves them. The zero value is empty.
//
// A value's position is chunkBytes times the number of its chunk, plus its offset there.
// One that is longer than chunkBytes has a chunk of its own size.
type values struct {
	chunks window[[]byte]
	// bytes is the length of all the chunks. The first dropped of them are no longer needed.
	bytes, dropped int
}

func (v *values) len() int { return v.bytes - v.dropped }

// end is a position beyond every value.
func (v *values) end() uint64 { return v.chunks.end() * chunkBytes }

// add copies a value, and returns its position.
func (v *values) add(value []byte) (position uint64) {
	if v.chunks.len() == 0 || len(*v.last())+len(value) >= chunkBytes {
		v.chunks.push(newChunk(len(value)))
	}
	last := v.last()
	position = v.end() - chunkBytes + uint64(len(*last))
	*last = append(*last, value...)
	v.bytes += len(value)
	return position
}

func (v *values) last() *[]byte { return &v.chunks.from(v.chunks.end() - 1)[0] }

func newChunk(room int) []byte {
	if room > chunkBytes {
		return make([]byte, 0, room)
	}
	return spareChunks.Get().(*[chunkBytes]byte)[:0]
}

// at returns a value, which is good until it is dropped.
func (v *values) at(position uint64, length int) []byte {
	return v.chunks.from(position / chunkBytes)[0][position%chunkBytes:][:length]
}

// dropBefore frees the values that lie before a position.
func (v *values) dropBefore(position uint64) {
	kept := position / chunkBytes
	freed := v.chunks.from(v.chunks.first)[:kept-v.chunks.first]
	for _, chunk := range freed {
		v.bytes -= len(chunk)
		if cap(chunk) == chunkBytes {
			spareChunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	clear(freed)
	v.chunks.dropBefore(kept)
	v.dropped = int(position % chunkBytes)
}
