package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/tool/local"
)

func TestAnOriginFromAnOldBackupWaitsForTheOperatorsWord(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, host := newTrainer(c.publisher("trainer")), c.Hosts[0]
	kept, lost, later := hundredUsers(0), hundredUsers(1000), hundredUsers(2000)
	c.publishUsers(trainer, 1, kept, nil)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.publishUsers(trainer, 2, lost, nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair() // by its end, the region's frontier has passed those rows

	// Publishing takes the origin's versions past the region's, and a restart has it forget all but its disk.
	// It takes those publishes only because the region is out of its reach, and the operator vouches for it.
	c.SetCut("europe", c.Origins, true)
	c.restartOn(backups, c.Origins...)
	c.resume()
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 3, later, nil)
	c.SetCut("europe", c.Origins, false)
	c.awaitStatus(`CRITICAL europe-relay-\d: holds publishes that the origin has lost.*freshet override`)
	c.stopAll(c.Origins...)
	c.startAll(c.Origins...)
	c.awaitWhole()
	c.awaitStatus(`(?s)holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.expectNoAcknowledgement(trainer.publisher)
	if output, err := c.command("verify"); err == nil {
		t.Errorf("verify finds nothing wrong:\n%s", output)
	}
	rows := c.awaitUsers(host, slices.Concat(lost, later))
	for i := range lost {
		if rows.Value(i) == nil || rows.Value(len(lost)+i) != nil {
			t.Fatalf("the region was fed: user %d is %x, and user %d is %x", lost[i], rows.Value(i), later[i], rows.Value(len(lost)+i))
		}
	}

	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	all := slices.Concat(lost, kept, later)
	c.await(func() error {
		rows := c.awaitUsers(host, all)
		for i, id := range all {
			if found := rows.Value(i) != nil; found == (i < len(lost)) {
				return fmt.Errorf("for user %d, found is %v", id, found)
			}
		}
		return nil
	})

	// The override has destroyed nothing, although nobody salvaged first.
	c.awaitStatus(`europe-relay-\d: keeps rows that the origin lost in set-aside-1`)
	c.chooseForDoubtful("import", c.salvageQuarantined(c.Relays["europe"]...), "merge")
	c.must(c.originHas(c.origin(), trainer, "users", all))
	c.await(func() error {
		if rows := c.awaitUsers(host, all); slices.Contains(rows.Found, false) {
			return fmt.Errorf("the host lacks some users: %v", rows.Found)
		}
		return nil
	})
	c.awaitWellWithoutQuarantinedRows()
}

func TestAHostKeepsTheLastCopyOfWhatAnOldBackupLacks(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair()

	// The relays start empty and the host is paused, so the origin meets nobody who is ahead of it.
	c.freeze(c.Hosts...)
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.publishUsers(newTrainer(c.publisher("restarted")), 3, hundredUsers(2000), nil)
	c.thaw(c.Hosts...)
	c.awaitStatus(`europe-host-1: holds publishes that the origin has lost`)
	if output, err := c.command("verify"); err == nil {
		t.Errorf("verify finds nothing wrong:\n%s", output)
	}
	c.awaitEqualOn(trainer, c.Hosts)
}

// hundredUsers are enough to have some in every partition.
func hundredUsers(first uint64) (ids []uint64) {
	for id := range uint64(100) {
		ids = append(ids, first+id)
	}
	return ids
}

// The lost versions come from a clock that ran ahead, and the restored origin then issues versions on both sides of them.
func TestALossIsSeenWhateverTheClockSaid(t *testing.T) {
	plan := smallest()
	var clock originClocks
	plan.Binary, clock = withOriginClocks(t)
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.must(clock.Set(time.Hour))
	time.Sleep(clocksCompared)
	c.publishUsers(trainer, 1, hundredUsers(1000), nil)
	c.awaitEqual(trainer)

	c.SetCut("europe", c.Origins, true)
	c.must(clock.Set(0))
	c.restartOn(backups, c.Origins...)
	c.resume()
	restarted := newTrainer(c.publisher("restarted"))
	c.publishUsers(restarted, 2, hundredUsers(2000), nil)
	c.must(clock.Set(2 * time.Hour))
	time.Sleep(clocksCompared)
	c.publishUsers(restarted, 3, hundredUsers(2000), nil)
	c.SetCut("europe", c.Origins, false)
	c.awaitStatus(`europe-relay-\d: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.awaitEqual(trainer)
}

// The first override is lost with the restore, so the second would begin the same era, at a lower version.
func TestAnOverrideGetsAboveAnEarlierOneThatWasLost(t *testing.T) {
	plan := smallest()
	var clock originClocks
	plan.Binary, clock = withOriginClocks(t)
	c := start(t, plan)
	host := c.Hosts[0]
	witness := forwardWitness{c, slices.Concat(hundredUsers(0), hundredUsers(1000)), map[*local.Process][]uint64{}}
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)

	for round, offset := range []time.Duration{0, -time.Hour} {
		c.publishUsers(newTrainer(c.publisher(fmt.Sprint("lost-", round))), 2, hundredUsers(1000), nil)
		witness.awaitOrigins(host)
		c.must(clock.Set(offset))
		c.restartOn(backups, c.Origins...)
		c.awaitWhole()
		c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
		c.mustCommand("override", "--accept-data-loss")
		c.mustCommand("reopen")
		witness.awaitOrigins(host)
		c.awaitWellWithoutQuarantinedRows()
	}
}

// No new term has issued a version, so the host sees only marks that are below its rows, as after a flipped bit.
func TestAHostKeepsTheLastCopyWhileARestoredOriginIsIdle(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair()

	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitStatus(`europe-host-1: holds publishes that the origin has lost`)
	c.awaitEqualOn(trainer, c.Hosts)
}
