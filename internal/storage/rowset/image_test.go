package rowset

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func sample(t testing.TB, rows int) []byte {
	set := New()
	defer set.Close()
	set.setWatermark(&set.Frontier, 9)
	set.RaiseHorizon(3)
	set.RaiseCeiling(row.Version(9 + rows))
	items, layers := set.Table(row.NewTable("items", row.FP16, 4)), set.Table(row.NewTable("layers", row.FP32, 0))
	for id := range uint64(rows) {
		var value []byte
		if id%3 > 0 {
			value = bytes.Repeat([]byte{byte(id)}, 8)
		}
		items.Set(items.Insert(items.ID().Key(id)), row.Version(4+id), value)
	}
	layers.Set(layers.Insert(1), 5, []byte("twelve bytes"))
	set.Table(row.NewTable("shops", row.BF16, 1)).SetDropped(7)
	return save(t, set)
}

func save(t testing.TB, set *Set) []byte {
	var snapshot bytes.Buffer
	if _, err := set.Save(&snapshot, new(sync.Mutex)); err != nil {
		t.Fatal(err)
	}
	return snapshot.Bytes()
}

func TestSnapshotRoundTrip(t *testing.T) {
	snapshot := sample(t, 30_000)
	set, err := Load(bytes.NewReader(snapshot))
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if rows, tombstones, _ := set.Size(); rows != 20_001 || tombstones != 10_000 || set.Frontier != 9 || set.Horizon != 3 {
		t.Errorf("%d rows, %d tombstones, frontier %d, horizon %d", rows, tombstones, set.Frontier, set.Horizon)
	}
	if !bytes.Equal(save(t, set), snapshot) {
		t.Error("saving it again gives other bytes")
	}
}

// withoutCeiling makes an image into one of an earlier version of Freshet.
func withoutCeiling(image []byte) []byte {
	const ceilingAt, endAt = 32, 16 // from the end
	return slices.Delete(image, len(image)-ceilingAt, len(image)-endAt)
}

func TestAnImageOfAnEarlierFreshetTakesItsCeilingFromItsRows(t *testing.T) {
	set, err := Load(bytes.NewReader(withoutCeiling(sample(t, 30))))
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if set.Ceiling() != 33 || set.Damaged() {
		t.Errorf("its ceiling is %d", set.Ceiling())
	}
}

func TestOnlyAWholeSnapshotLoads(t *testing.T) {
	snapshot := sample(t, 5)
	for length := range snapshot {
		if _, err := Load(bytes.NewReader(snapshot[:length])); err == nil {
			t.Fatalf("the first %d of %d bytes load", length, len(snapshot))
		}
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestADropInTheMiddleOfASaveIsWhole(t *testing.T) {
	set, err := Load(bytes.NewReader(sample(t, 30_000)))
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	const dropped = 20_003 // all but the last 10,000 rows
	var snapshot bytes.Buffer
	items := set.Tables()[0]
	if _, err := set.Save(writerFunc(func(p []byte) (int, error) {
		if snapshot.Len() > 4*runBytes && items.Dropped == 0 {
			items.SetDropped(dropped)
			items.RemoveUpTo(dropped)
		}
		return snapshot.Write(p)
	}), new(sync.Mutex)); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(&snapshot)
	if err != nil {
		t.Fatal(err)
	}
	defer loaded.Close()
	items = loaded.Existing(items.ID())
	if gone := loaded.Get(items, items.ID().Key(1)); items.Len() != 10_000 || !gone.Deleted() || gone.Version != dropped {
		t.Errorf("%d rows are left, and a dropped one reads as %v", items.Len(), gone)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(sample(f, 5))
	f.Fuzz(func(t *testing.T, data []byte) {
		if set, err := Load(bytes.NewReader(data)); err == nil {
			save(t, set)
			set.Close()
		}
	})
}

func TestAnEmptyTableIsShedOnlyIfAReceiverMayHavePlantedIt(t *testing.T) {
	set := New()
	defer set.Close()
	emptied, dropped := row.NewTable("emptied", row.FP32, 4), row.NewTable("dropped", row.FP32, 4)
	set.Table(emptied)
	set.Table(dropped).SetDropped(7)
	set.Table(row.NewTable("planted", row.FP32, 4)).Unrecorded = true
	filled := set.Table(row.NewTable("unrecorded, but not empty", row.FP32, 4))
	filled.Unrecorded = true
	filled.Set(filled.Insert(1), 8, make([]byte, 16))
	set.RaiseCeiling(8)
	expect := func(image []byte, want ...row.Table) {
		t.Helper()
		loaded, err := Load(bytes.NewReader(image))
		if err != nil {
			t.Fatal(err)
		}
		defer loaded.Close()
		var got []row.Table
		for _, table := range loaded.Tables() {
			got = append(got, table.ID())
		}
		if !slices.Equal(got, want) || loaded.Existing(dropped).Dropped != 7 {
			t.Errorf("the tables are %v, want %v", got, want)
		}
	}
	expect(save(t, set), filled.ID(), dropped, emptied)
	expect(withoutCeiling(save(t, set)), filled.ID(), dropped)
}
