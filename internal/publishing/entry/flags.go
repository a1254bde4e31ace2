package entry

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Flags are what an entry says about a publish, beside its stamp and rows.
type Flags uint8

const (
	// SkipUnchanged leaves alone the rows that already have the bytes written.
	SkipUnchanged Flags = 1 << iota
	// Bulk marks an import or a first load.
	Bulk
	// Rescue has the publish fail if a row was written after the version in its head's After.
	Rescue
	// ExactAfter has Stamp.After need that very sequence. In older logs any as high would do.
	ExactAfter
	// yields says that 8 bytes come before the flags: Publish.YieldsAbove.
	yields
	// NoNewRows refuses the writes of rows that do not exist, since the group has reached its capacity.
	NoNewRows
)

// packed says that the values are as package packing has them; see packed.go.
const packed Flags = 1 << 6

// Provisional has the next write of each row so far take a version, even if its bytes stay. Every new rescue has it.
const Provisional Flags = 1 << 7

// WithFlags adds flags to an entry that EncodePublish made, and may reuse its memory.
func WithFlags(entry []byte, flags Flags) []byte {
	entry[0] = KindFlaggedPublish
	return append(entry, byte(flags))
}

// afterAt is where head.After lies in an entry.
const afterAt = 1 + 3*8

// AsRescue turns an unstamped entry that EncodePublish made into one that takes effect
// only if the group has written no row after the version judgedAt. It may reuse the entry's memory.
func AsRescue(entry []byte, judgedAt row.Version) []byte {
	binary.LittleEndian.PutUint64(entry[afterAt:], uint64(judgedAt))
	return WithFlags(entry, Bulk|Rescue|Provisional)
}

// Amend returns room empty bytes, and then a copy of a publish without some of its flags. Unless yieldAbove is zero, the copy has it as its YieldsAbove.
func Amend(room int, publish []byte, cleared Flags, yieldAbove row.Version) []byte {
	body, tail := amendedParts(publish, cleared, yieldAbove)
	return slices.Concat(make([]byte, room), []byte{KindFlaggedPublish}, body, tail)
}

// IsAmended reports whether an entry is still what Amend made of a publish.
func IsAmended(entry, publish []byte, cleared Flags, yieldAbove row.Version) bool {
	body, tail := amendedParts(publish, cleared, yieldAbove)
	rest, found := bytes.CutPrefix(entry[1:], body)
	return entry[0] == KindFlaggedPublish && found && bytes.Equal(rest, tail)
}

func amendedParts(publish []byte, cleared Flags, yieldAbove row.Version) (body, tail []byte) {
	body = publish[1:]
	var flags Flags
	if publish[0] == KindFlaggedPublish {
		body, flags = body[:len(body)-1], Flags(body[len(body)-1])&^cleared
	}
	if yieldAbove != 0 {
		tail, flags = binary.LittleEndian.AppendUint64(tail, uint64(yieldAbove)), flags|yields
	}
	return body, append(tail, byte(flags))
}
