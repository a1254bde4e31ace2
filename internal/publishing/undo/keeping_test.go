package undo

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Nothing calls Maintain here, as if the disk were far slower than the deletes.
func TestDeletesOfMoreThanTheQueueHoldsLeaveNoGap(t *testing.T) {
	const width, rows = 4096, 5 * mostQueuedBytes / 4 / 4096
	for name, atOnce := range map[string]int{"a burst": 2048, "one request": rows} {
		f := open(t, disk.NewMemory())
		log, value := f.Log(0), make([]byte, width)
		for first := 0; first < rows; first += atOnce {
			log.AwaitDisk()
			if queued := f.queuedBytes.Load(); queued > mostQueuedBytes {
				t.Fatalf("%s: an entry begins with %d bytes queued", name, queued)
			}
			version := minute(0) + row.Version(first)
			log.Begin(f.version, version, term)
			for key := range atOnce {
				if log.Wants(1) {
					log.Record(table, row.Row{Key: row.Key(first + key), Version: 1, Value: value})
				}
			}
			log.End()
			f.version = version
		}
		found := 0
		if err := Source(log.Read).Each(f.query(minute(0)), func(Record) { found++ }); err != nil || found != rows {
			t.Errorf("%s: it has %d of %d rows: %v", name, found, rows, err)
		}
	}
}

func TestAFullDiskTakesNothingThatARollbackNeeds(t *testing.T) {
	for name, need := range map[string]func(*fixture){
		"a member's stop": func(f *fixture) { f.Log(0).Keep(minute(3)) },
		"a pin":           func(f *fixture) { f.Pin(Pin{To: minute(3).Time().Unix(), ID: 1, Release: "base"}) },
	} {
		f := open(t, disk.NewMemory())
		f.train(0, 9)
		need(f)
		f.Maintain(noon, 0)
		f.folder.SetCapacity(f.Bytes())
		f.Maintain(noon, f.Bytes())
		if !f.reaches(t, 3) || f.reaches(t, 2) {
			t.Errorf("with %s, it does not reach back just to the restore point", name)
		}
	}
}

func TestAPinOutlastsTheHistoryAndARestart(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 9)
	pin := Pin{To: minute(3).Time().Unix(), ID: 1 << 63, Release: "ads-v2.1"}
	f.Pin(pin)
	restarted := open(t, f.folder.Clone())
	restarted.version = f.version
	restarted.Maintain(noon, 0)
	restarted.Maintain(noon.Add(24*time.Hour), 0)
	if !restarted.reaches(t, 3) || restarted.reaches(t, 2) {
		t.Error("it does not reach back just to the pin")
	}
	restarted.Unpin(pin)
	restarted.Maintain(noon.Add(24*time.Hour), 0)
	if names, _ := restarted.folder.List(); len(names) > 0 {
		t.Errorf("after the rollback it keeps %v", names)
	}
}

func TestWhatARollbackHasReadOutlastsALossOfPower(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.record(0, 9)
	source := f.Pinned(0, Pin{To: minute(3).Time().Unix(), ID: 1, Release: "base"})
	if err := source.Each(f.query(minute(3)), func(Record) {}); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(20) {
		restarted := open(t, f.folder.Crash(rand.New(rand.NewPCG(seed, 1))))
		if restarted.version = f.version; !restarted.reaches(t, 3) {
			t.Fatalf("seed %d: it does not reach back to the pin", seed)
		}
	}
}

func TestAShortHistoryIsReportedWithItsOldestTimeForAsLongAsItIsShort(t *testing.T) {
	f := open(t, disk.NewMemory())
	f.train(0, 9)
	now := minute(10).Time()
	f.folder.SetCapacity(1 << 20)
	f.Maintain(now, 1<<20)
	if err := f.Trouble(now.Add(29 * time.Minute)); err == nil || !strings.Contains(err.Error(), now.UTC().Format(time.RFC3339)) {
		t.Errorf("it has nothing from before %v, and says: %v", now, err)
	}
	if err := f.Trouble(now.Add(30 * time.Minute)); err != nil {
		t.Errorf("its history is whole again, and it says: %v", err)
	}
}

func TestAPageNeedsASecondThatAgrees(t *testing.T) {
	// Version 1 has replaced the first value, 2 the second, and so on. Zero stands for a tombstone, and -1 for no record.
	page := func(values ...int) Page {
		var runs runWriter
		for i, value := range values {
			record := Record{Table: table, Changed: row.Version(i + 1), Row: row.Row{Key: row.Key(i)}}
			if value > 0 {
				record.Value = []byte{byte(value)}
			}
			if value >= 0 {
				runs.add(record)
			}
		}
		runs.endRun()
		return Page{Runs: runs.data, Through: row.Version(len(values))}
	}
	for name, c := range map[string]struct {
		pages []Page
		want  Page
		err   error
	}{
		"none":                {err: ErrGap},
		"one":                 {pages: []Page{page(1, 2)}, want: page(1, 2), err: ErrAlone},
		"a shorter one":       {pages: []Page{page(1, 2, 9), page(1, 2)}, want: page(1, 2)},
		"a dropped tombstone": {pages: []Page{page(1, 0), page(1, -1)}, want: page(1, 0)},
		"a wrong row":         {pages: []Page{page(1, 9), page(1, 2), page(1, 2, 3)}, want: page(1, 2)},
		"a missing row":       {pages: []Page{page(1, 0), page(1, 2), page(1, 2)}, want: page(1, 2)},
		"no majority":         {pages: []Page{page(1, 9), page(1, 2)}, err: ErrDisputed},
	} {
		got, err := Agreed(slices.Values(c.pages))
		if !errors.Is(err, c.err) || got.Through != c.want.Through || !slices.Equal(got.Runs, c.want.Runs) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
