package coding

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/column"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A brief row is named by a prefix of its key. All prefixes in a block are
// padded to a common length, the stem, so that they can be sorted and sent as
// gaps. A prefix that is longer than the stem adds its further bits.

const (
	keyBits = 64
	// To be sorted fast, a change is one integer: its longest stem, then its position.
	positionBits = 16
	maxStemBits  = keyBits - positionBits
)

// arrange lists the changes in the order of the block: the brief ones by
// key, then the rest. It returns how many are brief.
func (e *Encoder) arrange(changes []Change) (brief int) {
	order := e.column[:0]
	for i := range changes {
		if changes[i].brief() {
			order = append(order, uint64(changes[i].Key)>>positionBits<<positionBits|uint64(i))
		}
	}
	slices.Sort(order)
	e.column, e.changes = order, e.changes[:0]
	for _, entry := range order {
		e.changes = append(e.changes, &changes[entry%(1<<positionBits)])
	}
	for i := range changes {
		if !changes[i].brief() {
			e.changes = append(e.changes, &changes[i])
		}
	}
	return len(order)
}

// stemBits returns the median prefix. A bit of stem costs every row one bit,
// and saves each longer row two: the bit itself, and one to announce it.
func stemBits(brief []*Change) int {
	var counts [maxStemBits + 1]int
	for i := range brief {
		counts[min(brief[i].Prefix, maxStemBits)]++
	}
	stem := maxStemBits
	for longer := counts[stem]; 2*longer < len(brief); longer += counts[stem] {
		stem--
	}
	return stem
}

func (e *Encoder) pushKeys(brief, full []*Change) {
	for i := len(full) - 1; i >= 0; i-- {
		e.stack.Push(uint64(full[i].Key), keyBits)
	}
	if len(brief) == 0 {
		return
	}
	stem := stemBits(brief)
	for i := len(brief) - 1; i >= 0; i-- {
		if prefix := brief[i].Prefix; prefix > stem {
			e.stack.Push(uint64(brief[i].Key)>>(keyBits-prefix), uint(prefix-stem))
		}
	}
	e.pushColumn(len(brief), func(i int) uint64 { return uint64(max(brief[i].Prefix-stem, 0)) })
	var previous uint64
	e.pushColumn(len(brief), func(i int) uint64 {
		gap := uint64(brief[i].Key)>>(keyBits-stem) - previous
		previous += gap
		return gap
	})
	e.stack.PushUniform(uint64(stem), maxStemBits)
}

// popKeys sets each row's key, and for a brief row its base as its value.
func (d *Decoder) popKeys(brief, full []row.Row, bases Bases) error {
	if err := d.popRanges(len(brief)); err != nil {
		return err
	}
	if !bases.Find(brief, d.firstKeys, d.lastKeys) {
		return ErrBase
	}
	for i := range full {
		full[i] = row.Row{Key: row.Key(d.stack.Pop(keyBits))}
	}
	return nil
}

// popRanges finds the range of keys that each brief row's prefix stands for.
func (d *Decoder) popRanges(count int) error {
	d.firstKeys, d.lastKeys = d.firstKeys[:0], d.lastKeys[:0]
	if count == 0 {
		return nil
	}
	stem := d.stack.PopUniform(maxStemBits)
	d.first = column.Pop(&d.stack, d.first, count)
	d.second = column.Pop(&d.stack, d.second, count)
	var leading uint64
	for i, further := range d.second {
		leading += d.first[i]
		if further > keyBits-stem {
			return ErrMalformed
		}
		rest := keyBits - stem - further
		first := row.Key(leading<<further|d.stack.Pop(uint(further))) << rest
		d.firstKeys, d.lastKeys = append(d.firstKeys, first), append(d.lastKeys, first|(1<<rest-1))
	}
	return nil
}
