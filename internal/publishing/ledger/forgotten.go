package ledger

// A copy that has dropped a tombstone knows of the delete only by lacking the row. If the group never had that row either, a
// rescue leaves no trace of it, and an older copy of the same history would bring it back. So once a copy's rows have all been
// offered, the group remembers up to which version that copy had every change, and no tombstones to show for its deletes.

import (
	"encoding/json"
	"math"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// kindForgotten is followed by a Forgotten, as JSON. It takes no version, so a member of an earlier release can skip it.
const kindForgotten = 43

// maxForgotten is how many are kept of one table in one partition. Past it the oldest two are joined, which only puts rows in doubt.
const maxForgotten = 8

// Forgotten says that a salvaged copy has offered every row, of one table in one partition, that it had.
type Forgotten struct {
	Table     row.Table
	Partition partition.ID
	// UpTo is a version such that the copy had each row written by then, unless From had changed or deleted it since.
	UpTo row.Version
	// From is the copy's position. It is zero in a joined record, which stands for any history.
	From history.Position
	// Fork is the last version that the copy shared with the group, which has every delete up to there. An earlier release left it zero.
	Fork row.Version `json:",omitempty"`
	// Settled says that none of the rows was left in doubt, and that UpTo is known to have been published.
	Settled bool
	// Foreign says that the copy is of another cluster, and From is zero. UpTo is then its last delete, with a tombstone or not:
	// the group has no record of either kind. It bears only on other such copies, whose history the group cannot tell.
	Foreign bool `json:",omitempty"`
}

// ForgottenEntry returns the entry that records f, or nil if the group has every delete that the copy had forgotten.
// It reports false in the same cases as Use.
func (v View) ForgottenEntry(f Forgotten) (entry []byte, ok bool) {
	var fork row.Version
	ok = v.Use(f.Partition, func(held *exporter.Copy) {
		held.RLock()
		defer held.RUnlock()
		rows := held.Partition.Rows
		fork = history.LastShared(f.From, rows.History.At(rows.Frontier))
	})
	if !ok || f.UpTo <= fork && !InheritsDeletesAfter(f.From, fork) {
		return nil, ok
	}
	f.Foreign = f.From.Highest == 0
	f.From, f.Fork = f.From.Since(fork), fork
	text, _ := json.Marshal(f) // it has only numbers
	return append([]byte{kindForgotten}, text...), true
}

type tablePartition struct {
	table     row.Table
	partition partition.ID
}

// forgottenDeletes decides nothing that is replicated, and is safe for concurrent use.
type forgottenDeletes struct {
	mu sync.Mutex
	// of has the oldest first. Its slices are replaced, and never edited.
	of map[tablePartition][]Forgotten
	// order has the keys of of, so that a simulation replays.
	order []tablePartition
}

// apply takes the body of a ForgottenEntry.
func (d *forgottenDeletes) apply(body []byte) error {
	var f Forgotten
	if json.Unmarshal(body, &f) != nil {
		return errMalformed
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.add(f)
	return nil
}

func (d *forgottenDeletes) add(f Forgotten) {
	at := tablePartition{f.Table, f.Partition}
	if d.of == nil {
		d.of = map[tablePartition][]Forgotten{}
	}
	if d.of[at] == nil {
		d.order = append(d.order, at)
	}
	if i := slices.IndexFunc(d.of[at], func(old Forgotten) bool { return old.Foreign }); i >= 0 && f.Foreign {
		f.UpTo = max(f.UpTo, d.of[at][i].UpTo)
	}
	kept := append(slices.DeleteFunc(slices.Clone(d.of[at]), func(old Forgotten) bool {
		shared := history.LastShared(old.From, f.From)
		return old.Foreign && f.Foreign ||
			old.From.Highest != 0 && old.UpTo <= min(f.UpTo, shared) && (f.Settled || !old.Settled) && !InheritsDeletesAfter(old.From, max(shared, old.Fork))
	}), f)
	if len(kept) > maxForgotten {
		if i := slices.IndexFunc(kept[:2], func(old Forgotten) bool { return old.Foreign }); i >= 0 {
			kept[i], kept[2] = kept[2], kept[i] // its versions are of another cluster, and cannot be joined with this one's
		}
		kept[1] = Forgotten{Table: f.Table, Partition: f.Partition, UpTo: max(kept[0].lastDelete(), kept[1].lastDelete())}
		kept = kept[1:]
	}
	d.of[at] = kept
}

func (d *forgottenDeletes) save() (saved []Forgotten) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, at := range d.order {
		saved = append(saved, d.of[at]...)
	}
	return saved
}

func (d *forgottenDeletes) load(saved []Forgotten) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.of, d.order = nil, nil
	for _, f := range saved {
		d.add(f)
	}
}

// outlived says up to which versions a history's rows would have come back already, or may have, if they had not been deleted.
// foreign is the last delete that a copy of another cluster knew of, if the rows are such a copy's too.
type outlived struct{ surely, perhaps, foreign row.Version }

func (d *forgottenDeletes) outlived(table row.Table, p partition.ID, from history.Position) (o outlived) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.of[tablePartition{table, p}] {
		// An earlier release saves a foreign record as if it were a joined one, so each of those counts as both.
		if f.From.Highest == 0 && from.Highest == 0 {
			if o.foreign != 0 && o.foreign.Era() != f.UpTo.Era() {
				o.perhaps = math.MaxUint64 // every row is of another era than one of the two
			}
			o.foreign = max(o.foreign, f.UpTo)
		}
		if f.Foreign {
			continue
		}
		upTo := f.UpTo
		if f.From.Highest != 0 {
			shared := history.LastShared(from, f.From)
			if from.Highest == 0 && InheritsDeletesAfter(f.From, f.Fork) {
				o.perhaps = math.MaxUint64 // it may have been given another copy of that cluster
			}
			if upTo = min(upTo, shared); shared < from.Highest && f.forgetsDeletesAfter(max(shared, f.Fork)) {
				o.perhaps = math.MaxUint64 // the two have parted, and that one may have deleted any row that this one added
			}
		}
		o.perhaps = max(o.perhaps, upTo)
		if f.Settled {
			o.surely = max(o.surely, upTo)
		}
	}
	return o
}

// forgetsDeletesAfter reports whether the copy's history went on from a version, and may have made deletes of which the copy has no tombstone.
// An override raises every copy's horizon, but one that came straight after that version hides no delete.
func (f Forgotten) forgetsDeletesAfter(version row.Version) bool {
	return version < min(f.UpTo, f.From.Highest) && !isOnlyRestamped(row.Row{Version: f.UpTo}, f.From, version) || InheritsDeletesAfter(f.From, version)
}

// lastDelete returns a version by which the copy's history had made, or learned of, each delete that it has no tombstone of.
func (f Forgotten) lastDelete() row.Version {
	if InheritsDeletesAfter(f.From, f.Fork) {
		return max(f.UpTo, f.From.Highest)
	}
	return f.UpTo
}

// weigh returns the verdict on a salvaged row. Only one that the group lacks, and might add, is judged anew.
func (o outlived) weigh(salvaged row.Row, judged Judgement) Verdict {
	switch {
	case judged.Exists || judged.Verdict != Lost && judged.Verdict != Doubtful:
		return judged.Verdict
	case salvaged.Version <= o.surely:
		return Superseded
	case salvaged.Version <= o.perhaps:
		return Doubtful
	case o.foreign != 0 && (salvaged.Version <= o.foreign || salvaged.Version.Era() != o.foreign.Era()): // an override may have raised it
		return Doubtful
	}
	return judged.Verdict
}
