package ledger

import (
	"io"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestAGuessLeavesOutWhatItsLogShowsToHaveChangedNothing(t *testing.T) {
	// Each publish gives one row its sequence as the value. A sequence of zero is an open.
	type sent struct{ epoch, sequence uint64 }
	for name, c := range map[string]struct {
		log  []sent
		want byte
	}{
		"in order":                    {[]sent{{1, 6}, {1, 7}}, 7},
		"a late retry":                {[]sent{{1, 6}, {1, 7}, {1, 6}}, 7},
		"one overtook, and was again": {[]sent{{1, 7}, {1, 6}, {1, 7}}, 7},
		"a fenced writer":             {[]sent{{1, 6}, {2, 0}, {1, 7}}, 6},
	} {
		f := newFixture(t)
		orphan := &group.Orphan{Whole: true, Terms: []byte("{}"), Entries: func(yield func([]byte, error) bool) {
			for _, s := range c.log {
				stamp := entry.Stamp{Writer: "trainer", Epoch: s.epoch, Sequence: s.sequence}
				data, err := entry.EncodeOpen(noon, stamp)
				if s.sequence != 0 {
					data, err = entry.EncodePublish(noon, stamp, batch.Batch{Table: table, IDs: []uint64{1}, Values: []byte{byte(s.sequence), 0, 0, 0}}, shape, 0)
				}
				if !yield(data, err) {
					return
				}
			}
		}}
		from, err := f.Quarantine(0, group.QuarantinedState{Orphan: orphan}, func(partition.CopyID, func(io.Writer) error) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		f.View().Read(table, []row.Key{table.Key(1)}, func(_ int, found row.Row) {
			if found.Value[0] != c.want || !from.Guessed() {
				t.Errorf("%s: got %d, with the provenance %v", name, found.Value[0], from)
			}
		})
	}
}

func TestAGuessTakesThePartsOfAMergedEntryInTurn(t *testing.T) {
	f := newFixture(t)
	log := [][]byte{
		f.writing(stamp(1, 1), 1, 1, 1),
		entry.Merge(0, [][]byte{f.writing(stamp(1, 2), 2, 2), f.writing(stamp(1, 3), 3)}),
		// A late retry, and a publish that the open beside it has fenced.
		entry.Merge(0, [][]byte{f.writing(stamp(1, 2), 2, 2), f.entry(stamp(2, 0), 0), f.writing(stamp(1, 4), 4, 4, 4)}),
	}
	orphan := &group.Orphan{Whole: true, Terms: []byte("{}"), Entries: func(yield func([]byte, error) bool) {
		for _, data := range log {
			if !yield(data, nil) {
				return
			}
		}
	}}
	if _, err := f.Quarantine(0, group.QuarantinedState{Orphan: orphan}, func(partition.CopyID, func(io.Writer) error) error { return nil }); err != nil {
		t.Fatal(err)
	}
	var got [3]byte
	f.View().Read(table, []row.Key{table.Key(0), table.Key(1), table.Key(2)}, func(i int, found row.Row) { copy(got[i:i+1], found.Value) })
	if want := [3]byte{3, 2, 1}; got != want {
		t.Errorf("the rows are %v, want %v", got, want)
	}
}
