package undo

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// deleteMany records one version that replaces so many rows. Every nth is followed by a record with no value.
func (f *fixture) deleteMany(rows, nth int) (want []row.Key) {
	log, version := f.Log(0), max(f.version+1, minute(0))
	log.Begin(f.version, version, term)
	for key := range row.Key(rows) {
		log.Record(table, row.Row{Key: 2 * key, Version: minute(-1), Value: make([]byte, table.Width())})
		if want = append(want, 2*key); int(key)%nth == 0 {
			log.Record(table, row.Row{Key: 2*key + 1})
			want = append(want, 2*key+1)
		}
	}
	log.End()
	f.version = version
	return want
}

func TestAHugeDeleteIsReadInSmallPagesOnWhichNodesAgree(t *testing.T) {
	for name, forgets := range map[string]bool{"with bookmarks": false, "after restarts": true} {
		one, other := open(t, disk.NewMemory()), open(t, disk.NewMemory())
		var want []row.Key
		for _, rows := range []int{10, 80_000, 40_000, 10} {
			want = append(want, one.deleteMany(rows, 1)...)
			other.deleteMany(rows, 7)
		}
		var got []row.Key
		err := Source(func(query Query) (Page, error) {
			if forgets {
				one.Log(0).files.bookmarks = nil
			}
			ours, _ := one.Log(0).Read(query)
			theirs, _ := other.Log(0).Read(query)
			if len(ours.Runs) > 6<<20 {
				t.Fatalf("%s: a page has %d bytes", name, len(ours.Runs))
			}
			return Agreed(slices.Values([]Page{ours, theirs}))
		}).Each(one.query(minute(0)), func(r Record) { got = append(got, r.Key) })
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: read %d records of %d, or others: %v", name, len(got), len(want), err)
		}
	}
}

func TestAWrongRowInAPartOfAVersionIsDisputed(t *testing.T) {
	var pages []Page
	for _, value := range []byte{1, 2} {
		var runs runWriter
		runs.add(Record{Table: table, Changed: 8, Row: row.Row{Key: 1, Version: 3, Value: []byte{value}}})
		runs.endRun()
		pages = append(pages, Page{Runs: runs.data, Through: 7, Part: 1})
	}
	if _, err := Agreed(slices.Values(pages)); err != ErrDisputed {
		t.Errorf("got %v", err)
	}
}
