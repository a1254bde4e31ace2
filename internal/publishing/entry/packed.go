package entry

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/packing"
)

// Most of what an entry costs its members goes by its length: TLS, sockets, checksums and the log. Rounded weights need
// about two thirds of their bits, or fewer. So a leader may log a publish, or a merged entry, in a packed form:
//
//	| KindPacked | 4 bytes: the entry's length | 4: its CRC-32C | section ... |
//	section: | 1 byte: a row.Format, or zero | 4: length in the entry | values as packing has them, or else the entry's own bytes |
//
// A leader proposes only a packed entry that it has expanded again. So a member that cannot expand one is itself at fault.

const (
	packedHeadBytes  = 1 + 4 + 4
	sectionHeadBytes = 1 + 4
	// leastPackedBytes is the size of the smallest values that are worth a section.
	leastPackedBytes = 1 << 10
	// mostPackedBytes is the longest entry that is packed. It bounds the memory in which each member expands one.
	mostPackedBytes = 8 << 20
)

// ErrNotExpanded is for a packed entry that does not give back an entry with its checksum.
var ErrNotExpanded = errors.New("a packed entry fails its checksum when it is expanded: check this machine's memory")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// MayPack reports whether AppendPacked is worth trying. It reads none of the entry's rows.
func MayPack(entry []byte) bool {
	return len(entry) >= leastPackedBytes && len(entry) <= mostPackedBytes && slices.ContainsFunc(Parts(entry), func(part []byte) bool {
		_, isRounded := roundedValues(part)
		return isRounded
	})
}

// roundedValues parses a publish, and reports whether it has enough values for a section, of a table that is rounded.
func roundedValues(part []byte) (p Publish, isRounded bool) {
	p, err := Parse(part)
	return p, err == nil && p.Has(SkipUnchanged) && len(p.Values) >= leastPackedBytes && packing.Packs(p.Table.Format())
}

// MostPackedBytes returns the most that AppendPacked may append for an entry.
func MostPackedBytes(entry []byte) int {
	return packedHeadBytes + packing.MostBytes(len(entry)) + (2*(len(entry)/leastPackedBytes)+1)*sectionHeadBytes
}

// AppendPacked appends the packed form of an entry that it MayPack, and whose CRC-32C is checksum.
// It reports false, and what it has appended is of no use, unless that saves at least an eighth.
func AppendPacked(front, entry []byte, checksum uint32) (packed []byte, saves bool) {
	packed = binary.LittleEndian.AppendUint32(append(front, KindPacked), uint32(len(entry)))
	packed = binary.LittleEndian.AppendUint32(packed, checksum)
	done := 0
	for _, part := range Parts(entry) {
		p, isRounded := roundedValues(part)
		if !isRounded {
			continue
		}
		start := cap(entry) - cap(p.Values) // they are a part of the entry
		packed = append(appendSectionHead(packed, 0, start-done), entry[done:start]...)
		packed = packing.Append(appendSectionHead(packed, p.Table.Format(), len(p.Values)), p.Table.Format(), p.Values)
		done = start + len(p.Values)
	}
	if len(packed)-len(front)+len(entry)-done > len(entry)-len(entry)/8 {
		return packed, false
	}
	return append(appendSectionHead(packed, 0, len(entry)-done), entry[done:]...), true
}

func appendSectionHead(packed []byte, format row.Format, length int) []byte {
	return binary.LittleEndian.AppendUint32(append(packed, byte(format)), uint32(length))
}

// Expand returns the entry for which a packed one stands. It reuses the memory of scratch, if that is large enough.
func Expand(scratch, packed []byte) (entry []byte, err error) {
	if len(packed) < packedHeadBytes {
		return nil, ErrNotExpanded
	}
	length := int(binary.LittleEndian.Uint32(packed[1:]))
	if length == 0 || length > mostPackedBytes {
		return nil, ErrNotExpanded
	}
	entry = slices.Grow(scratch[:0], length)[:length]
	unfilled, sections := entry, packed[packedHeadBytes:]
	for len(sections) >= sectionHeadBytes {
		format, size := row.Format(sections[0]), int(binary.LittleEndian.Uint32(sections[1:]))
		sections = sections[sectionHeadBytes:]
		ok := size <= len(unfilled)
		switch {
		case ok && format == 0 && size <= len(sections):
			sections = sections[copy(unfilled[:size], sections):]
		case ok && packing.Packs(format):
			sections, ok = packing.Expand(unfilled[:size], format, sections)
		default:
			ok = false
		}
		if !ok {
			return nil, ErrNotExpanded
		}
		unfilled = unfilled[size:]
	}
	if len(unfilled) > 0 || len(sections) > 0 || !StandsFor(packed, entry) {
		return nil, ErrNotExpanded
	}
	return entry, nil
}

// StandsFor reports whether an entry from Expand still has the checksum that the packed one gives.
func StandsFor(packed, entry []byte) bool {
	return crc32.Checksum(entry, castagnoli) == binary.LittleEndian.Uint32(packed[1+4:])
}
