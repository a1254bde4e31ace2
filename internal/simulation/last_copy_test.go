package simulation

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// The relays are kept from the origin, so that they stay unverified and have no marks, as for minutes at full size.
func TestAHostSavesItsRowsBeforeARelayThatIsBehindCanProveALoss(t *testing.T) {
	for name, onBackups := range map[string]bool{"relays on backups": true, "empty relays": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorldWithRestores(t, oneRegionSeed(t))
			host, relays := w.named("east-host-0"), w.withRole(replica.Relay)
			folders := map[*node]*disk.Memory{}
			for _, relay := range relays {
				if folders[relay] = disk.NewMemory(); onBackups {
					relay.cache.SaveAll()
					folders[relay] = relay.disk.Clone()
				}
			}
			w.restore(w.loseSomePublishes())
			for _, relay := range relays {
				w.stop(relay)
				for _, origin := range w.withRole(replica.Origin) {
					w.cutBothWays(relay, origin, time.Hour)
				}
			}
			w.run(3 * time.Second)
			for _, relay := range relays {
				relay.disk = folders[relay]
				w.start(relay)
			}
			w.run(5 * time.Second)
			if keeping := host.replica.Keeping(); keeping != replica.Kept {
				t.Errorf("the host's state is %d", keeping)
			}
			w.stop(host)
			w.start(host)
			for _, h := range w.rows {
				if _, position := w.read(host, h); position != len(h.states)-1 {
					w.fatalf("the host has lost the last copy of %v", h)
				}
			}
		})
	}
}

// The origin is restored and both relays are emptied, so only hosts have the last publishes. The origin feeds nobody, so no mark can tell them that.
func TestAHostSavesTheLastCopyWhileTheOriginWaitsForAWitness(t *testing.T) {
	crashAHostThatHasTheLastCopy(t, newWorldWithRestores(t, oneRegionSeed(t)).withSeals(), 8*time.Second)
}

func TestAHostSavesTheLastCopyOnceItsRelaysAreFedABackup(t *testing.T) {
	crashAHostThatHasTheLastCopy(t, newWorldWithRestores(t, oneRegionSeed(t)), 8*time.Second)
}

// A plain host has its rows only in memory until it has had a sign of the loss.
func TestAHostKeepsTheLastCopyThroughACrashBeforeItsSave(t *testing.T) {
	if knownbug.StillFails(t, "the host has lost the last copy") {
		return
	}
	crashAHostThatHasTheLastCopy(t, newWorldWithRestores(t, oneRegionSeed(t)), 0)
}

func crashAHostThatHasTheLastCopy(t *testing.T, w *world, after time.Duration) {
	w.restore(w.loseSomePublishes())
	w.wipe("east-relay-0")
	w.wipe("east-relay-1")
	w.offRecord = w.withRole(replica.Relay)
	w.run(after)
	host := w.named("east-host-0")
	w.stop(host)
	w.start(host)
	for _, h := range w.rows {
		if _, position := w.read(host, h); position != len(h.states)-1 {
			t.Fatalf("the host has lost the last copy of %v", h)
		}
	}
}

func TestAHostSavesNothingWhileItsRelaysRestartInTurn(t *testing.T) {
	w := newWorldWithRestores(t, oneRegionSeed(t))
	host := w.named("east-host-0")
	for _, relay := range w.withRole(replica.Relay) {
		for _, p := range partition.All(partitions) {
			w.save(relay, p)
		}
		w.run(time.Second, w.train)
		w.stop(relay)
		w.start(relay)
		w.run(target, w.train)
		w.converge()
	}
	w.run(3 * time.Second)
	if saves, keeping := host.cache.Totals().Saves, host.replica.Keeping(); saves != 0 || keeping != replica.NothingToKeep {
		t.Errorf("the host has saved %d times, and its state is %d", saves, keeping)
	}
}

// A node that cannot reach its group's leader asks the relays to quarantine their rows at each try of an override, while they go on being fed.
func TestOverridesThatAreRefusedUseOneFolderBetweenThem(t *testing.T) {
	w := newWorldWithRestores(t, oneRegionSeed(t))
	relay := w.named("east-relay-0")
	refuseOverride := func() {
		for held := range relay.replica.Copies {
			held.AskToQuarantine(held.Position().Term().ID)
		}
		w.run(time.Second)
	}
	for range 10 {
		w.publish(w.rows)
		w.converge()
		refuseOverride()
	}
	if len(relay.quarantined) != 1 {
		w.fatalf("the relay has used %d folders", len(relay.quarantined))
	}

	// What an override has then replaced must outlast the next request.
	w.restore(w.loseSomePublishes())
	lost := w.lostRows()
	w.override(0)
	w.converge()
	refuseOverride()
	w.checkQuarantined(lost)
}
