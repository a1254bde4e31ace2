package precision

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

// deleteBytes is about what a delete costs.
const deleteBytes = 8

// demand is one table's traffic over the window.
type demand struct {
	// The sums of the stretches' fields.
	rewrites, creations, deletes, bytes float64
	coded                               codedBytes
	rewritten, created                  []weighted
}

// weighted is a sample, and how many writes it stands for.
type weighted struct {
	write
	count float64
}

func sumUp(recent []stretch, table row.Table, creationLimit float64) demand {
	var d demand
	for _, s := range recent {
		t := s.tables[table]
		creations := min(t.creations, creationLimit)
		d.rewrites += t.rewrites
		d.creations += creations
		d.deletes += t.deletes
		d.bytes += t.bytes
		d.coded.add(t.coded)
		d.rewritten = appendWeighted(d.rewritten, t.rewritten, t.rewrites)
		d.created = appendWeighted(d.created, t.created, creations)
	}
	// Some stretches may have had writes and no samples.
	scaleTo(d.rewritten, d.rewrites)
	scaleTo(d.created, d.creations)
	return d
}

func appendWeighted(all []weighted, samples []write, count float64) []weighted {
	if count == 0 {
		return all
	}
	for _, sample := range samples {
		all = append(all, weighted{sample, count / float64(len(samples))})
	}
	return all
}

func scaleTo(samples []weighted, count float64) {
	var sum float64
	for _, sample := range samples {
		sum += sample.count
	}
	for i := range samples {
		samples[i].count *= count / sum
	}
}

func (d *demand) sampled() bool { return len(d.rewritten)+len(d.created) > 0 }

// fillInReads gives every sample a read rate, and returns the table's share of all lookups.
// allWrites is the writes a second of all tables.
func (d *demand) fillInReads(seconds, allWrites float64) (tableReads float64) {
	var heard float64
	var rates []float64
	for _, sample := range slices.Concat(d.rewritten, d.created) {
		if sample.ReadsKnown {
			heard++
			tableReads += sample.TableReads
		}
	}
	if heard == 0 {
		// Until some region reports its lookups, rows are taken to be read as they are written.
		for i := range d.rewritten {
			d.rewritten[i].RowReads = max(d.rewritten[i].WritesPerSecond, 1/seconds) / allWrites
		}
		return (d.rewrites + d.creations) / seconds / allWrites
	}
	d.rewritten = slices.DeleteFunc(d.rewritten, func(sample weighted) bool { return !sample.ReadsKnown })
	scaleTo(d.rewritten, d.rewrites)
	for _, sample := range d.rewritten {
		if sample.RowReads > 0 {
			rates = append(rates, sample.RowReads)
		}
	}
	// A row that has not been read yet will be. As in the Good-Turing estimate,
	// it is the likelier the more of the other rows have been read just about once.
	if len(rates) > 0 {
		slices.Sort(rates)
		unread := rates[len(rates)/10] * float64(len(rates)) / float64(len(d.rewritten)) / 2
		for i := range d.rewritten {
			d.rewritten[i].RowReads = cmp.Or(d.rewritten[i].RowReads, unread)
		}
	}
	return tableReads / heard
}

// table describes the demand to the model. weight multiplies the reads.
func (d *demand) table(id row.Table, seconds, weight float64) tradeoff.Table {
	table := tradeoff.Table{ID: id, OtherBytesPerSecond: d.deletes * deleteBytes / seconds}
	if !d.sampled() {
		// These are dense layers, or a few rows that all lie in groups that other nodes lead.
		table.OtherBytesPerSecond += d.bytes / seconds
		return table
	}
	table.Writes = append(classify(d.rewritten, false, seconds, weight), classify(d.created, true, seconds, weight)...)
	table.KeyBytes = deleteBytes / 2
	if d.coded.rows > 0 && d.coded.idealValues > 0 {
		table.KeyBytes = d.coded.keys / d.coded.rows
		table.CoderFactor = d.coded.values / d.coded.idealValues
	}
	return table
}

// classify puts samples together that differ by less than a small factor in every way, which keeps the model quick.
func classify(samples []weighted, areNew bool, seconds, weight float64) []tradeoff.Class {
	bucket := func(x, doublings float64) int { return int(math.Floor(math.Log2(max(x, 1e-100)) / doublings)) }
	sums := map[[4]int]*tradeoff.Class{}
	for _, s := range samples {
		name := [4]int{bucket(s.WritesPerSecond, 2), bucket(s.RowReads, 2), bucket(s.change, 1), bucket(s.rms, 1)}
		if sums[name] == nil {
			sums[name] = &tradeoff.Class{}
		}
		sum := sums[name]
		sum.PerSecond += s.count
		sum.RowWrites += s.count * s.WritesPerSecond
		sum.RowReads += s.count * s.RowReads
		sum.Change += s.count * s.change
		sum.RowRMS += s.count * s.rms
	}
	var classes []tradeoff.Class
	for _, name := range slices.SortedFunc(maps.Keys(sums), func(a, b [4]int) int { return slices.Compare(a[:], b[:]) }) {
		sum := sums[name]
		count := sum.PerSecond
		classes = append(classes, tradeoff.Class{
			PerSecond: count / seconds, New: areNew,
			RowWrites: sum.RowWrites / count, RowReads: weight * sum.RowReads / count, Change: sum.Change / count, RowRMS: sum.RowRMS / count,
		})
	}
	return classes
}
