package entry

import (
	"encoding/binary"
	"iter"
)

const mergedLengthBytes = 4

// Merge returns room empty bytes, and then one entry that stands for all the parts.
func Merge(room int, parts [][]byte) []byte {
	return AppendMerged(make([]byte, room, room+MergedBytes(parts)), parts)
}

// MergedBytes returns the size of the entry that stands for all the parts.
func MergedBytes(parts [][]byte) int {
	size := 1
	for _, part := range parts {
		size += mergedLengthBytes + len(part)
	}
	return size
}

// AppendMerged is Merge onto the end of front.
func AppendMerged(front []byte, parts [][]byte) []byte {
	entry := append(front, KindMerged)
	for _, part := range parts {
		entry = binary.LittleEndian.AppendUint32(entry, uint32(len(part)))
		entry = append(entry, part...)
	}
	return entry
}

// Parts returns the entries in a merged one, or nil if that is malformed. Any other entry is its own only part.
func Parts(entry []byte) (parts [][]byte) {
	if entry[0] != KindMerged {
		return [][]byte{entry}
	}
	for rest := entry[1:]; len(rest) > 0; {
		if len(rest) < mergedLengthBytes {
			return nil
		}
		length := int(binary.LittleEndian.Uint32(rest))
		rest = rest[mergedLengthBytes:]
		if length == 0 || length > len(rest) {
			return nil
		}
		parts = append(parts, rest[:length])
		rest = rest[length:]
	}
	return parts
}

// Unmerged yields a log's entries, with each merged one replaced by its parts.
func Unmerged(entries iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for entry, err := range entries {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, part := range Parts(entry) {
				if !yield(part, nil) {
					return
				}
			}
		}
	}
}
