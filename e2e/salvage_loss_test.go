package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
	"github.com/larkfeed/freshet/internal/tool/salvage"
)

func (c cluster) salvageLossCommand(snapshot string, folders []string, flags ...string) *exec.Cmd {
	arguments := []string{"salvage", snapshot, "--config", c.ConfigPath, "--data", strings.Join(folders, ",")}
	return exec.CommandContext(c.ctx, binary, append(arguments, flags...)...)
}

// salvageLossRows counts the rows of a table in a snapshot's files.
func (c cluster) salvageLossRows(snapshot, table string) (rows int) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(snapshot, table+"-*.safetensors"))
	c.must(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.must(err)
		header, err := safetensors.Read(bytes.NewReader(data), int64(len(data)))
		c.must(err)
		for _, tensor := range header.Tensors {
			if tensor.Name == table+".ids" {
				rows += int(tensor.Shape[0])
			}
		}
	}
	return rows
}

// salvageLossHeld counts the rows of a table that one stopped node's folder has.
func (c cluster) salvageLossHeld(node *local.Process, table string) (rows int) {
	c.t.Helper()
	folder, err := disk.OS(node.Data)
	c.must(err)
	cluster, err := config.Load(c.ConfigPath)
	c.must(err)
	source, err := salvage.Open(cluster, "", []disk.FS{folder}, slog.New(slog.DiscardHandler))
	c.must(err)
	defer source.Close()
	for name := range c.list(source) {
		if name.table == table {
			rows++
		}
	}
	return rows
}

// This is docs/recovery.md's "only hosts are ahead", where one shard's host has crashed and so has saved nothing.
// The restored origin still has the older rows of that shard, and no other copy of them is left.
func TestImportingAPartialSalvageKeepsThePartitionsThatItLacks(t *testing.T) {
	plan := smallest()
	plan.Shards = 2
	c := start(t, plan)
	trainer, inBackup := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, inBackup, nil)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.awaitEqual(trainer)

	c.stopAll(c.Hosts[0])
	c.Hosts[1].Kill()
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.awaitWhole()
	lacking := func() (ids []uint64) {
		rows, err := c.origin().Read(c.ctx, "users", inBackup)
		c.must(err)
		for i, published := range rows {
			if published.Value == nil {
				ids = append(ids, inBackup[i])
			}
		}
		return ids
	}
	if gone := lacking(); len(gone) > 0 {
		t.Fatalf("the backup lacks %v", gone)
	}

	snapshot := t.TempDir()
	if output, err := c.salvageLossCommand(snapshot, []string{c.Hosts[0].Data}, "--partial").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	output, _ := c.command("import", snapshot) // to refuse would be right too
	if gone := lacking(); len(gone) > 0 {
		t.Errorf("the import deleted %d of the origin's %d rows, in partitions of which the salvage had no copy:\n%s", len(gone), len(inBackup), output)
	}
}

// The operator begins with too few folders, interrupts that, and gives all of them.
func TestASalvageThatIsRunAgainTakesRowsFromTheFoldersThatItNames(t *testing.T) {
	plan := smallest()
	plan.Shards = 2
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.publishPages(trainer)
	c.awaitEqual(trainer)
	c.stopAll(c.Hosts...)
	all := []string{c.Hosts[0].Data, c.Hosts[1].Data}

	var snapshot string
	for interrupted := false; !interrupted; {
		snapshot = t.TempDir()
		first := c.salvageLossCommand(snapshot, all[:1], "--partial")
		c.must(first.Start())
		for found := []string(nil); len(found) < 6; time.Sleep(200 * time.Microsecond) {
			found, _ = filepath.Glob(filepath.Join(snapshot, "users-*.safetensors"))
			c.must(c.ctx.Err())
		}
		_ = first.Process.Signal(os.Interrupt) // it may have ended
		_ = first.Wait()
		_, err := os.Stat(filepath.Join(snapshot, "manifest.json"))
		interrupted = errors.Is(err, os.ErrNotExist)
	}

	control := t.TempDir()
	c.must(c.salvageLossCommand(control, all).Run())
	if rows := c.salvageLossRows(control, "users"); rows != 100 {
		t.Fatalf("a salvage into a new folder has %d users", rows)
	}
	output, err := c.salvageLossCommand(snapshot, all).CombinedOutput()
	if err != nil {
		return // to refuse the folder is right too
	}
	if rows := c.salvageLossRows(snapshot, "users"); rows != 100 {
		t.Errorf("the salvage succeeded with %d of the 100 users that its folders have:\n%s", rows, output)
	}
}

// A load waits for a thin link, so the region's frontier stands still while rows arrive.
// One relay goes down early in it. Its sibling gets many more rows before the origin is lost.
func TestASalvageTakesRowsThatOnlyOneOfItsFoldersHas(t *testing.T) {
	plan := smallest()
	plan.Budget = 400_000
	c := start(t, plan)
	trainer, relays := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	batch := client.Batch{Table: "items"}
	for number := range 5400 {
		name := rowName{"items", idOf(number)}
		batch.IDs, batch.Values = append(batch.IDs, name.id), client.Encode(batch.Values, client.FP16, trainer.nudge(name, 128))
	}
	c.must(trainer.publish(c.ctx, batch))
	awaitItems := func(relay *local.Process, least int) {
		host, err := client.DialHost(c.ctx, relay.Address, c.As(trust.Reader))
		c.must(err)
		defer host.Close()
		c.await(func() error {
			rows, err := host.Lookup(c.ctx, "items", batch.IDs)
			if err != nil {
				return err
			}
			if found := len(slices.DeleteFunc(rows.Found, func(found bool) bool { return !found })); found < least {
				return fmt.Errorf("%s has %d items", relay.Name, found)
			}
			return nil
		})
	}
	awaitItems(relays[0], 300)
	c.stopAll(relays[0])
	awaitItems(relays[1], 3500)
	for _, node := range c.Origins {
		node.Kill()
	}
	c.stopAll(relays[1])

	snapshot := t.TempDir()
	output, err := c.salvageLossCommand(snapshot, []string{relays[0].Data, relays[1].Data}).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	early, late, saved := c.salvageLossHeld(relays[0], "items"), c.salvageLossHeld(relays[1], "items"), c.salvageLossRows(snapshot, "items")
	if saved < max(early, late) {
		t.Errorf("the folders have %d and %d items, and the salvage of both has %d:\n%s", early, late, saved, output)
	}
}

// docs/recovery.md: "To keep the region's rows, salvage them, override as below, and import them."
// The restored origin takes publishes for as long as the region is out of its reach.
func TestKeepingARegionsRowsDeletesNoneThatOnlyTheOriginHas(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer, relay := newTrainer(c.publisher("trainer")), c.Relays["europe"][0]
	inBackup, inRegion, onOrigin := hundredUsers(0), hundredUsers(1000), hundredUsers(2000)
	c.publishUsers(trainer, 1, inBackup, nil)
	backups := c.moveAway(c.Origins...)
	c.restartOn(backups, c.Origins...)
	c.publishUsers(trainer, 2, inRegion, nil)
	c.awaitEqual(trainer)
	c.expectNothingToRepair()
	c.SetCut("europe", c.Origins, true)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.publishUsers(newTrainer(c.publisher("restarted")), 3, onOrigin, nil)
	c.SetCut("europe", c.Origins, false)
	c.awaitWhole()
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)

	snapshot := t.TempDir()
	c.stopAll(relay)
	if output, err := c.salvageLossCommand(snapshot, []string{relay.Data}).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	existing := func(ids []uint64) int {
		rows, err := c.origin().Read(c.ctx, "users", ids)
		c.must(err)
		return len(slices.DeleteFunc(rows, func(published client.PublishedRow) bool { return published.Value == nil }))
	}
	if kept := existing(onOrigin); kept != 100 {
		t.Fatalf("the override kept %d of the origin's 100 newest rows", kept)
	}
	output := c.chooseForDoubtful("import", snapshot, "merge")
	if old, rescued, newest := existing(inBackup), existing(inRegion), existing(onOrigin); old != 100 || rescued != 100 || newest != 100 {
		t.Errorf("of 100 each, the origin has %d rows of the backup, %d of the region, and %d that it acknowledged since:\n%s", old, rescued, newest, output)
	}
}

// The region's rows are newer than the backup's, although the override has given those higher versions.
// Some have been written or deleted since, and a trainer goes on writing others during the import.
func TestImportingASalvageAfterAnOverrideUndoesNothingNewer(t *testing.T) {
	c := start(t, smallest())
	trainer, relay, ids := newTrainer(c.publisher("trainer")), c.Relays["europe"][0], hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqual(trainer)
	snapshot := t.TempDir()
	c.stopAll(relay)
	if output, err := c.salvage(snapshot, relay.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitWhole()
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")

	written, deleted, busy, lost := ids[:20], ids[20:40], ids[40:60], ids[60:]
	origin := c.origin()
	c.await(func() error { // until every group has applied the override
		rows, err := origin.Read(c.ctx, "users", ids)
		if err == nil && slices.ContainsFunc(rows, func(r client.PublishedRow) bool { return row.Version(r.Version).Era() == 0 }) {
			err = errors.New("some rows have not been stamped again")
		}
		return err
	})
	publisher, weight := c.publisher("restarted"), float32(3)
	publish := func(ids, deletes []uint64) error {
		batch := client.Batch{Table: "users", IDs: ids, Deletes: deletes}
		for _, id := range ids {
			batch.Values = client.Encode(batch.Values, client.FP32, []float32{1, 2, float32(id), weight})
		}
		_, err := publisher.Publish(c.ctx, batch)
		return err
	}
	check := func(ids []uint64, weight float32) error {
		rows, err := origin.Read(c.ctx, "users", ids)
		for i, published := range rows {
			want := client.Encode(nil, client.FP32, []float32{1, 2, float32(ids[i]), weight})
			if weight == 0 && published.Value != nil || weight != 0 && !bytes.Equal(published.Value, want) {
				return fmt.Errorf("user %d is %v, and should end in %v", ids[i], client.Decode(nil, client.FP32, published.Value), weight)
			}
		}
		return err
	}
	c.must(publish(written, deleted))
	stop := c.inBackground(func() error {
		weight++
		return errors.Join(publish(busy, nil), check(busy, weight))
	})
	c.mustCommand("import", snapshot, "--doubtful", "merge")
	c.mustCommand("import", snapshot, "--doubtful", "merge")
	stop()
	c.must(errors.Join(check(written, 3), check(deleted, 0), check(busy, weight), check(lost, 2)))

	files, err := filepath.Glob(filepath.Join(snapshot, "users-*.safetensors"))
	c.must(err)
	for _, arguments := range [][]string{{snapshot, "--others", "delete"}, files} {
		if output, err := c.command(append([]string{"import"}, arguments...)...); err == nil {
			t.Errorf("import %v went ahead: %s", arguments, output)
		}
	}
}

// The origin cannot tell that the second salvage is newer than the first, so it asks.
func TestAnImportFailsUntilTheOperatorHasChosenForDoubtfulRows(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0)
	var salvages []string
	for weight := range 2 {
		c.publishUsers(trainer, float32(weight), ids, nil)
		c.awaitEqual(trainer)
		c.stopAll(host)
		salvages = append(salvages, t.TempDir())
		if output, err := c.salvageLossCommand(salvages[weight], []string{host.Data}, "--partial").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		c.startAll(host)
	}
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	for _, step := range []struct {
		arguments []string
		fails     bool
		weight    float32
	}{
		{arguments: []string{salvages[0]}},
		{arguments: []string{salvages[1]}, fails: true},
		{arguments: []string{salvages[1], "--doubtful", "keep"}},
		{arguments: []string{salvages[1], "--doubtful", "take", "--dry-run"}},
		{arguments: []string{salvages[1], "--doubtful", "take"}, weight: 1},
	} {
		output, err := c.command(append([]string{"import"}, step.arguments...)...)
		if (err != nil) != step.fails || step.fails && !strings.Contains(output, "100 rows were left") {
			t.Fatalf("import %v: %v: %s", step.arguments, err, output)
		}
		rows, err := c.origin().Read(c.ctx, "users", ids)
		c.must(err)
		for i, published := range rows {
			if !bytes.Equal(published.Value, client.Encode(nil, client.FP32, []float32{1, 2, float32(ids[i]), step.weight})) {
				t.Fatalf("after import %v, user %d is %v", step.arguments, ids[i], client.Decode(nil, client.FP32, published.Value))
			}
		}
	}
}

// There are more layers than partitions, so some files have several. Each layer must be judged by its own version.
func TestASalvageBringsBackDenseLayersThatShareAFile(t *testing.T) {
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	layers := 2*c.origin().Partitions() + 2
	publishLayers := func(first, step int) {
		for id := first; id < layers; id += step {
			values := client.Encode(nil, client.FP32, trainer.nudge(rowName{"tower", uint64(id)}, 3+id))
			c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{uint64(id)}, Values: values}))
		}
	}
	publishLayers(0, 1)
	backups := c.backUpOrigin()
	publishLayers(1, 2)
	c.awaitEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	relays := c.Relays["europe"]
	c.stopAll(relays...)
	snapshot := t.TempDir()
	if output, err := c.salvageLossCommand(snapshot, []string{relays[0].Data, relays[1].Data}, "--partial").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.startAll(relays...)
	c.overrideOnceRegionsAreSafe()
	c.mustCommand("import", snapshot)
	got := c.model()
	for name, want := range trainer.model() {
		if !bytes.Equal(got[name].value, want.value) {
			t.Errorf("%v was not brought back", name)
		}
	}
}

// This is docs/recovery.md's "The origin is empty". A host's folder is once behind the export, and once ahead of it.
func TestASalvageTakesTheNewerOfAnExportsRowAndARegions(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, host := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Hosts[0]
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	behind := c.moveAway(host)[host]
	c.startAll(host)
	c.publishUsers(trainer, 2, slices.Concat(ids[:20], hundredUsers(1000)), ids[20:40])
	exported := t.TempDir()
	c.mustCommand("export", exported, "--file-size", "100B")
	atExport := c.model()
	c.publishUsers(trainer, 3, slices.Concat(ids[10:30], hundredUsers(2000)), ids[40:60])
	c.awaitEqual(trainer)
	atEnd := c.model()
	c.stopAll(host)

	for folder, want := range map[string]model{behind: atExport, host.Data: atEnd} {
		rescued := t.TempDir()
		if output, err := c.salvage(rescued, exported, folder); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		c.restartOn(nil, c.Origins...)
		c.await(func() error {
			_, err := c.command("init", "--abandon-regions")
			return err
		})
		c.mustCommand("import", rescued)
		if got := c.model(); !maps.EqualFunc(got, want, func(a, b state) bool { return string(a.value) == string(b.value) }) {
			t.Errorf("with %s the new cluster has %d rows, which are not the %d that were newest", folder, len(got), len(want))
		}
	}
}

// The host stopped before the backup was made, so only the export shows that some of the backup's rows were deleted since.
func TestRedeleteTakesARowThatOnlyAnExportKnowsToBeDeleted(t *testing.T) {
	c := start(t, smallest())
	trainer, host, later := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(1000)
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.publishUsers(trainer, 2, later, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 3, later[:20], later[50:])
	exported, rescued, want := t.TempDir(), t.TempDir(), c.model()
	c.mustCommand("export", exported, "--file-size", "100B")
	if output, err := c.salvage(rescued, exported, host.Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.mustCommand("import", rescued, "--doubtful", "keep")
	c.mustCommand("redelete", rescued)
	if got := c.model(); !maps.EqualFunc(got, want, func(a, b state) bool { return string(a.value) == string(b.value) }) {
		t.Errorf("the origin has %d rows, which are not the export's %d", len(got), len(want))
	}
}

// Only the host is ahead of the backup, so the restored origin takes publishes, and is exported.
func TestASalvageRefusesAnExportOfARestoredOrigin(t *testing.T) {
	c := start(t, smallest())
	trainer, host := newTrainer(c.publisher("trainer")), c.Hosts[0]
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.publishUsers(newTrainer(c.publisher("restarted")), 2, hundredUsers(1000), nil)
	exported := t.TempDir()
	c.mustCommand("export", exported)
	if output, err := c.salvage(t.TempDir(), exported, host.Data); err == nil || !strings.Contains(string(output), "another history") {
		t.Errorf("the salvage ended with the error %v: %s", err, output)
	}
}
