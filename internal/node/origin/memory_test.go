package origin

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestOnlyWritesThatAddTooMuchWaitForMemory(t *testing.T) {
	m := memoryStop{groups: make([]groupMemory, 2)}
	expect := func(now time.Duration, growth int64, waits bool) {
		t.Helper()
		if err := m.admit(now, 0, 2000, func() int64 { return growth }); (err != nil) != waits {
			t.Errorf("at %v, a write that adds %d bytes got %v", now, growth, err)
		}
	}
	if err := m.admit(0, 0, 1<<30, nil); err != nil {
		t.Errorf("where no member can tell its memory: %v", err)
	}
	m.groups[0].spare.Store(&group.SpareMemory{ForRows: 100, AtMost: 500, AtOnce: 1000})
	expect(0, 1001, true)
	expect(0, 200, false)
	expect(0, 50, false)
	expect(0, 1, true)
	expect(0, 0, false)
	expect(growthSettles, 1000, false) // a layer may be larger than its group's part
	m.groups[0].spare.Store(&group.SpareMemory{ForRows: -900, AtMost: -1, AtOnce: -2})
	expect(time.Hour, 1, true)
	expect(time.Hour, 0, false)
	expect(time.Hour, -1, false)
}

func TestAnImportHoldsItsMemoryAgainstOthers(t *testing.T) {
	m, reserved := memoryStop{groups: make([]groupMemory, 2)}, &reservations{}
	if err := reserved.hold(0, "import", 0, 200); err != nil {
		t.Fatal(err)
	}
	for spare, isRefused := range map[int64]bool{101: false, 100: true, -1: true} {
		m.groups[0].spare.Store(&group.SpareMemory{ForRows: spare})
		m.groups[0].full.Store(spare < 0)
		if m.refusesNewIDs(0, 0, "trainer", reserved) != isRefused || m.refusesNewIDs(0, 0, "import", reserved) {
			t.Errorf("with %d bytes to spare, the wrong writers are refused", spare)
		}
	}
}
