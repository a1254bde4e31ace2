package coding

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/column"
	"github.com/larkfeed/freshet/internal/feeding/coding/delta"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Encoder makes blocks. The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	// Compress asks for rows without a base to be coded too. That saves about
	// a sixth of an exact fp16 row and half of a rounded one. It takes several times as
	// long as copying, so it pays only where bytes are scarce.
	Compress bool
	// Recent is a version that the decoder will be given too, or zero. The nearer it is to the rows', the shorter the block.
	Recent row.Version

	checksum
	stack   bitstack.Writer
	deltas  delta.Encoder
	changes []*Change
	kinds   []uint64
	column  []uint64
}

// Append appends a block of the changes to dst, in an order of its own. The
// table must not be dense, the keys must be distinct and at most MaxRows, and
// every value and base must be nil or as wide as the table's rows.
func (e *Encoder) Append(dst []byte, t row.Table, unordered []Change) []byte {
	brief := e.arrange(unordered)
	changes := e.changes
	defer clear(changes)
	e.pushValues(t, changes)
	column.Push(&e.stack, e.kinds)
	e.pushVersions(changes)
	e.pushKeys(changes[:brief], changes[brief:])
	e.stack.PushNumber(uint64(len(changes) - brief))
	e.stack.PushNumber(uint64(brief))

	start := len(dst)
	e.checksum = checksum(t)
	dst = append(dst, make([]byte, checksumBytes)...)
	for i := range changes {
		e.checksum.add(&changes[i].Row)
		if e.kinds[i] == raw {
			dst = append(dst, changes[i].Value...)
		}
	}
	binary.LittleEndian.PutUint32(dst[start:], uint32(e.checksum))
	return e.stack.Finish(dst)
}

// pushValues settles each change's kind, and pushes those that are worth coding.
func (e *Encoder) pushValues(t row.Table, changes []*Change) {
	e.kinds = slices.Grow(e.kinds[:0], len(changes))[:len(changes)]
	for _, c := range changes {
		if c.Base != nil {
			prefetch.Bytes(c.Base)
			prefetch.Bytes(c.Value)
		}
	}
	e.deltas.Start(&e.stack, t)
	for i := len(changes) - 1; i >= 0; i-- {
		switch c := changes[i]; {
		case c.Deleted():
			e.kinds[i] = deleted
		case bytes.Equal(c.Base, c.Value):
			e.kinds[i] = unchanged
		case c.Base != nil && e.deltas.Push(c.Base, c.Value):
			e.kinds[i] = fromBase
		case e.Compress && e.deltas.Push(nil, c.Value):
			e.kinds[i] = fromZero
		default:
			e.kinds[i] = raw
		}
	}
	e.deltas.Finish()
}

func (e *Encoder) pushVersions(changes []*Change) {
	var newest uint64
	for i := range changes {
		newest = max(newest, uint64(changes[i].Version/row.PerSecond))
	}
	e.pushColumn(len(changes), func(i int) uint64 { return uint64(changes[i].Version % row.PerSecond) })
	e.pushColumn(len(changes), func(i int) uint64 { return newest - uint64(changes[i].Version/row.PerSecond) })
	e.stack.PushNumber(newest ^ uint64(e.Recent/row.PerSecond))
}

// pushColumn pushes field(0), field(1) and so on, calling it in that order.
func (e *Encoder) pushColumn(count int, field func(i int) uint64) {
	e.column = e.column[:0]
	for i := range count {
		e.column = append(e.column, field(i))
	}
	column.Push(&e.stack, e.column)
}
