// Package coding packs rows of one table into a block that decodes by itself
// and checks itself. Where the receiver holds an earlier value of a row, only
// the change is sent (package delta), and only enough of the key to find it.
//
//	| checksum: 4 bytes | the values of raw rows | a stack of bits |
//
// The stack (package bitstack) holds, from its top at the block's end:
//
//	the number of rows, and how many of them are brief
//	the keys of brief rows: gaps between sorted stems, then each one's further bits
//	the other rows' keys, in full
//	versions: the newest second, then each row's age in seconds and its count
//	each row's kind
//	the rows that package delta coded
//
// Each field of all rows is packed together, by package column.
//
// The checksum covers the decoded keys, versions and values. So it catches a
// wrong base or a prefix that named the wrong row as well as damage.
package coding

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

var (
	// ErrBase means that a base is missing or the decoded rows fail their
	// checksum. A new session finds that they are still lacked, and sends them without bases.
	ErrBase = errors.New("a block does not match the rows held")
	// ErrMalformed means that the bytes are not a block of the table.
	ErrMalformed = errors.New("malformed block")
)

// Change is a row to send, and what the receiver holds in its place.
type Change struct {
	row.Row
	// Base is the value that the receiver holds, or nil if there is none or it is unknown.
	Base []byte
	// Prefix is a number of leading bits in which the key differs from all
	// others of the table, or zero if that is unknown. It is used only with a Base.
	Prefix int
}

// brief reports whether the receiver can find the row from a prefix of its key.
func (c *Change) brief() bool { return c.Base != nil && c.Prefix > 0 }

// Bases is the receiver's copy of a table.
type Bases interface {
	// Base returns the only live row with a key from first to last, inclusive.
	Base(first, last row.Key) (row.Row, bool)
	// Prefetch says that Base is about to be called for ranges that begin at these keys.
	Prefetch(firsts []row.Key)
}

// MaxRows returns the most rows of t that a block may hold. It bounds a
// decoder's memory, as a row that has hardly changed takes only a few bits.
func MaxRows(t row.Table) int { return min(1<<positionBits, 16<<20/max(t.Width(), 1)) }

// The kinds of row, the most common first.
const (
	fromBase uint64 = iota
	fromZero
	raw
	unchanged
	deleted
)

const checksumBytes = 4

// checksum is a running hash of a table's rows.
type checksum uint64

func (c *checksum) add(r *row.Row) {
	var record [32]byte
	binary.LittleEndian.PutUint64(record[0:], uint64(*c))
	binary.LittleEndian.PutUint64(record[8:], uint64(r.Key))
	binary.LittleEndian.PutUint64(record[16:], uint64(r.Version))
	binary.LittleEndian.PutUint64(record[24:], xxh3.Hash(r.Value))
	*c = checksum(xxh3.Hash(record[:]))
}
