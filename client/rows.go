package client

import (
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Rows is the answer to a lookup, or a page of a scan. Its slices have an
// entry for each id. Each row is whole and was published, but two rows may
// come from different moments.
type Rows struct {
	Table Table
	IDs   []uint64
	// Values holds the rows end to end, with zeros for a row that was not
	// found. It is nil for dense layers: use Value.
	Values []byte
	// Versions never go backward on one host. For a row that was not found,
	// this is a version at which it did not exist.
	Versions []uint64
	Found    []bool
	// Hosts names the host that answered for each row, and is empty for a row
	// that none did.
	Hosts []string

	layers [][]byte
	// meansBase says that the table is of the release base, and that the caller has chosen that one.
	meansBase bool
	// knownVersion is the one up to which the caller wants no layer's value.
	knownVersion uint64
	// layerValidity is that of the last answer that gave a dense layer. Towers keeps one from request to request.
	layerValidity Validity
	// isLent says that the columns are the caller's, and that there is none of Hosts; see Buffers.
	isLent bool
}

// allocate makes the columns, with no row answered.
func (r *Rows) allocate() {
	if r.isLent {
		return
	}
	r.Versions = make([]uint64, len(r.IDs))
	r.Found = make([]bool, len(r.IDs))
	r.Hosts = make([]string, len(r.IDs))
	if r.Table.Dimension == 0 {
		r.layers = make([][]byte, len(r.IDs))
	} else {
		r.Values = zeroedValues(len(r.IDs) * r.Table.Width())
	}
}

// Value returns the bytes of the i-th row, or nil if it was not found.
func (r *Rows) Value(i int) []byte {
	switch width := r.Table.Width(); {
	case !r.Found[i]:
		return nil
	case width == 0:
		return r.layers[i]
	default:
		return r.Values[i*width : (i+1)*width : (i+1)*width]
	}
}

// forget makes the i-th row one that no host answered for.
func (r *Rows) forget(i int) {
	r.Versions[i], r.Found[i] = 0, false
	if !r.isLent {
		r.Hosts[i] = ""
	}
	if width := r.Table.Width(); width == 0 {
		r.layers[i] = nil
	} else {
		clear(r.Values[i*width:][:width])
	}
}

// parsePage checks that the columns of a page of a scan fit each other, and wraps it.
func parsePage(table Table, host string, page *freshetv1.ScanResponse) (*Rows, error) {
	count := len(page.Ids)
	size, lengths := uint64(count*table.Width()), 0
	if table.Dimension == 0 {
		lengths = count
		for _, length := range page.Lengths {
			size += uint64(length)
		}
	}
	if len(page.Versions) != count || len(page.Lengths) != lengths || uint64(len(page.Values)) != size {
		return nil, fmt.Errorf("its answer does not fit %d rows of table %q", count, table.Name)
	}
	rows := &Rows{
		Table: table, IDs: page.Ids, Versions: page.Versions,
		Found: slices.Repeat([]bool{true}, count), Hosts: slices.Repeat([]string{host}, count),
	}
	if table.Dimension != 0 {
		rows.Values = page.Values
		return rows, nil
	}
	rest := page.Values
	for _, length := range page.Lengths {
		rows.layers, rest = append(rows.layers, rest[:length:length]), rest[length:]
	}
	return rows, nil
}
