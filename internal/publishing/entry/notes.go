package entry

import (
	"encoding/binary"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// AppendNote adds a copy's note to an entry of notes, which it begins if that is nil.
func AppendNote(entry []byte, p partition.ID, note []byte) []byte {
	if entry == nil {
		entry = []byte{KindNotes}
	}
	entry = binary.LittleEndian.AppendUint32(entry, uint32(p))
	return append(binary.LittleEndian.AppendUint32(entry, uint32(len(note))), note...)
}

// CutNote takes the first note off the body of an entry of notes.
func CutNote(body []byte) (p partition.ID, note, rest []byte, ok bool) {
	if len(body) < 8 || int(binary.LittleEndian.Uint32(body[4:])) > len(body)-8 {
		return 0, nil, nil, false
	}
	end := 8 + int(binary.LittleEndian.Uint32(body[4:]))
	return partition.ID(binary.LittleEndian.Uint32(body)), body[8:end], body[end:], true
}
