package coding

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/coding/planes"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// A block has a second form, for use inside a site, where bytes are cheap and many nodes decode the same block.
// The node that decodes a link's block makes it on the way. It has the same rows, in the same order, and needs the same bases.
//
//	| the link's block, or nothing | each row's planes, raw value or nothing | each row's head | trailer |
//
//	head:     | key: 8 | row.Sum: 8 | kind or planes: 1 | unit: 1 | version less the oldest: n |
//	trailer:  | the oldest version: 8 | rows: 4 | n: 1 | length without the link's block: 4 | its UpperSum: 4 | checksum: 8 | zero: 1 |
//
// A stack of bits never ends in a zero, so the last byte tells the forms apart. Relays keep both in their folders.
// Where a block has both, Decode reads only the local form.
//
// Each decoded row is held to its own sum, and the checksum covers the heads and the trailer. So a receiver
// can skip a row that it has no use for, even if it lacks the base. See journal/a-row-in-one-pass.md for what that costs.

const (
	headSum, headKind, headUnit, headVersion = 8, 16, 17, 18

	trailerRows, trailerVersionBytes, trailerLength, trailerUpperSum, trailerChecksum, trailerBytes = 8, 12, 13, 17, 21, 30
)

// A head's kind is a number of planes, or one of these.
const (
	localUnchanged = 0
	localRaw       = planes.Most + 1
	localDeleted   = planes.Most + 2
)

// mostLocalBytes bounds the local form of so many rows. A block that would be longer keeps the link's code.
//
// It allows 104 bytes for a row of 256. A relay that sends 960,000 such rows a second to 19 hosts then stays under 16 Gbit/s.
func mostLocalBytes(t row.Table, rows int) int { return rows * (t.Width()*3/8 + 8) }

// Forms returns the parts of a block that are in the link's code and in the local form. Each is a block by itself, or is empty.
func Forms(block []byte) (link, local []byte) {
	if len(block) < trailerBytes || block[len(block)-1] != 0 {
		return block, nil
	}
	length := uint64(binary.LittleEndian.Uint32(block[len(block)-trailerBytes+trailerLength:]))
	split := len(block) - int(min(length, uint64(len(block))))
	return block[:split:split], block[split:]
}

// localWriter makes the local form of the block that is being decoded.
type localWriter struct {
	coder planes.Coder
	// room is the most bytes that the block may take, or zero if it is not to be made.
	room  int
	block []byte
	// forms has each row's kind in the place of its planes.
	forms []planes.Form
	// The rows' versions lie from oldest to newest.
	oldest, newest row.Version
	// heads is where those begin in the block.
	heads int
}

// begin starts on a link's block of so many bytes and rows, unless its local form would hardly be within the bound.
func (w *localWriter) begin(t row.Table, linkBytes, rows int) {
	if room := mostLocalBytes(t, rows); planes.Codes(t) && linkBytes < room {
		w.room, w.block, w.forms = room, w.block[:0], w.forms[:0]
		w.oldest, w.newest = math.MaxUint64, 0
	}
}

// addValue takes the next row's value, of a kind of the link's code.
func (w *localWriter) addValue(t row.Table, kind uint64, version row.Version, base, value []byte) {
	if w.room == 0 {
		return
	}
	var form planes.Form
	var coded bool
	if kind == fromBase {
		w.block, form, coded = w.coder.Append(w.block, t, base, value)
	}
	switch {
	case coded:
	case kind == unchanged:
		form.Planes = localUnchanged
	case kind == deleted:
		form.Planes = localDeleted
	default:
		w.block, form.Planes = append(w.block, value...), localRaw
	}
	w.forms, w.heads = append(w.forms, form), len(w.block)
	w.oldest, w.newest = min(w.oldest, version), max(w.newest, version)
	if len(w.block) > w.room {
		w.room = 0
	}
}

func (w *localWriter) versionBytes() int { return (bits.Len64(uint64(w.newest-w.oldest)) + 7) / 8 }

// addHead takes the i'th row, once all values have been added.
func (w *localWriter) addHead(t row.Table, i int, key row.Key, version row.Version, valueHash uint64) {
	if w.room == 0 {
		return
	}
	block := binary.LittleEndian.AppendUint64(w.block, uint64(key))
	block = binary.LittleEndian.AppendUint64(block, uint64(row.SumOf(t, key, valueHash).At(version)))
	block = append(block, w.forms[i].Planes, w.forms[i].Unit)
	w.block = binary.LittleEndian.AppendUint64(block, uint64(version-w.oldest))[:len(block)+w.versionBytes()]
}

// finish adds the trailer.
func (w *localWriter) finish(t row.Table, rows []row.Row, upperSum uint32) {
	if w.room == 0 {
		return
	}
	block := binary.LittleEndian.AppendUint64(w.block, uint64(w.oldest))
	block = binary.LittleEndian.AppendUint32(block, uint32(len(w.forms)))
	block = append(block, byte(w.versionBytes()))
	block = binary.LittleEndian.AppendUint32(block, uint32(len(block)-trailerLength+trailerBytes))
	block = binary.LittleEndian.AppendUint32(block, upperSum)
	w.block = append(binary.LittleEndian.AppendUint64(block, xxh3.Hash(block[w.heads:])), 0)
	if len(w.block) > w.room || !names(w.block, t, rows) {
		w.room = 0
	}
}

// names reports whether a block has the keys and versions of some rows. A bit of one
// that flipped before the checksum was made could have a receiver skip a row that it needs.
func names(block []byte, t row.Table, rows []row.Row) bool {
	b, ok := cutLocal(block, t)
	if !ok || b.rows != len(rows) {
		return false
	}
	for i := range rows {
		if key, version := b.name(b.head(i)); key != rows[i].Key || version != rows[i].Version {
			return false
		}
	}
	return true
}

// LocalForm returns that of the last block, which must have passed with MakeLocal set. It is valid until the next Decode.
// It is nil if the block had that form already, or should keep to the link's code.
func (d *Decoder) LocalForm() []byte {
	if d.local.room == 0 {
		return nil
	}
	return d.local.block
}

// Receiver is the Bases of a block in the local form.
type Receiver interface {
	Bases
	// Values sets each of values to that of the same key, or to nil if there is none.
	Values(values [][]byte, keys []row.Key)
	// Ignores reports whether the receiver has no use for a row. If such a row cannot be decoded, it comes out as a tombstone of version zero.
	Ignores(key row.Key, version row.Version) bool
}

// localBlock is a block in the local form, cut into its parts.
type localBlock struct {
	values []byte
	// heads runs on into the trailer, so that the last version too can be read as 8 bytes.
	heads           []byte
	rows, headBytes int
	oldest          row.Version
	versionMask     uint64
}

func cutLocal(block []byte, t row.Table) (_ localBlock, ok bool) {
	if len(block) < trailerBytes || !planes.Codes(t) {
		return localBlock{}, false
	}
	trailer := block[len(block)-trailerBytes:]
	rows, versionBytes := uint64(binary.LittleEndian.Uint32(trailer[trailerRows:])), int(trailer[trailerVersionBytes])
	split := len(block) - trailerBytes - int(rows)*(headVersion+versionBytes)
	if rows > uint64(MaxRows(t)) || versionBytes > 8 || split < 0 {
		return localBlock{}, false
	}
	return localBlock{
		values: block[:split], heads: block[split:], rows: int(rows), headBytes: headVersion + versionBytes,
		oldest: row.Version(binary.LittleEndian.Uint64(trailer)), versionMask: 1<<(8*versionBytes) - 1,
	}, true
}

func (b *localBlock) head(i int) []byte { return b.heads[i*b.headBytes:][:headVersion+8] }

func (b *localBlock) name(head []byte) (row.Key, row.Version) {
	return row.Key(binary.LittleEndian.Uint64(head)), b.oldest + row.Version(binary.LittleEndian.Uint64(head[headVersion:])&b.versionMask)
}

// decodeLocal is Decode for a block in the local form.
func (d *Decoder) decodeLocal(block []byte, t row.Table, receiver Receiver) ([]row.Row, error) {
	b, ok := cutLocal(block, t)
	if !ok {
		return nil, ErrMalformed
	}
	// A row that needs no base has its old value fetched too, since storing it will need that.
	d.firstKeys = d.firstKeys[:0]
	for i := range b.rows {
		d.firstKeys = append(d.firstKeys, row.Key(binary.LittleEndian.Uint64(b.head(i))))
	}
	d.bases = slices.Grow(d.bases[:0], b.rows)[:b.rows]
	receiver.Values(d.bases, d.firstKeys)
	for _, base := range d.bases[:min(basesAhead, b.rows)] {
		prefetch.Bytes(base)
	}
	d.rows = slices.Grow(d.rows[:0], b.rows)[:b.rows]
	d.staged.Reset(t, b.rows)
	// Each row is checked only after the next has been decoded. Its bytes have reached the cache by then, and reading them does not stall.
	for i := range b.rows {
		if i+basesAhead < b.rows {
			prefetch.Bytes(d.bases[i+basesAhead])
		}
		head := b.head(i)
		form := planes.Form{Planes: head[headKind], Unit: head[headUnit]}
		key, version := b.name(head)
		d.staged.Name(i, key, version, form.Planes != localDeleted, &d.rows[i])
		if b.values, ok = d.takeLocalValue(d.staged.Value(i), t, d.bases[i], form, b.values); !ok {
			return nil, ErrMalformed
		}
		if i > 0 && !d.sealLocalRow(i-1, t, &b, receiver) {
			return nil, ErrBase
		}
	}
	if b.rows > 0 && !d.sealLocalRow(b.rows-1, t, &b, receiver) {
		return nil, ErrBase
	}
	// This comes last, so that it covers the heads as they were read.
	trailer := b.heads[len(b.heads)-trailerBytes:]
	d.checksum = checksum(binary.LittleEndian.Uint32(trailer[trailerUpperSum:])) << 32
	checked := b.heads[:len(b.heads)-trailerBytes+trailerChecksum]
	if xxh3.Hash(checked) != binary.LittleEndian.Uint64(trailer[trailerChecksum:]) || len(b.values) > 0 {
		return nil, ErrMalformed
	}
	return d.rows, nil
}

// sealLocalRow seals a decoded row, and then holds it to its sum. It reports false if that fails, and the receiver needs the row.
func (d *Decoder) sealLocalRow(i int, t row.Table, b *localBlock, receiver Receiver) bool {
	r, head := &d.rows[i], b.head(i)
	d.staged.Seal(i)
	if uint64(row.SumOf(t, r.Key, xxh3.Hash(r.Value)).At(r.Version)) == binary.LittleEndian.Uint64(head[headSum:]) {
		return true
	}
	key, version := b.name(head)
	d.staged.Name(i, key, 0, false, r)
	d.staged.Seal(i)
	return receiver.Ignores(key, version)
}

// takeLocalValue fills value from the start of coded, and returns the rest. Without the base that it needs, it leaves value as it was.
func (d *Decoder) takeLocalValue(value []byte, t row.Table, base []byte, form planes.Form, coded []byte) (rest []byte, ok bool) {
	switch {
	case form.Valid() && form.Bytes(t) <= len(coded):
		if len(base) == len(value) {
			d.local.coder.Decode(value, t, base, form, coded)
		}
		return coded[form.Bytes(t):], true
	case form.Planes == localUnchanged:
		copy(value, base)
		return coded, true
	case form.Planes == localRaw && len(value) <= len(coded):
		return coded[copy(value, coded):], true
	}
	return coded, form.Planes == localDeleted
}
