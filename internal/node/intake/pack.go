package intake

import (
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// pack replaces the entry by its packed form, if that is much shorter. It makes the new checksum first,
// and only then finds out whether what is under it gives back an entry with the old one.
func (e *mergedEntry) pack() {
	original := e.entry[group.ChecksumBytes:]
	if !entry.MayPack(original) {
		return
	}
	room := newBuffer(group.ChecksumBytes + entry.MostPackedBytes(original))
	packed, saves := entry.AppendPacked(room.bytes[:group.ChecksumBytes], original, group.ChecksumOf(e.entry))
	if saves {
		group.PutChecksum(packed)
		scratch := newBuffer(len(original))
		defer scratch.free()
		if _, err := entry.Expand(scratch.bytes, packed[group.ChecksumBytes:]); err == nil {
			e.entry = packed
			e.buffer, room = room, e.buffer
		}
	}
	room.free()
}
