package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// model is the live rows of a cluster.
type model map[rowName]state

func (c cluster) model() model { return c.list(c.origin()) }

// list returns all the rows of an origin, or of what stands in for one.
func (c cluster) list(origin snapshot.Source) model {
	c.t.Helper()
	all := model{}
	tables, err := origin.ConfirmedTables(c.ctx)
	c.must(err)
	for _, table := range tables {
		for p := range origin.Partitions() {
			for request := (&freshetv1.ListRequest{Table: table.Name, Partition: uint32(p)}); request != nil; {
				page, err := origin.List(c.ctx, request)
				c.must(err)
				for i, id := range page.Ids {
					width := len(page.Values) / len(page.Ids)
					all[rowName{table.Name, id}] = state{page.Versions[i], page.Values[i*width:][:width]}
				}
				if request.From = page.Next; page.Next == 0 {
					request = nil
				}
			}
		}
	}
	return all
}

func (t *trainer) model() model {
	all := model{}
	for name := range t.history {
		if latest := t.latest(name); latest.value != nil {
			all[name] = latest
		}
	}
	return all
}

// checkRolledBack fails unless the origin and the hosts hold the wanted values, and only rows that differed have new versions.
func (c cluster) checkRolledBack(before, wanted model) {
	c.t.Helper()
	after, witness := c.model(), newTrainer(nil)
	if len(after) != len(wanted) {
		c.t.Fatalf("the origin has %d rows, and the snapshot %d", len(after), len(wanted))
	}
	for name, now := range after {
		same := bytes.Equal(before[name].value, now.value)
		if !bytes.Equal(now.value, wanted[name].value) || same != (now.version == before[name].version) || now.version < before[name].version {
			c.t.Fatalf("%v went from version %d to %d; it has the snapshot's value: %t", name, before[name].version, now.version, bytes.Equal(now.value, wanted[name].value))
		}
		witness.history[name] = []state{now}
	}
	c.awaitEqual(witness)
}

func (c cluster) leaderOf(group int) (leader *local.Process) {
	c.t.Helper()
	c.await(func() error {
		i := slices.IndexFunc(c.Origins, func(node *local.Process) bool { return node.Name == c.status().Groups[group].Leader })
		if i < 0 {
			return errors.New("the group has no leader")
		}
		leader = c.Origins[i]
		return nil
	})
	return leader
}

// pagesRows of items make more than one page in each partition.
const pagesRows = 30_000

func (c cluster) publishPages(t *trainer) {
	batch := client.Batch{Table: "items"}
	for number := range pagesRows {
		name := rowName{"items", idOf(rowsInTable + number)}
		batch.IDs, batch.Values = append(batch.IDs, name.id), client.Encode(batch.Values, client.FP16, t.nudge(name, 128))
	}
	c.must(t.publish(c.ctx, batch))
}

// pausedExport returns an export that has been stopped part way.
func (c cluster) pausedExport() (export *exec.Cmd, folder string) {
	for {
		folder = c.t.TempDir()
		export = c.launch("export", folder, "--file-size", "1")
		for found := []string(nil); len(found) == 0; time.Sleep(time.Millisecond) {
			found, _ = filepath.Glob(filepath.Join(folder, "items-*.safetensors"))
			c.must(c.ctx.Err())
		}
		c.must(export.Process.Signal(syscall.SIGSTOP))
		if found, _ := filepath.Glob(filepath.Join(folder, "tower-*")); len(found) == 0 {
			return export, folder
		}
		c.must(errors.Join(export.Process.Signal(syscall.SIGCONT), export.Wait())) // too late to be part way
	}
}

func TestImportingAnOlderSnapshotRollsBack(t *testing.T) {
	c := start(t, smallest())
	c.completeBase()
	trainer, folder := newTrainer(c.publisher("trainer")), t.TempDir()
	c.train(trainer)
	c.mustCommand("export", folder)
	wanted := trainer.model()
	c.train(trainer) // changes, deletes and creates rows
	before := trainer.model()
	if output, err := c.command("export", folder); err == nil || !strings.Contains(output, "already holds") {
		t.Errorf("an export over a finished one: %v: %s", err, output)
	}

	c.mustCommand("import", folder, "--dry-run")
	c.checkRolledBack(before, before)
	c.mustCommand("import", folder, "--others", "keep", "--writer", "trainer")
	merged := maps.Clone(before)
	maps.Copy(merged, wanted)
	c.checkRolledBack(before, merged)
	if err := trainer.step(c.ctx); !errors.Is(err, client.ErrFenced) {
		t.Errorf("the trainer was not fenced: %v", err)
	}
	if c.mustCommand("import", folder); len(merged) == len(wanted) {
		t.Fatal("no row was created after the export")
	}
	c.checkRolledBack(before, wanted)
}

func TestAnExportOutlivesItsOwnDeathAndALeaders(t *testing.T) {
	c := start(t, smallest())
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	c.publishPages(trainer)
	wanted := trainer.model()

	export, killed := c.pausedExport()
	_, _ = export.Process.Kill(), export.Wait()
	if output, err := c.command("import", killed); err == nil || !strings.Contains(output, "run the export again") {
		t.Errorf("an import of half an export: %v: %s", err, output)
	}
	written, _ := filepath.Glob(filepath.Join(killed, "items-*.safetensors"))
	first, err := os.Stat(written[0])
	c.must(err)
	c.mustCommand("export", killed)
	if again, err := os.Stat(written[0]); err != nil || !os.SameFile(first, again) {
		t.Errorf("the second run did not keep the first one's file: %v", err)
	}

	leader := c.leaderOf(2)
	export, survived := c.pausedExport()
	leader.Kill()
	c.must(errors.Join(export.Process.Signal(syscall.SIGCONT), export.Wait(), leader.Start()))

	for _, folder := range []string{killed, survived} {
		c.train(trainer)
		before := c.model()
		c.mustCommand("import", folder)
		c.checkRolledBack(before, wanted)
	}
}

// The file that is written again ends at another row, so the next one no longer joins it.
func TestAnExportLeavesNoGapWhereAFileWasRemoved(t *testing.T) {
	c := start(t, smallest())
	c.completeBase()
	trainer, folder := newTrainer(c.publisher("trainer")), t.TempDir()
	c.publishPages(trainer)
	c.mustCommand("export", folder, "--file-size", "1")
	c.must(errors.Join(os.Remove(filepath.Join(folder, "manifest.json")), os.Remove(filepath.Join(folder, "items-0000-0000.safetensors"))))
	old := trainer.model()
	c.train(trainer)
	if output, err := c.command("export", folder, "--file-size", "1"); err != nil {
		if !strings.Contains(output, "export to a new folder") {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	c.mustCommand("import", folder)
	after := c.model()
	for name := range old {
		if after[name].value == nil {
			t.Fatalf("%v existed throughout the export, and its import deleted it", name)
		}
	}
}

func TestAnExportDuringTrainingHoldsPublishedRowsFromItsOwnTime(t *testing.T) {
	c := start(t, smallest())
	c.completeBase()
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	c.publishPages(trainer)
	began := map[rowName]int{}
	for name, states := range trainer.history {
		began[name] = len(states)
	}
	stop := c.inBackground(func() error { return trainer.step(c.ctx) })
	export, folder := c.pausedExport()
	stop()
	c.train(trainer)
	stop = c.inBackground(func() error { return trainer.step(c.ctx) })
	c.must(errors.Join(export.Process.Signal(syscall.SIGCONT), export.Wait()))
	stop()

	c.mustCommand("import", folder)
	exported := c.model()
	for name, states := range trainer.history {
		// The first state is the row's not existing yet, so the one at the start of the export has this place.
		since := append([]state{{}}, states...)[began[name]:]
		if !slices.ContainsFunc(since, func(s state) bool { return bytes.Equal(s.value, exported[name].value) }) {
			t.Fatalf("%v was exported in a state that it did not have during the export", name)
		}
	}
}

func TestAnImportOutlivesItsOwnDeathAndALeaders(t *testing.T) {
	c := start(t, smallest())
	trainer, folder := newTrainer(c.publisher("trainer")), t.TempDir()
	c.publishPages(trainer)
	c.mustCommand("export", folder, "--file-size", "1")
	wanted := trainer.model()
	c.publishPages(trainer)
	before := trainer.model()
	awaitMoreThan := func(done int) (restored int) {
		c.await(func() error {
			restored = 0
			for name, now := range c.model() {
				if now.version != before[name].version {
					restored++
				}
			}
			if restored <= done {
				return fmt.Errorf("%d rows are restored", restored)
			}
			return nil
		})
		return restored
	}

	// At this rate all chunks but the first wait for minutes.
	doomed := c.launch("import", folder, "--rate", "1kbps")
	awaitMoreThan(0)
	_, _ = doomed.Process.Kill(), doomed.Wait()
	done, leader := awaitMoreThan(0), c.leaderOf(0)
	second := c.launch("import", folder, "--rate", "8Mbps")
	awaitMoreThan(done)
	leader.Kill()
	c.must(errors.Join(second.Wait(), leader.Start()))
	c.checkRolledBack(before, wanted)
}

func TestADamagedSnapshotIsRefusedBeforeAnythingIsPublished(t *testing.T) {
	c := start(t, smallest())
	trainer, good := newTrainer(c.publisher("trainer")), t.TempDir()
	c.train(trainer)
	c.mustCommand("export", good)
	c.train(trainer)
	const last = "ads-0005-0000.safetensors"
	replace := func(old, new string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(new), 1) }
	}
	other, err := os.ReadFile(filepath.Join(good, "ads-0004-0000.safetensors"))
	c.must(err)
	for _, damage := range []struct {
		file, why string
		spoil     func([]byte) []byte
	}{
		{last, "checksum", flipABit},
		{last, "its header describes", func(data []byte) []byte { return data[:len(data)-1] }},
		{last, "safetensors header", func([]byte) []byte { return nil }},
		{last, "manifest describes", func([]byte) []byte { return other }},
		{last, "any of the cluster's tables", replace(`"ads.versions"`, `"ads.versionz"`)},
		{"manifest.json", "does not list", replace(last, "ads-0004-0000.safetensors")},
		{"manifest.json", "its layout is 2", replace(`"layout": 1`, `"layout": 2`)},
	} {
		folder := t.TempDir()
		c.must(os.CopyFS(folder, os.DirFS(good)))
		data, err := os.ReadFile(filepath.Join(folder, damage.file))
		c.must(errors.Join(err, os.WriteFile(filepath.Join(folder, damage.file), damage.spoil(data), 0o600)))
		if output, err := c.command("import", folder); err == nil || !strings.Contains(output, damage.why) || !strings.Contains(output, damage.file) {
			t.Errorf("want a refusal with %q: %v: %s", damage.why, err, output)
		}
	}
	c.checkRolledBack(trainer.model(), trainer.model())
}
