// Package coding packs rows of one table into a block that decodes by itself
// and checks itself.
//
//	| checksum: 4 bytes | row | row | ...
//	row: | key: 8 bytes | version: 8 bytes | live: 1 byte | value, if live |
package coding

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/row"
	"github.com/larkfeed/freshet/internal/weight"
)

const (
	checksumBytes = 4
	headBytes     = 17
)

var (
	// ErrBase means that a base is missing or the decoded rows fail their
	// checksum. The sender should send the rows again without bases.
	ErrBase = errors.New("block does not match the rows held: send it again without bases")
	// ErrMalformed means that the bytes are not a block of the table.
	ErrMalformed = errors.New("malformed block")
)

// Change is a row to send, and what the receiver holds in its place.
type Change struct {
	row.Row
	// Base is the value that the receiver holds, or nil if there is none or it is unknown.
	Base []byte
	// Brief says that no other key of the table shares the key's first prefix bits.
	Brief bool
}

// Bases is the receiver's copy of a table.
type Bases interface {
	// Base returns the only live row with a key from first to last, inclusive.
	Base(first, last row.Key) (row.Row, bool)
}

// PrefixBits returns how many leading bits of a key name a row in a table of that size.
func PrefixBits(rowsInTable int) int { return bits.Len(uint(rowsInTable)) + 5 }

// Encoder makes blocks. The zero value is ready. It is not safe for concurrent use.
type Encoder struct{}

// Append appends a block of the changes to dst. Their keys must be distinct,
// and t must not be dense. It may reorder changes.
func (e *Encoder) Append(dst []byte, t row.Table, prefixBits int, changes []Change) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, checksumBytes)...)
	for _, change := range changes {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(change.Key))
		dst = binary.LittleEndian.AppendUint64(dst, uint64(change.Version))
		if change.Deleted() {
			dst = append(dst, 0)
		} else {
			dst = append(append(dst, 1), change.Value...)
		}
	}
	binary.LittleEndian.PutUint32(dst[start:], checksum(t, dst[start+checksumBytes:]))
	return dst
}

// Decoder reads blocks. The zero value is ready. It is not safe for concurrent use.
type Decoder struct{ rows []row.Row }

// Decode returns all of a block's rows or none. They may alias the block, and
// are valid until the next call.
func (d *Decoder) Decode(block []byte, t row.Table, bases Bases) ([]row.Row, error) {
	if len(block) < checksumBytes || !t.Valid() || t.Dense() {
		return nil, ErrMalformed
	}
	rest := block[checksumBytes:]
	if binary.LittleEndian.Uint32(block) != checksum(t, rest) {
		return nil, ErrBase
	}
	d.rows = d.rows[:0]
	for width := t.Width(); len(rest) > 0; {
		if len(rest) < headBytes {
			return nil, ErrMalformed
		}
		r := row.Row{Key: row.Key(binary.LittleEndian.Uint64(rest)), Version: row.Version(binary.LittleEndian.Uint64(rest[8:]))}
		live := rest[headBytes-1] != 0
		rest = rest[headBytes:]
		if live {
			if len(rest) < width {
				return nil, ErrMalformed
			}
			r.Value, rest = rest[:width:width], rest[width:]
		}
		d.rows = append(d.rows, r)
	}
	return d.rows, nil
}

func checksum(t row.Table, rows []byte) uint32 { return uint32(xxh3.Hash(rows) ^ uint64(t)>>20) }

// Measure returns the squared distance from base to value, and about how many
// bytes the change takes in a block. A nil base or value counts as zeros.
func Measure(t row.Table, base, value []byte) (distance float32, bytes int) {
	return weight.Distance(t.Format(), base, value), headBytes + len(value)
}
