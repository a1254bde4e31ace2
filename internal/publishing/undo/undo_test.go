package undo

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const term = 7

var (
	table = row.NewTable("items", row.FP16, 128)
	noon  = time.Unix(1_800_000_000, 0)
)

// fixture records the changes of a single row.
type fixture struct {
	*Store
	folder  *disk.Memory
	version row.Version
}

func open(t testing.TB, folder *disk.Memory) *fixture {
	store, err := Open(folder, 1)
	if err != nil {
		t.Fatal(err)
	}
	store.SetLength(30 * time.Minute)
	store.Log(0).Resume(0)
	return &fixture{Store: store, folder: folder, version: minute(-1)}
}

func minute(n int) row.Version { return PointAt(noon.Add(time.Duration(n)*time.Minute), 0) }

// train changes the row twice in each of some minutes.
func (f *fixture) train(first, last int) {
	f.record(first, last)
	f.Log(0).Sync()
}

// record is train with no sync.
func (f *fixture) record(first, last int) {
	log := f.Log(0)
	for n := first; n <= last; n++ {
		for _, version := range []row.Version{minute(n), minute(n) + 1} {
			log.Begin(f.version, version, term)
			if log.Wants(f.version) {
				log.Record(table, row.Row{Key: 1, Version: f.version, Value: make([]byte, table.Width())})
			}
			log.End()
			f.version = version
		}
	}
}

func (f *fixture) query(point row.Version) Query {
	return Query{Point: point, After: point - 1, Through: f.version, Terms: []history.Term{{ID: term}}, Tables: []row.Table{table}}
}

// reaches reports whether the log answers for a minute, and fails if it answers wrongly.
func (f *fixture) reaches(t *testing.T, n int) bool {
	t.Helper()
	var found []row.Version
	err := Source(f.Log(0).Read).Each(f.query(minute(n)), func(r Record) {
		found = append(found, r.Version)
		if r.Key != 1 || len(r.Value) != table.Width() || slices.Max(r.Value) != 0 {
			t.Errorf("it has %v", r)
		}
	})
	if err == nil && !slices.Equal(found, []row.Version{minute(n-1) + 1}) {
		t.Errorf("as of minute %d it has the versions %v", n, found)
	}
	return err == nil
}

func TestPeriodsDivideAMinute(t *testing.T) {
	for length, want := range map[time.Duration]time.Duration{
		time.Second: time.Second, 4 * time.Minute: 6 * time.Second, 29 * time.Minute: 30 * time.Second, 30 * time.Minute: time.Minute, 24 * time.Hour: time.Minute,
	} {
		if got := Period(length); got != want {
			t.Errorf("a history of %v has a period of %v, want %v", length, got, want)
		}
	}
}

func TestOldRecordsGoUnlessARollbackMayNeedThem(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 59)
	now := noon.Add(time.Hour)
	f.Maintain(now, 0)
	if !f.reaches(t, 1) {
		t.Error("a node that had not caught up deleted history")
	}
	f.Log(0).Keep(minute(10))
	f.Maintain(now, 0)
	if !f.reaches(t, 10) || f.reaches(t, 9) {
		t.Error("it does not reach back just to the running rollback")
	}
	f.Log(0).Keep(0)
	f.Maintain(now, 0)
	if !f.reaches(t, 30) || f.reaches(t, 27) {
		t.Error("it does not reach back about 30 minutes")
	}
	f.Log(0).Suspend()
	f.Maintain(now, 0)
	f.Maintain(now.Add(33*time.Minute), 0)
	if names, _ := f.folder.List(); len(names) > 0 {
		t.Errorf("a node that left the group long ago keeps %v", names)
	}
}

func TestTheOldestRecordsMakeRoomOnTheDisk(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 9)
	f.Maintain(noon, 0)
	size := f.Bytes()
	f.folder.SetCapacity(size)
	f.Maintain(noon, size/2)
	if f.Bytes() > size/2 || !f.reaches(t, 6) || f.Trouble(noon) == nil {
		t.Errorf("it keeps %d of %d bytes, and says: %v", f.Bytes(), size, f.Trouble(noon))
	}
	f.Maintain(noon, 2*size)
	f.train(10, 11)
	if names, _ := f.folder.List(); len(names) > 0 {
		t.Errorf("it wrote %v into the reserve", names)
	}
	f.Maintain(noon, 0)
	f.train(12, 13)
	if f.reaches(t, 11) || !f.reaches(t, 12) || f.Trouble(noon.Add(time.Hour)) != nil {
		t.Error("it has not begun again after the gap")
	}
}

func TestAFailedWriteLeavesAGap(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 2)
	f.folder.Inject(func(disk.Operation, string) error { return syscall.EIO })
	f.train(3, 3)
	f.folder.Inject(nil)
	f.train(4, 5)
	if f.reaches(t, 2) || !f.reaches(t, 4) {
		t.Error("it does not reach back just to the gap")
	}
}

func TestEveryFlippedBitIsAGap(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 1)
	names, _ := f.folder.List()
	f.Maintain(noon, 0)
	for bit := range uint64(8 * f.Bytes() / 2) {
		folder := f.folder.Clone()
		folder.FlipBit(names[1], bit)
		restarted := open(t, folder)
		restarted.version = f.version
		if restarted.reaches(t, 1) {
			t.Fatalf("bit %d went unnoticed", bit)
		}
	}
}

func TestRecordsOfAnotherHistoryOrPeriodAreNotUsed(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 2)
	restored := f.query(minute(2))
	restored.Terms = append(restored.Terms, history.Term{ID: term + 1, After: minute(1)})
	for name, query := range map[string]Query{"a restored log": restored, "half a minute": f.query(minute(1) + 30*row.PerSecond)} {
		if _, err := f.Log(0).Read(query); !errors.Is(err, ErrGap) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
