package replica

import (
	"log/slog"
	"testing"
	"time"
)

// The relays of partition 0 are back on backups. Those of partition 1 are still down, and give no sign at all.
func TestAHostSavesItsSilentPartitionsOnceAnotherShowsALoss(t *testing.T) {
	options := Options{Self: Identity{Name: "host", Site: "east", Role: Host}, Log: slog.New(slog.DiscardHandler)}
	options.Partitions, options.Groups, options.Target = 2, 1, time.Minute
	n := New(options, Hooks{RowsOnlyInMemory: true, NewPolicy: func(time.Duration, *Copy) Policy { return nil }})
	behind, silent := n.Hold(0, 0), n.Hold(0, 1)
	saves := func(now time.Duration) (saved bool) {
		behind.tickLastCopy(now)
		silent.tickLastCopy(now)
		silent.KeepIfWanted(func() bool { saved = true; return false })
		return saved
	}
	if saves(time.Minute) {
		t.Error("silence alone makes the host save")
	}
	behind.lostRows.found = true
	behind.KeepIfWanted(func() bool { return true })
	if !saves(2*time.Minute) || n.Keeping() != NotYetKept {
		t.Errorf("the silent partition is not wanted on disk, or the host's state is %d", n.Keeping())
	}
}
