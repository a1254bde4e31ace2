package row

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestKeysAreOneToOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable(rapid.String().Draw(t, "name"), FP16, 128)
		id := rapid.Uint64().Draw(t, "id")
		if got := table.ID(table.Key(id)); got != id {
			t.Fatalf("id %d came back as %d", id, got)
		}
	})
}

func TestVersionsRiseWhateverTheClockSays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var version Version
		for _, second := range rapid.SliceOf(rapid.Int64Range(-1e9, 1e10)).Draw(t, "clock") {
			next := version.Next(time.Unix(second, 0))
			if next <= version {
				t.Fatalf("%d follows %d", next, version)
			}
			version = next
		}
	})
}

func TestTableDescribesItsRows(t *testing.T) {
	for format, width := range map[Format]int{FP32: 256, FP16: 128, BF16: 128, Int8: 72} {
		table := NewTable("items", format, 64)
		if !table.Valid() || table.Format() != format || table.Width() != width || table.Dense() {
			t.Errorf("%v: width %d, want %d", table, table.Width(), width)
		}
	}
}

func TestANewEraIsAboveWhateverAClockStampedAndStillReadsAsATime(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).UTC()
	survivor := Version(0).Next(now)
	lost := survivor.Next(now.AddDate(1000, 0, 0))
	first := survivor.NextEra(now)
	later := first.Next(now.Add(time.Minute))
	if first <= lost || !first.Time().Equal(now) || later != first+60*PerSecond || later.NextEra(time.Unix(0, 0)) <= later {
		t.Errorf("after %d and %d come %d and %d", survivor, lost, first, later)
	}
}
