package e2e

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// dropTombstones does to a stopped host's folder what two bounds would have done.
func (c cluster) dropTombstones(host *local.Process) {
	c.t.Helper()
	c.editPartitions(host, func(rows *rowset.Set) {
		for _, table := range rows.Tables() {
			for slot := range table.Scan(row.Range{}.Keys()) {
				if r := table.Row(slot); r.Deleted() {
					rows.Advance(max(rows.Frontier, r.Version))
					rows.RaiseHorizon(r.Version)
					table.Remove(slot)
				}
			}
		}
	})
}

// editPartitions rewrites each partition in a stopped host's folder.
func (c cluster) editPartitions(host *local.Process, edit func(*rowset.Set)) {
	c.t.Helper()
	cluster, err := config.Load(c.ConfigPath)
	c.must(err)
	folder, err := disk.OS(host.Data)
	c.must(err)
	id, err := disk.ReadClusterID(folder)
	c.must(err)
	owner := disk.Identity{Cluster: cluster.Cluster, Partitions: cluster.Partitions, Groups: cluster.Groups}
	for _, p := range partition.All(cluster.Partitions) {
		var rows *rowset.Set
		c.must(checkpoint.ReadPartition(folder, owner, id, partition.BaseModel.Copy(p), func(r io.Reader) (err error) {
			rows, err = rowset.Load(r)
			return err
		}))
		edit(rows)
		c.must(checkpoint.WritePartition(folder, owner, id, partition.BaseModel.Copy(p), func(w io.Writer) error {
			_, err := rows.Save(w, noLock{})
			return err
		}))
		rows.Close()
	}
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

// The backup is so old that the region no longer has the tombstones. Rows that the origin has written since must stay.
func TestALostDeleteIsMadeAgainThoughItsTombstoneIsGone(t *testing.T) {
	t.Parallel()
	for name, overrideFirst := range map[string]bool{"before the override": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, smallest())
			trainer, ids, added := newTrainer(c.publisher("trainer")), hundredUsers(0), hundredUsers(1000)
			c.publishUsers(trainer, 1, ids, nil)
			backups := c.backUpOrigin()
			c.publishUsers(trainer, 2, ids[:50], ids[50:])
			c.awaitEqual(trainer)
			c.restartOn(backups, c.Origins...)
			c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
			host, rescued := c.Hosts[0], t.TempDir()
			c.stopAll(host)
			c.dropTombstones(host)
			if output, err := c.salvage(rescued, host.Data); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			want, choice := `users +50 +0 +0\n`, "ask"
			if overrideFirst {
				c.overrideOnceRegionsAreSafe()
				trainer.publisher = c.publisher("restarted")
				c.publishUsers(trainer, 3, slices.Concat(ids[90:], added), nil)
				want, choice = `users +40 +0 +110\n`, "merge"
			}
			c.mustCommand("import", rescued, "--doubtful", choice)
			c.mustCommand("redelete", rescued, "--doubtful", choice, "--unknown", "keep", "--dry-run")
			if output := c.mustCommand("redelete", rescued, "--doubtful", choice, "--unknown", "keep"); !regexp.MustCompile(want).MatchString(output) {
				t.Errorf("got %s", output)
			}
			c.mustCommand("redelete", rescued, "--doubtful", "take", "--unknown", "keep")
			if !overrideFirst {
				c.overrideOnceRegionsAreSafe()
			}
			origin := c.origin()
			c.await(func() error { return c.originHas(origin, trainer, "users", ids) })
			if overrideFirst {
				c.must(c.originHas(origin, trainer, "users", added))
			}
		})
	}
}

// A new cluster is loaded from an older folder. Then a newer one turns up, which has deleted rows and dropped their tombstones.
func TestANewClusterLosesTheRowsThatANewerCopyHadDeletedAndForgotten(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, host := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Hosts[0]
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	behind := c.moveAway(host)[host]
	c.startAll(host)
	c.awaitEqual(trainer)
	c.publishUsers(trainer, 2, nil, ids[60:])
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.dropTombstones(host)
	salvage := func(folders ...string) string {
		rescued := t.TempDir()
		if output, err := c.salvage(rescued, folders...); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return rescued
	}
	older, newer := salvage(behind), salvage(host.Data)
	joint := []string{salvage(behind, host.Data), salvage(host.Data, behind)}
	c.restartOn(nil, c.Origins...)
	c.await(func() error {
		_, err := c.command("init", "--abandon-regions")
		return err
	})
	c.mustCommand("import", older)
	expect := func(counts string, arguments ...string) {
		t.Helper()
		if output := c.mustCommand(append([]string{"redelete"}, arguments...)...); !regexp.MustCompile(`users +` + counts + `\n`).MatchString(output) {
			t.Errorf("want %s, and got %s", counts, output)
		}
	}
	expect(`0 +0 +40`, newer, "--doubtful", "take", "--unknown", "keep") // by itself it cannot show that it ever had those rows
	for _, both := range joint {
		expect(`0 +40 +0`, both, "--doubtful", "keep")
	}
	lists, _ := filepath.Glob(filepath.Join(joint[1], "*.outlived"))
	for _, list := range lists {
		c.must(os.Remove(list))
	}
	if output, err := c.command("redelete", joint[1], "--doubtful", "take"); err == nil || !strings.Contains(output, ".outlived") {
		t.Errorf("a salvage that has lost its lists of those rows passes for whole: %v: %s", err, output)
	}
	expect(`40 +0 +0`, joint[0], "--doubtful", "take")
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}

// forgetDeletesAndLoseTheOrigin deletes the last 40 of 100 users, and begins a new cluster.
// It returns an export that has those rows, and a host's folder that has not even their tombstones.
func (c cluster) forgetDeletesAndLoseTheOrigin(trainer *trainer, ids []uint64) (export, newer string) {
	export, host := c.t.TempDir(), c.Hosts[0]
	c.publishUsers(trainer, 1, ids, nil)
	c.mustCommand("export", export)
	c.publishUsers(trainer, 2, nil, ids[60:])
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.dropTombstones(host)
	c.restartOn(nil, c.Origins...)
	c.await(func() error {
		_, err := c.command("init", "--abandon-regions")
		return err
	})
	return export, host.Data
}

// importAndRedelete salvages some folders together, takes all that is in doubt, and makes a choice for unknown rows. It returns what redelete said.
func (c cluster) importAndRedelete(unknown string, folders ...string) string {
	rescued := c.t.TempDir()
	if output, err := c.salvage(rescued, folders...); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	c.mustCommand("import", rescued, "--doubtful", "take")
	return c.mustCommand("redelete", rescued, "--doubtful", "take", "--unknown", unknown)
}

// A new cluster is loaded from an export. Then a newer folder turns up, and the two are salvaged together.
func TestANewClusterLosesTheRowsOfAnExportThatANewerCopyHadDeletedAndForgotten(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	export, newer := c.forgetDeletesAndLoseTheOrigin(trainer, ids)
	c.mustCommand("import", export)
	output := c.importAndRedelete("ask", export, newer)
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

// A host was stopped while it followed an override, so its copy has no position. It lacks rows whose tombstones it had dropped.
func TestRedeleteCountsTheRowsThatACopyWithNoPositionLacks(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, host, rescued := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Hosts[0], t.TempDir()
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, nil, ids[50:])
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.dropTombstones(host)
	c.editPartitions(host, func(rows *rowset.Set) {
		rows.History.Restamped = rows.Frontier.NextEra(time.Now())
		rows.RaiseCeiling(rows.History.Restamped)
	})
	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	if output, err := c.command("redelete", rescued, "--doubtful", "take"); err == nil || !regexp.MustCompile(`users +0 +0 +50\n`).MatchString(output) {
		t.Errorf("got %s", output)
	}
}

// What loaded the new cluster is not salvaged again, so nothing shows that the old cluster ever had the rows.
func TestANewClusterLosesForgottenRowsThoughItsFirstCopyIsGone(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	export, newer := c.forgetDeletesAndLoseTheOrigin(trainer, ids)
	c.mustCommand("import", export)
	output := c.importAndRedelete("delete", newer)
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

// To the new cluster this is the test above: the same rows were loaded, and the salvage lacks the same 40. But here they were added after the folder was saved.
func TestANewClusterKeepsTheRowsThatWereAddedAfterASalvagedFolder(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, host := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Hosts[0]
	export, rescued := t.TempDir(), t.TempDir()
	c.publishUsers(trainer, 1, slices.Concat(ids[:60], hundredUsers(1000)), nil)
	c.publishUsers(trainer, 2, nil, hundredUsers(1000))
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.dropTombstones(host)
	c.publishUsers(trainer, 1, ids[60:], nil)
	c.mustCommand("export", export)
	c.restartOn(nil, c.Origins...)
	c.await(func() error {
		_, err := c.command("init", "--abandon-regions")
		return err
	})
	c.mustCommand("import", export)
	output := c.importAndRedelete("keep", host.Data)
	if err := c.originHas(c.origin(), trainer, "users", ids); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}

	if output, err := c.salvage(rescued, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if output, err := c.command("redelete", rescued, "--doubtful", "take"); err == nil || !strings.Contains(output, "40 rows were kept that the salvage lacks") {
		t.Errorf("redelete passes over rows that it cannot judge (%v): %s", err, output)
	}
	c.mustCommand("redelete", rescued, "--doubtful", "keep")
}
