package answer

import (
	"bytes"

	"github.com/larkfeed/freshet/internal/model/row"
)

// headsAtOnce is how many rows' heads are laid out and hashed together.
const headsAtOnce = 16

// AddCopies copies the values of rows that are not dense layers to the start of into, with zeros for those that were not found,
// and adds the rows to the checksum. It returns how many bytes it has filled.
//
// Hashing the copy in one piece is several times faster than hashing each row where it is stored. A bit could flip in the copy
// before that, so it is compared with the rows afterwards. Unless it is the same, the answer must not be served.
func (s *Sum) AddCopies(into []byte, tables []row.Table, rows []row.Row) (filled int, same bool) {
	filled = copyValues(into, tables, rows)
	s.addValues(into[:filled])
	same = holdsValues(into, tables, rows)
	var heads [headsAtOnce * headBytes]byte
	for first := 0; first < len(rows); first += headsAtOnce {
		count := min(headsAtOnce, len(rows)-first)
		same = s.addHeads(heads[:count*headBytes], tables[first:], rows[first:]) && same
	}
	return filled, same
}

func copyValues(into []byte, tables []row.Table, rows []row.Row) (filled int) {
	for i := range rows {
		place := into[filled:][:tables[i].Width()]
		if copy(place, rows[i].Value) == 0 {
			clear(place)
		}
		filled += len(place)
	}
	return filled
}

func holdsValues(values []byte, tables []row.Table, rows []row.Row) bool {
	for i := range rows {
		width := tables[i].Width()
		if place := values[:width]; !bytes.Equal(place, rows[i].Value) && (rows[i].Value != nil || bytes.Count(place, zeros[:1]) != width) {
			return false
		}
		values = values[width:]
	}
	return true
}

// addHeads adds the heads of as many rows as there is room for, and reports whether they are still those of the rows.
func (s *Sum) addHeads(room []byte, tables []row.Table, rows []row.Row) bool {
	for i := range len(room) / headBytes {
		r := &rows[i]
		putHead(room[i*headBytes:], tables[i].ID(r.Key), uint64(r.Version), r.Value != nil, len(r.Value))
	}
	_, _ = s.heads.Write(room) // a hash cannot fail
	for i := range len(room) / headBytes {
		r, head := &rows[i], room[i*headBytes:][:headBytes]
		if tables[i].Key(Word(head, 0)) != r.Key || Word(head, 1) != uint64(r.Version) || Word(head, 2) != sizeWord(r.Value != nil, len(r.Value)) {
			return false
		}
	}
	return true
}
