// Package tally counts lookups, so that a feed can favour the rows that its
// region reads. Hosts sample, relays add up, and each hop thins the counts to
// what it can afford to send. Every step keeps a row's expected count.
package tally

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// MaxReport is the most rows in one message. A peer that sends more is hung up on.
const MaxReport = 8192

// Tally is one partition's counts since the last report.
type Tally struct {
	counts map[name]float32
	random *rand.Rand
	// limit bounds len(counts). Past it, counts below floor are gambled: most
	// are dropped, and the rest raised to floor.
	limit int
	floor float32
}

type name struct {
	table row.Table
	key   row.Key
}

func (n name) compare(other name) int {
	if n.table != other.table {
		return cmp.Compare(n.table, other.table)
	}
	return cmp.Compare(n.key, other.key)
}

// New returns an empty tally.
func New(seed uint64) *Tally {
	return &Tally{counts: map[name]float32{}, random: rand.New(rand.NewPCG(seed, 0)), limit: MaxReport, floor: 1}
}

// SetLimit says how many rows the tally may hold.
func (t *Tally) SetLimit(rows int) { t.limit = max(rows, 16) }

// Add counts lookups of a row.
func (t *Tally) Add(table row.Table, key row.Key, count float32) {
	row := name{table, key}
	if held, present := t.counts[row]; present {
		t.counts[row] = held + count
	} else if kept := t.gamble(count); kept > 0 {
		t.counts[row] = kept
	}
	if len(t.counts) > 2*t.limit {
		t.thin()
	}
}

func (t *Tally) gamble(count float32) float32 {
	if count < t.floor && t.random.Float32()*t.floor >= count {
		return 0
	}
	return max(count, t.floor)
}

// thin raises the floor until the tally is within its limit, and returns the rows left, in order.
func (t *Tally) thin() []name {
	rows := slices.SortedFunc(maps.Keys(t.counts), name.compare)
	for len(rows) > t.limit {
		t.floor = float32(math.Ceil(float64(t.floor) * 1.25))
		rows = slices.DeleteFunc(rows, func(row name) bool {
			t.counts[row] = t.gamble(t.counts[row])
			if t.counts[row] > 0 {
				return false
			}
			delete(t.counts, row)
			return true
		})
	}
	return rows
}

// Report empties the tally into messages, which name each row by as many
// leading bits of its key as prefixBits gives for its table.
func (t *Tally) Report(prefixBits func(row.Table) int) []*wire.Reads {
	packed := packer{prefixBits: prefixBits}
	for _, r := range t.thin() {
		packed.add(r, t.counts[r])
	}
	clear(t.counts)
	t.floor = 1
	return packed.reports
}

// Pack makes messages of one table's counts, which come in order of key.
func Pack(table row.Table, prefixBits func(row.Table) int, counts iter.Seq2[row.Key, float32]) []*wire.Reads {
	packed := packer{prefixBits: prefixBits}
	for key, count := range counts {
		packed.add(name{table, key}, count)
	}
	return packed.reports
}

// packer makes messages of rows that come in order.
type packer struct {
	prefixBits func(row.Table) int
	reports    []*wire.Reads
	last       *wire.Reads
	previous   uint64
}

func (p *packer) add(r name, count float32) {
	if p.last == nil || p.last.Table != uint64(r.table) || len(p.last.Counts) == MaxReport {
		p.last, p.previous = &wire.Reads{Table: uint64(r.table), Bits: uint32(p.prefixBits(r.table))}, 0
		p.reports = append(p.reports, p.last)
	}
	prefix := r.key.Range(int(p.last.Bits)).Prefix
	p.last.PrefixGaps = append(p.last.PrefixGaps, prefix-p.previous)
	p.last.Counts = append(p.last.Counts, uint32(min(count, math.MaxInt32)))
	p.previous = prefix
}

// Counts lists the entries of a report. It stops at a malformed one.
func Counts(report *wire.Reads) iter.Seq2[row.Range, float32] {
	return func(yield func(row.Range, float32) bool) {
		keys := row.Range{Bits: int(report.Bits)}
		for i := range min(len(report.PrefixGaps), len(report.Counts)) {
			keys.Prefix += report.PrefixGaps[i]
			if !keys.Valid() || !yield(keys, float32(report.Counts[i])) {
				return
			}
		}
	}
}
