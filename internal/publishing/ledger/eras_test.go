package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestNoEntryBeginsAnEraPastTheLast(t *testing.T) {
	for name, entryWith := range map[string]func(id uint64) []byte{
		"an override":            func(id uint64) []byte { return OverrideEntry(noon, id, 0) },
		"an override that skips": func(id uint64) []byte { return OverrideEntry(noon, id, row.LastEra) },
		"a resume":               func(id uint64) []byte { return ResumeEntry(noon, TermID(id<<2, true)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for id := uint64(1); f.version.Era() < row.LastEra-9; id++ {
				f.mustApply(OverrideEntry(noon, id, row.LastEra-10), nil)
			}
			for id := uint64(1000); f.version.Era() < row.LastEra; id++ {
				before := f.version
				if _, err := f.Apply(0, entryWith(id)); err != nil || f.version <= before || f.version.Era() > row.LastEra {
					t.Fatalf("version %d is followed by %d (%v)", before, f.version, err)
				}
			}
			last := f.version
			if _, err := f.Apply(0, entryWith(2000)); err == nil || f.version != last {
				t.Errorf("in the last era, version %d is followed by %d (%v)", last, f.version, err)
			}
		})
	}
}
