package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"time"
)

// kindMerged is followed by publishes and opens, each as | 4 bytes: length | entry |. They are applied in turn,
// exactly as if each had a place of its own in the log, and share only the costs of Raft and of the disk.
const kindMerged = 27

const mergedLengthBytes = 4

// Outcome is what came of one part of a merged entry.
type Outcome struct {
	Version   uint64
	Unchanged Unchanged
	Err       error
}

// MergedEntry returns room empty bytes, and then one entry that stands for all the parts.
func MergedEntry(room int, parts [][]byte) []byte {
	size := room + 1
	for _, part := range parts {
		size += mergedLengthBytes + len(part)
	}
	entry := append(make([]byte, room, size), kindMerged)
	for _, part := range parts {
		entry = binary.LittleEndian.AppendUint32(entry, uint32(len(part)))
		entry = append(entry, part...)
	}
	return entry
}

// Parts returns the entries in a merged one, or nil if that is malformed. Any other entry is its own only part.
func Parts(entry []byte) (parts [][]byte) {
	if entry[0] != kindMerged {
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

// Outcomes describes the parts of the last merged entry. Call it when you would call Unchanged, and do not keep the slice.
func (l *Ledger) Outcomes() []Outcome { return l.outcomes }

// applyMerged returns the number of parts, even with an error. The error is
// the first refusal, which has the group check that the entry was not damaged meanwhile.
func (l *Ledger) applyMerged(now time.Duration, entry []byte) (count uint64, refusal error) {
	parts := Parts(entry)
	if parts == nil {
		return 0, errMalformed
	}
	l.outcomes = l.outcomes[:0]
	defer l.holdCopies(false)
	for _, part := range parts {
		l.holdCopies(l.mayHoldCopies(part))
		version, err := l.Apply(now, part)
		l.outcomes = append(l.outcomes, Outcome{Version: version, Unchanged: l.unchanged, Err: err})
		refusal = cmp.Or(refusal, err)
	}
	return uint64(len(parts)), refusal
}

// unmerged yields a log's entries, with each merged one replaced by its parts.
func unmerged(entries iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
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
