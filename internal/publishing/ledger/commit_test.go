package ledger

import (
	"sync"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// mergedRows returns an entry of so many parts, each with its own 50 rows.
func (f fixture) mergedRows(parts int, value byte) []byte {
	entries := make([][]byte, parts)
	for i := range entries {
		b := batch.Batch{Table: table}
		for id := range 50 {
			b.IDs = append(b.IDs, uint64(50*i+id))
			b.Values = append(b.Values, value, 0, 0, 0)
		}
		entries[i] = entry.WithFlags(f.entryOf(entry.Stamp{}, b), entry.SkipUnchanged)
	}
	return entry.Merge(0, entries)
}

func TestAMergedEntryMayBeginATermOrMeetADigestThatIsBehind(t *testing.T) {
	var digests [2]uint64
	for i, isBehind := range []bool{false, true} {
		f := newFixture(t)
		apply := func(data []byte) {
			if _, err := f.Apply(0, data); err != nil {
				t.Fatal(err)
			}
		}
		apply(TermEntry(TermID(7, false)))
		apply(f.mergedRows(3, 1))
		f.Confirm(0)
		apply(f.BeginDigest(1))
		f.dueAt = len(f.copies) // as after steps that could not read all of their ranges
		if !isBehind {
			f.catchUpDigest()
		}
		apply(f.mergedRows(3, 2))
		f.expect(2, f.Outcomes()[0].Version)
		f.catchUpDigest()
		digests[i] = f.finished.Sum
	}
	if digests[0] != digests[1] || digests[0] == 0 {
		t.Errorf("the digests are %x", digests)
	}
}

func TestNoSenderGetsBetweenThePartsOfAMergedEntry(t *testing.T) {
	const parts, entries = 8, 200
	f := newFixture(t)
	first := row.Version(f.apply(stamp(1, 0), 0, nil))
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for seen := first; seen < first+parts*entries; {
			f.copies[0].Lock()
			seen = f.copies[0].Partition.Rows.Frontier
			f.copies[0].Unlock()
			if (seen-first)%parts != 0 {
				t.Errorf("the copy was unlocked after %d parts", seen-first)
				return
			}
		}
	})
	for i := range entries {
		_, _ = f.Apply(0, f.mergedRows(parts, byte(i)))
	}
}
