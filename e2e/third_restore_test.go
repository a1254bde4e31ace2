package e2e

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"testing"
)

// A history adds rows, which an older copy has. It deletes half, and a newer copy drops their tombstones. The origin is restored,
// and imports the newer copy. Then it is restored again, and of that second history only a host's folder is salvaged.
func TestADeleteThatALostOriginKnewOfOnlyFromAnImportIsNotUndoneUnasked(t *testing.T) {
	c := start(t, smallest())
	trainer, host, added := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(1000)
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	backups := c.backUpOrigin()
	salvage := func(prepare func()) string {
		c.stopAll(host)
		prepare()
		rescued := t.TempDir()
		if output, err := c.salvage(rescued, host.Data); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		c.startAll(host)
		return rescued
	}
	restore := func() {
		c.restartOn(backups, c.Origins...)
		c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
		c.overrideOnceRegionsAreSafe()
	}
	c.publishUsers(trainer, 2, added, nil)
	c.awaitEqual(trainer)
	older := salvage(func() {})
	c.publishUsers(trainer, 3, nil, added[50:])
	c.awaitEqual(trainer)
	newer := salvage(func() { c.dropTombstones(host) })
	restore()
	c.mustCommand("import", newer)
	c.mustCommand("redelete", newer)
	c.publishUsers(newTrainer(c.publisher("restarted")), 4, hundredUsers(2000), nil) // they show when the host is past the import
	c.await(func() error {
		if slices.Contains(c.awaitUsers(host, slices.Concat(added[:50], hundredUsers(2000))).Found, false) {
			return errors.New("the host lacks rows")
		}
		return nil
	})
	second := salvage(func() {})

	restore()
	c.mustCommand("import", second)
	c.mustCommand("redelete", second)
	if output, err := c.command("import", older); err == nil || !regexp.MustCompile(`users +150 +0 +0 +0 +50\n`).MatchString(output) {
		t.Errorf("the deleted rows should be in doubt: %v: %s", err, output)
	}
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(hundredUsers(0), added)))

	// The operator takes them. The second history's copy lacks them, and must say so.
	c.mustCommand("import", older, "--doubtful", "take")
	c.deleteFiftyUnknownUsers(second)
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(hundredUsers(0), added)))
}

// Only an export knows that 50 added rows were deleted, and the second history only from importing that.
// Half of them had been deleted once before the backup, so the second history has those older tombstones.
func TestAnOlderTombstoneHidesNoDeleteThatALostOriginKnewOfOnlyFromAnImport(t *testing.T) {
	c := start(t, smallest())
	trainer, host, added, exported := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(1000), t.TempDir()
	salvage := func(folders ...string) string {
		rescued := t.TempDir()
		if output, err := c.salvage(rescued, folders...); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return rescued
	}
	c.publishUsers(trainer, 1, hundredUsers(0), added[75:])
	c.awaitEqual(trainer)
	early := c.moveAway(host)[host]
	c.startAll(host)
	backups := c.backUpOrigin()
	restore := func() { c.resumeOnBackupsAndEmptyRelays(backups) }
	c.publishUsers(trainer, 2, added, nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.publishUsers(trainer, 3, nil, added[50:])
	c.mustCommand("export", exported)
	older, newer := salvage(host.Data), salvage(early, exported)

	restore()
	c.mustCommand("import", newer) // a redelete would renew those tombstones
	second := salvage(slices.Collect(maps.Values(c.moveAway(c.Origins...)))...)

	restore()
	c.mustCommand("import", older)
	c.mustCommand("import", second)
	c.deleteFiftyUnknownUsers(second)
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(hundredUsers(0), added)))
}

// deleteFiftyUnknownUsers requires redelete to fail and count 50 rows, until the operator chooses to delete them.
func (c cluster) deleteFiftyUnknownUsers(salvage string) {
	c.t.Helper()
	for _, doubtful := range []string{"ask", "merge", "take"} {
		output, err := c.command("redelete", salvage, "--doubtful", doubtful)
		if err == nil || !regexp.MustCompile(`(?s)users +0 +0 +50\n.*--unknown delete`).MatchString(output) {
			c.t.Errorf("with --doubtful %s, the deleted rows should be unknown: %v: %s", doubtful, err, output)
		}
	}
	c.mustCommand("redelete", salvage, "--unknown", "keep")
	output := c.mustCommand("redelete", salvage, "--unknown", "delete")
	if !regexp.MustCompile(`users +50 +0 +0\n`).MatchString(output) {
		c.t.Errorf("the unknown rows should be deleted: %s", output)
	}
	c.mustCommand("redelete", salvage)
}
