package ledger

import (
	"encoding/json"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/precision"
)

// GridsEntry returns the entry that replaces the records of the tables' grids. It belongs in group 0, and takes no version.
func GridsEntry(records []precision.Record) ([]byte, error) {
	text, err := json.Marshal(records)
	return append([]byte{entry.KindGrids}, text...), err
}

func (l *Ledger) applyGrids(body []byte) error {
	var records []precision.Record
	if json.Unmarshal(body, &records) != nil {
		return entry.ErrMalformed
	}
	l.grids.Store(&records)
	return nil
}

// Grids returns the records in the last entry of GridsEntry that was applied. It may be
// called at any time, and the caller must not change them.
func (l *Ledger) Grids() []precision.Record {
	if records := l.grids.Load(); records != nil {
		return *records
	}
	return nil
}

// SetSampler has the ledger show its publishes to a sampler. Call it before the ledger is used.
func (l *Ledger) SetSampler(sampler *precision.Sampler) { l.sampler = sampler }

// pickSamples counts so many of a publish's rows, and returns those of the writes of which the sampler wants to know more.
func (l *Ledger) pickSamples(p publish, writes, deletes int) (picked []int) {
	if p.Has(entry.Bulk) {
		return nil
	}
	return l.sampler.Count(precision.Publish{
		Group: l.group, Leading: l.leading,
		Table: p.Table, Writes: writes, Deletes: deletes, Bytes: writes * (len(p.Values) / max(int(p.Writes), 1)),
	})
}

// pickAmongTaken is pickSamples for what is left of one copy's writes. Refused ids cross no link, and so must not make a grid coarser.
func (l *Ledger) pickAmongTaken(at int, p publish) (picked []int) {
	taken := l.writes[at]
	writes := sort.Search(len(taken), func(i int) bool { return taken[i].Position >= uint32(p.Writes) }) // deletes come last
	picked = l.pickSamples(p, writes, len(taken)-writes)
	for i, n := range picked {
		picked[i] = int(taken[n].Position)
	}
	return picked
}

// sample takes those of the picked writes that go to a locked copy. It must come while their rows have their old values.
func (l *Ledger) sample(now time.Duration, at int, p publish, picked []int) {
	for _, n := range picked {
		width := p.Table.Width()
		key := p.Key(n)
		if i, _ := l.copyOfRow(p.Table, key); i == at { // sortWrites has checked the key
			sample := precision.Sample{Key: key, New: slices.Clone(p.Values[n*width : (n+1)*width])}
			sample.Old, sample.Usage = l.copies[at].UsageLocked(now, p.Table, key)
			l.sampler.Add(p.Table, sample)
		}
	}
}
