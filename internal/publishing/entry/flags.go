package entry

import (
	"encoding/binary"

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
	// yields says that 8 bytes come before the flags: Publish.YieldsAbove. Only older logs have it.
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
