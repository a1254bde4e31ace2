package coding

import (
	"encoding/binary"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/feeding/coding/column"
	"github.com/larkfeed/freshet/internal/feeding/coding/delta"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// Decoder reads blocks. The zero value is ready. It is not safe for concurrent use.
type Decoder struct {
	// Recent must be the encoder's.
	Recent row.Version

	checksum
	stack         bitstack.Reader
	deltas        delta.Decoder
	kinds         []uint64
	first, second []uint64 // other columns
	// The range of keys in which each brief row lies.
	firstKeys, lastKeys []row.Key
	rows                []row.Row
	values              []byte
}

// Decode returns all of a block's rows or none. They may alias the block but
// never a base, and are valid until the next call.
func (d *Decoder) Decode(block []byte, t row.Table, bases Bases) ([]row.Row, error) {
	if len(block) <= checksumBytes || !t.Valid() || t.Dense() {
		return nil, ErrMalformed
	}
	body := block[checksumBytes:]
	d.stack = bitstack.NewReader(body)
	brief, full := d.stack.PopNumber(), d.stack.PopNumber()
	if most := uint64(MaxRows(t)); brief > most || full > min(most-brief, uint64(len(body)/8)) {
		return nil, ErrMalformed
	}
	d.rows = slices.Grow(d.rows[:0], int(brief+full))[:brief+full]
	if err := d.popKeys(d.rows[:brief], d.rows[brief:], bases); err != nil {
		return nil, err
	}
	d.popVersions()
	if err := d.popKinds(t, bases); err != nil {
		return nil, err
	}
	rawBytes, err := d.popValues(t, body)
	if err != nil {
		return nil, err
	}
	d.checksum = checksum(t)
	for i := range d.rows {
		d.checksum.add(&d.rows[i])
	}
	// A wrong base also throws out the number of bits that are popped.
	if uint32(d.checksum) != binary.LittleEndian.Uint32(block) || d.stack.Height != 8*rawBytes {
		return nil, ErrBase
	}
	return d.rows, nil
}

func (d *Decoder) popVersions() {
	newest := d.stack.PopNumber() ^ uint64(d.Recent/row.PerSecond)
	d.first = column.Pop(&d.stack, d.first, len(d.rows))
	d.second = column.Pop(&d.stack, d.second, len(d.rows))
	for i := range d.rows {
		d.rows[i].Version = row.Version((newest-d.first[i])*row.PerSecond + d.second[i])
	}
}

// popKinds leaves each row that needs a base with that as its value, and
// makes ready to decode them.
func (d *Decoder) popKinds(t row.Table, bases Bases) error {
	d.kinds = column.Pop(&d.stack, d.kinds, len(d.rows))
	var counts [deleted + 1]int
	for i, kind := range d.kinds {
		if kind > deleted {
			return ErrMalformed
		}
		counts[kind]++
		r := &d.rows[i]
		if kind != fromBase && kind != unchanged {
			r.Value = nil
			continue
		}
		if r.Value == nil {
			if base, found := bases.Base(r.Key, r.Key); found {
				r.Value = base.Value
			}
		}
		if len(r.Value) != t.Width() {
			return ErrBase
		}
		prefetch.Bytes(r.Value)
	}
	coded := counts[fromBase] + counts[fromZero]
	size := (coded + counts[unchanged]) * t.Width()
	d.values = slices.Grow(d.values[:0], size)[:size]
	d.deltas.Start(&d.stack, t, coded, counts[fromBase])
	return nil
}

// popValues sets each row's value, and returns how much of the body was raw values.
func (d *Decoder) popValues(t row.Table, body []byte) (rawBytes int, err error) {
	width, free := t.Width(), d.values
	for i, kind := range d.kinds {
		r := &d.rows[i]
		switch kind {
		case deleted:
		case raw:
			if rawBytes += width; rawBytes > len(body) {
				return 0, ErrMalformed
			}
			r.Value = body[rawBytes-width : rawBytes : rawBytes]
		case unchanged:
			copy(free, r.Value)
			r.Value, free = free[:width:width], free[width:]
		default:
			d.deltas.Pop(free[:width], r.Value)
			r.Value, free = free[:width:width], free[width:]
		}
	}
	return rawBytes, nil
}
