package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	terms "github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// serveWhatABackupLacks has a host serve a publish, before any folder has its mark. It returns a backup from before that.
func (w *world) serveWhatABackupLacks() origin {
	w.run(2*time.Second - w.now%time.Second + step) // the folders have just been written
	backup, host := w.backUp(), w.named("east-host-0")
	w.publish(w.rows)
	for isNew := false; !isNew; w.serveAll(host) {
		w.run(step)
		for _, h := range w.rows {
			held, _ := w.read(host, h)
			isNew = isNew || held.Version > backup.version
		}
	}
	return backup
}

// losePowerAndRestore restarts all relays and hosts on their own folders, and the origin on a backup.
func (w *world) losePowerAndRestore(backup origin) {
	region := w.withRole(replica.Relay, replica.Host)
	for _, n := range region {
		w.stop(n)
	}
	w.restore(backup)
	for _, n := range region {
		w.start(n)
	}
}

// A region serves a publish, and loses power before any of its folders has its mark. Every folder is kept, and the origin
// is restored from a backup that lacks the publish. In the control the power lasts for two seconds more.
func TestNoHostGoesBackwardAfterItsRegionLostPowerAsItServedALostPublish(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"two seconds later": 2 * time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			backup := w.serveWhatABackupLacks()
			w.run(lasts)
			w.losePowerAndRestore(backup)
			w.run(target)
			w.serveAllEverywhere()
		})
	}
}

// The same in worlds of every shape, and with either remedy.
func TestRegionsThatLostPowerAsTheyServedALostPublishWaitForTheOperator(t *testing.T) {
	for seed := uint64(1); seed < firstSeeds(7); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorldWithRestores(t, seed).withSeals()
			backup := w.serveWhatABackupLacks()
			w.serveAllEverywhere()
			w.losePowerAndRestore(backup)
			w.run(target, w.serveAllEverywhere)
			w.expectRefusing("east-host-0")
			if seed%2 == 0 {
				w.returnToNewerFolders()
			} else {
				w.override(0)
			}
			w.converge()
			w.serveAllEverywhere()
		})
	}
}

// One relay's folder has a seal that another passed on, and no other folder knows of the publish.
// If it is true, the region must wait for the operator. If it is false, it may cost only time.
func TestASealThatWasPassedOnKeepsARestartedRelayWaitingOnlyIfItIsTrue(t *testing.T) {
	for name, isTrue := range map[string]bool{"true": true, "false": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			relay := w.named("east-relay-0")
			before, _ := relay.replica.Seals()
			relay.paused = true // so that its folder gets none of the rows
			backup := w.serveWhatABackupLacks()
			seals := before[0]
			seals.PassedOn = w.leader.lineage.SealFor(relay.Identity, 0)
			if !isTrue {
				seals.PassedOn.Version += 1e15
				w.alarmsUntil = w.now + time.Hour
			}
			if err := relay.cache.SaveSeals(map[int]terms.Seals{0: seals}); err != nil {
				t.Fatal(err)
			}
			w.stop(relay)
			if !isTrue {
				w.start(relay)
				w.converge()
				w.expectAnswering(relay.Name)
				return
			}
			for _, n := range w.withRole(replica.Relay, replica.Host) {
				w.stop(n)
			}
			w.restore(backup)
			w.run(time.Second)
			w.start(relay)
			if !relay.replica.Copy(partition.BaseModel.Copy(0)).InDoubt() {
				w.fatalf("the relay would be restored by a mark that came before the origin had judged its seal")
			}
			w.run(target)
			w.expectRefusing(relay.Name)
		})
	}
}

// A relay whose disk is full goes on without it, so no folder knows of the publish. But none passes for a witness either.
func TestNoHostGoesBackwardAfterRelaysWithFullDisksServedALostPublish(t *testing.T) {
	for name, capacity := range map[string]int64{"with room": 1 << 30, "full": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			w.run(2 * time.Second)
			for _, n := range w.withRole(replica.Relay) {
				n.disk.SetCapacity(capacity)
			}
			backup := w.serveWhatABackupLacks()
			for _, n := range w.withRole(replica.Relay) {
				n.disk.SetCapacity(1 << 30)
			}
			w.losePowerAndRestore(backup)
			w.run(target)
			w.serveAllEverywhere()
		})
	}
}

// A plain host leaves it to its relays to note a version before it is served. Here they lose their folders as well as their power.
func TestNoHostGoesBackwardAfterItLostPowerAndItsRelaysTheirFolders(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"two seconds later": 2 * time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			backup := w.serveWhatABackupLacks()
			w.run(lasts)
			w.losePowerAndRestore(backup)
			for _, n := range w.withRole(replica.Relay) {
				w.wipe(n.Name)
				for _, h := range w.rows {
					delete(h.served, n) // only the host is judged
				}
			}
			w.run(target)
			w.serveAll(w.named("east-host-0"))
		})
	}
}

// The origin feeds its backup at once, as after a false `freshet resume`. Only a host can keep the emptied relays from going backward.
func TestNoRelayGoesBackwardOnAResumedBackupWhileAHostKnows(t *testing.T) {
	w := newWorldWithRestores(t, oneRegionSeed(t))
	w.restore(w.loseSomePublishes())
	for _, name := range []string{"east-relay-0", "east-relay-1", "east-host-1"} {
		w.wipe(name)
	}
	w.run(target)
	w.serveAllEverywhere()
}

// The only copy that knows is a host's, and the relays start empty. They cannot witness the cold start, so nobody is fed.
func TestNoRelayGoesBackwardWhileTheOnlyHostThatKnowsIsOutOfReach(t *testing.T) {
	for name, paused := range map[string]bool{"in reach": false, "out of reach": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWithRestores(t, oneRegionSeed(t)).withSeals()
			w.restore(w.loseSomePublishes())
			w.named("east-host-0").paused = paused
			for _, name := range []string{"east-relay-0", "east-relay-1", "east-host-1"} {
				w.wipe(name)
			}
			w.run(target)
			w.serveAllEverywhere()
		})
	}
}
