package entry

import (
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/packing"
)

// Most of what an entry costs its members goes by its length: TLS, sockets, checksums and the log. Rounded weights need about two
// thirds of their bits, or fewer. So a publish may have its values packed. Its fingerprint is still that of the values themselves.
//
// A leader proposes such a publish only after Publishes has found it whole under its checksum, fingerprint included.
// So a member that finds otherwise is itself at fault.

const (
	leastPackedBytes = 512
	// mostPackedBytes bounds the memory in which each member expands a publish.
	mostPackedBytes = 8 << 20
)

func mayPack(table row.Table, writes int) bool {
	size := writes * table.Width()
	return !table.Dense() && packing.Packs(table.Format()) && size >= leastPackedBytes && size <= mostPackedBytes
}

// WithPackedValues is WithFlags for the entry that EncodePublish made of a batch. It also packs the values in place, if that saves an eighth of them.
func WithPackedValues(entry []byte, b batch.Batch, flags Flags) []byte {
	if !mayPack(b.Table, len(b.IDs)) {
		return WithFlags(entry, flags)
	}
	start := len(entry) - len(b.Values)
	if length, fits := packing.Pack(entry[start:len(entry)-len(b.Values)/8], b.Table.Format(), b.Values); fits {
		return WithFlags(entry[:start+length], flags|packed)
	}
	copy(entry[start:], b.Values)
	return WithFlags(entry, flags)
}

// IsPacked reports whether the publish has its values packed in its entry.
func (p Publish) IsPacked() bool { return p.Has(packed) }

// Expansion is the memory in which a publish's rows have been expanded. A nil one is none.
type Expansion struct{ rows []byte }

var expansions = sync.Pool{New: func() any { return new(Expansion) }}

// Free must be called at most once. The publish's rows may not be used afterwards.
func (e *Expansion) Free() {
	if e != nil {
		expansions.Put(e)
	}
}

// Expand gives a publish that has just been parsed its rows as they were published. If it is packed, they then lie in memory, even after an error.
func (p *Publish) Expand() (memory *Expansion, err error) {
	if !p.IsPacked() {
		return nil, nil
	}
	memory = expansions.Get().(*Expansion)
	valuesAt := len(p.Rows) - len(p.Values)
	size := valuesAt + int(p.Writes)*p.Table.Width()
	rows := slices.Grow(memory.rows[:0], size)[:size]
	memory.rows = rows
	copy(rows, p.Rows[:valuesAt])
	if !packing.Expand(rows[valuesAt:], p.Table.Format(), p.Values) {
		return memory, ErrMalformed
	}
	p.Rows, p.Keys, p.Importance, p.Values = rows, rows[:len(p.Keys)], rows[len(p.Keys):valuesAt], rows[valuesAt:]
	return memory, nil
}
