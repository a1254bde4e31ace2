package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// The relays of partition 0 are back on backups. Those of partition 1 are still down, and give no sign at all.
func TestAHostSavesItsSilentPartitionsOnceAnotherShowsALoss(t *testing.T) {
	options := Options{Self: Identity{Name: "host", Site: "east", Role: Host}, Log: slog.New(slog.DiscardHandler)}
	options.Partitions, options.Groups, options.Target = 2, 1, time.Minute
	n := New(options, Hooks{RowsOnlyInMemory: true, NewPolicy: func(time.Duration, *Copy) Policy { return nil }})
	behind, silent := n.Hold(0, partition.BaseModel.Copy(0)), n.Hold(0, partition.BaseModel.Copy(1))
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

// Partition 1 had its last mark just before partition 0 showed the loss. An operator may kill a host that says it has finished.
func TestAHostHasNotFinishedWhileAPartitionHasOnlyJustGoneSilent(t *testing.T) {
	for name, marksGoOn := range map[string]bool{"silent": false, "still confirmed": true} {
		t.Run(name, func(t *testing.T) {
			options := Options{Self: Identity{Name: "host", Site: "east", Role: Host}, Log: slog.New(slog.DiscardHandler)}
			options.Partitions, options.Groups, options.Target = 2, 1, time.Minute
			n := New(options, Hooks{RowsOnlyInMemory: true, NewPolicy: func(time.Duration, *Copy) Policy { return nil }})
			behind, other := n.Hold(0, partition.BaseModel.Copy(0)), n.Hold(0, partition.BaseModel.Copy(1))
			const shown = time.Minute
			saved := false
			for now := shown - time.Second; now < shown+2*marksStoppedAfter; now += 250 * time.Millisecond {
				if now < shown || marksGoOn {
					other.Partition.Timeline.Add(frontier.Mark{Version: 1, AsOf: now - 100*time.Millisecond})
				}
				behind.lostRows.found = now >= shown
				behind.KeepIfWanted(func() bool { return true })
				other.KeepIfWanted(func() bool { saved = true; return true })
				if safe := saved || marksGoOn && now > shown; n.Keeping() == Kept && !safe {
					t.Fatalf("%v after the sign, the host says that it has finished, and partition 1 is only in memory", now-shown)
				}
				behind.tickLastCopy(now)
				other.tickLastCopy(now)
			}
			if n.Keeping() != Kept || saved == marksGoOn {
				t.Errorf("in the end its state is %d, and that partition 1 was saved is %v", n.Keeping(), saved)
			}
		})
	}
}
