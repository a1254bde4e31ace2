package fanout

import (
	"bytes"
	"encoding/binary"
)

// Label is what goes with a block to its receiver.
//
// As a rule a block's names are those of the block before, each moved on by its digest, and they are all that its receiver gains.
// Such a block has only Follows. Whole labels would take a fifteenth of a narrow connection, if its blocks have twenty rows.
type Label struct {
	// Names is the block's; see Entry.
	Names Held
	// Held is the positions that the receiver holds once it has applied each of the cursor's blocks up to this one, or none.
	Held Held
	// Follows is a few bits of the checksum of the names that were left out, or zero.
	Follows uint32
}

// Take moves a cursor past its next entry, and returns that entry's label.
// lacksOnlyBlocks says that the receiver has been sent all of this copy's rows, but for the rest of the log.
// sent is the digest of the block that goes with the label, which may have only some of the entry's rows.
func (l *Log[B]) Take(c *Cursor, lacksOnlyBlocks bool, sent Digest) Label {
	entry, toldOfTheLast := l.At(c.Next), c.told == c.Next
	c.Next++
	if !lacksOnlyBlocks {
		return Label{Names: entry.Names}
	}
	if c.told = c.Next; toldOfTheLast && entry.follows != 0 && sent == entry.Digest {
		return Label{Follows: entry.follows}
	}
	return Label{Names: entry.Names, Held: entry.Held}
}

// Whole writes a label out, given its block's digest and the names of the block before. If those do not fit, it has no positions.
func (l Label) Whole(previous Held, block Digest) Label {
	if l.Follows == 0 {
		return l
	}
	if names := previous.after(block); names != nil && names.mark() == l.Follows {
		return Label{Names: names, Held: names}
	}
	return Label{}
}

// shortLabel returns the Follows of an entry that needs no more, and otherwise zero.
func shortLabel[B any](previous, entry *Entry[B]) uint32 {
	names := previous.Names.after(entry.Digest)
	if names == nil || !bytes.Equal(names, entry.Names) || !entry.Held.hasAll(names) || !previous.Held.With(names).hasAll(entry.Held) {
		return 0
	}
	return names.mark()
}

// after moves each position on by a change.
func (h Held) after(change Digest) Held {
	var b builder
	for p := range h.All() {
		b.add(p.after(change))
	}
	return b.held()
}

// mark takes two bytes on the wire. It has two bits set, so that no flipped bit makes one out of zero.
func (h Held) mark() uint32 { return binary.LittleEndian.Uint32(h[len(h)-sumBytes:])&0x3fff | 3 }
