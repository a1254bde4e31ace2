package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// moveAway stops nodes, and leaves them empty folders. It returns where each one's data has gone.
func (c cluster) moveAway(nodes ...*local.Process) map[*local.Process]string {
	c.t.Helper()
	moved := map[*local.Process]string{}
	c.stopAll(nodes...)
	for _, node := range nodes {
		moved[node] = filepath.Join(c.t.TempDir(), node.Name)
		c.must(os.Rename(node.Data, moved[node]))
	}
	return moved
}

// stopAll stops nodes cleanly, so that relays and hosts save their rows.
func (c cluster) stopAll(nodes ...*local.Process) {
	c.t.Helper()
	failures := make([]error, len(nodes))
	var stopping sync.WaitGroup
	for i, node := range nodes {
		stopping.Go(func() { failures[i] = node.Stop() })
	}
	stopping.Wait()
	c.must(errors.Join(failures...))
}

func (c cluster) startAll(nodes ...*local.Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.must(node.Start())
	}
}

// restartOn kills nodes, and starts each on a copy of its folder in folders, or else on an empty one.
func (c cluster) restartOn(folders map[*local.Process]string, nodes ...*local.Process) {
	c.t.Helper()
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		c.must(os.RemoveAll(node.Data))
		if folder, given := folders[node]; given {
			c.must(restore(node.Data, folder))
		}
	}
	c.startAll(nodes...)
}

// contents returns the files of a folder by name. It leaves out the lists of relays and sites, which a host always writes.
func (c cluster) contents(folder string) map[string]string {
	c.t.Helper()
	files := map[string]string{}
	entries, err := fs.ReadDir(os.DirFS(folder), ".")
	c.must(err)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), "relays") && !strings.HasPrefix(entry.Name(), "sites") {
			data, err := os.ReadFile(filepath.Join(folder, entry.Name()))
			c.must(err)
			files[entry.Name()] = string(data)
		}
	}
	return files
}

// awaitNotReady waits until a node's /readyz fails with the given words.
func (c cluster) awaitNotReady(node *local.Process, words string) {
	c.t.Helper()
	c.await(func() error {
		if _, err := c.fetch(node, "/readyz"); err == nil || !strings.Contains(err.Error(), words) {
			return fmt.Errorf("%s does not refuse with %q: %v", node.Name, words, err)
		}
		return nil
	})
}

// checkRefusesLookups asks as a client would that has never heard of cluster ids.
func (c cluster) checkRefusesLookups(host *local.Process) {
	c.t.Helper()
	answer, err := freshetv1.NewLookupServiceClient(c.dial(host.Address)).Lookup(c.ctx, &freshetv1.LookupRequest{Table: "users", Ids: []uint64{1}})
	if err == nil {
		c.t.Errorf("%s answers: %v", host.Name, answer)
	}
}

func (c cluster) checkNoPublish(publisher *client.Publisher) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := publisher.Publish(ctx, client.Batch{Table: "users", Deletes: []uint64{1}}); err == nil {
		c.t.Fatal("a publish was acknowledged")
	}
}

func TestInitMakesOneClusterHoweverOftenItIsRun(t *testing.T) {
	plan := smallest()
	plan.NoInit = true
	c := start(t, plan)
	c.awaitStatus(`CRITICAL origin-1, origin-2, origin-3: .*mount the volumes.*freshet init`)

	c.Origins[2].Kill() // for all that the others know, it holds a cluster
	if output, err := c.command("init", "--timeout", "2s"); err == nil || !strings.Contains(output, "origin-3") {
		t.Fatalf("init did not wait for every node (%v): %s", err, output)
	}
	c.must(c.Origins[2].Start())

	outputs := make([]string, 4)
	var racing sync.WaitGroup
	for i := range outputs {
		racing.Go(func() {
			var err error
			if outputs[i], err = c.command("init", "--timeout", testTimeout.String()); err != nil {
				t.Error(err)
			}
		})
	}
	racing.Wait()
	c.must(c.AwaitReady(c.ctx))
	said, id := strings.Join(outputs, ""), string(c.id())
	if strings.Count(said, "Made a new cluster") != 1 || strings.Count(said, id) != len(outputs) {
		t.Errorf("the cluster is %s, and init said:\n%s", id, said)
	}

	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	if output := c.mustCommand("init"); !strings.Contains(output, "nothing was changed") || !strings.Contains(output, id) {
		t.Errorf("a second init said: %s", output)
	}
	c.awaitEqual(trainer)
}

func TestAnOriginOnEmptyFoldersStopsAndErasesNothing(t *testing.T) {
	c := start(t, smallest())
	trainer, host, relays := newTrainer(c.publisher("trainer")), c.Hosts[0], c.Relays["europe"]
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)

	volumes := c.moveAway(c.Origins...)
	c.startAll(c.Origins...)
	c.checkNoPublish(trainer.publisher)
	for _, node := range c.Origins {
		c.awaitNotReady(node, "freshet init")
	}
	c.awaitWarning("other_cluster", relays[0].Name)
	for _, command := range [][]string{{"init"}, {"override", "--accept-data-loss"}} {
		if output, err := c.command(command...); err == nil {
			t.Fatalf("%s went ahead: %s", command[0], output)
		} else if !strings.Contains(err.Error(), "mount") {
			t.Errorf("%s does not say what to do: %v", command[0], err)
		}
	}
	c.awaitEqual(trainer)

	// With the volumes back, all goes on, even for the same publisher.
	c.restartOn(volumes, c.Origins...)
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	model := c.model()

	// Now they are gone for good, and the operator begins again without stopping the region.
	c.restartOn(nil, c.Origins...)
	c.mustCommand("init", "--abandon-regions")
	c.awaitNotReady(host, "not the one that is running")
	c.checkRefusesLookups(host)
	c.checkNoPublish(trainer.publisher)
	c.awaitWarning("other_cluster", relays[1].Name)

	// The region still has every row, and the new cluster can be loaded from it.
	regional, snapshot := c.moveAway(host, relays[0], relays[1]), t.TempDir()
	if output, err := c.salvage(snapshot, regional[host], regional[relays[0]]); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.startAll(host, relays[0], relays[1])
	c.mustCommand("import", snapshot)
	if salvaged := c.model(); len(model) == 0 || !maps.EqualFunc(model, salvaged, func(a, b state) bool { return string(a.value) == string(b.value) }) {
		t.Errorf("the new cluster has %d rows, which are not the old one's %d", len(salvaged), len(model))
	}
	c.must(c.AwaitReady(c.ctx))
}

func TestFoldersOfAnEarlierClusterAreKeptOut(t *testing.T) {
	plan := smallest()
	plan.Copies = 2
	c := start(t, plan)
	old, oldReader := newTrainer(c.publisher("trainer")), c.reader("europe")
	c.must(old.step(c.ctx))
	c.awaitEqual(old)
	origin, relay, host, other := c.Origins[0], c.Relays["europe"][0], c.Hosts[0], c.Hosts[1]

	// A new cluster under the old name, in which one host keeps its folder.
	earlier := c.moveAway(c.Processes()...)
	c.restartOn(map[*local.Process]string{host: earlier[host]}, c.Processes()...)
	c.mustCommand("init")
	trainer := newTrainer(c.publisher("trainer"))
	awaitOnlyNewRows := func() {
		t.Helper()
		c.must(trainer.step(c.ctx))
		c.await(func() error { return trainer.checkHost(c.ctx, other.Address, c.As(trust.Reader)) })
	}
	awaitOnlyNewRows()
	c.awaitStatus(`CRITICAL europe-host-1: has a data folder of another cluster.*empty`)
	c.checkRefusesLookups(host)

	// Clients of the old cluster do not slip into the new one.
	c.checkNoPublish(old.publisher)
	brief, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if rows, err := oldReader.Lookup(brief, "users", []uint64{1}); err == nil {
		t.Errorf("the old cluster's reader got %v", rows)
	}

	c.stopAll(host)

	// A relay and an origin node get their old folders too, while a host starts empty beside them.
	c.restartOn(earlier, origin, relay)
	c.restartOn(nil, other)
	c.awaitWarning("other_cluster", origin.Name)
	c.awaitWarning("other_cluster", relay.Name)
	c.awaitNotReady(origin, "not the one that is running")
	trainer.publisher = c.publisher("trainer")
	awaitOnlyNewRows()
	reader, err := client.NewReader(c.ctx, local.Addresses(c.Relays["europe"]), c.As(trust.Reader))
	c.must(err)
	defer reader.Close()
	c.await(func() error { return newRanker(reader, trainer).step(c.ctx) })

	c.stopAll(relay)
	for _, node := range []*local.Process{relay, host} {
		if !maps.Equal(c.contents(node.Data), c.contents(earlier[node])) {
			t.Errorf("the folder of %s was changed", node.Name)
		}
	}

	// A folder that has lost the file with its identity is still known for what it is.
	c.must(os.Remove(filepath.Join(earlier[host], "IDENTITY")))
	c.restartOn(map[*local.Process]string{host: earlier[host]}, origin, relay, host)
	c.awaitNotReady(host, "not the one that is running")

	c.restartOn(nil, host)
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	c.awaitStatus("All is well")
}

func TestEmptyOriginNodesNeverFoundAGroupAnew(t *testing.T) {
	plan := smallest()
	plan.Origins = 4 // so that one node has the cluster's id, and no seat in group 0
	c := start(t, plan)
	trainer, members := newTrainer(c.publisher("trainer")), c.Origins[:3]
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)

	volumes := c.moveAway(members...)
	c.startAll(members...)
	c.awaitStatus(`group 0: has no leader.*no origin node holds any of the group's data`)
	if output := c.mustCommand("init"); !strings.Contains(output, "nothing was changed") {
		t.Errorf("init said: %s", output)
	}
	c.checkStuck(trainer.publisher, "mount the volumes")

	c.restartOn(volumes, members...)
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}

// foldersWithoutIDs has the folders of a stopped cluster of smallest(), from a version of Freshet
// without cluster ids. Its users 0 to 99 are {id, 1, 2, 3}, but for user 7, which was deleted.
const foldersWithoutIDs = "testdata/folders-without-ids"

func TestAClusterFromBeforeIDsIsUpgradedWithoutInit(t *testing.T) {
	plan := smallest()
	plan.NoInit = true
	c := start(t, plan)
	folders, host := map[*local.Process]string{}, c.Hosts[0]
	for _, node := range c.Processes() {
		folders[node] = filepath.Join(foldersWithoutIDs, node.Name)
	}
	checkRows := func() {
		t.Helper()
		ids := hundredUsers(0)
		rows := c.awaitUsers(host, ids)
		for id := range ids {
			want := client.Encode(nil, client.FP32, []float32{float32(id), 1, 2, 3})
			if id == 7 {
				want = nil
			}
			if !slices.Equal(rows.Value(id), want) {
				t.Fatalf("user %d is %x", id, rows.Value(id))
			}
		}
	}
	c.restartOn(folders, c.Processes()...)
	c.resume() // relays load no file that lacks an id, so they can witness nothing
	checkRows()
	c.await(func() error {
		id := c.id()
		for _, node := range c.Processes() {
			if own := c.describe(node).ClusterId; own != string(id) || !id.Upgraded() {
				return fmt.Errorf("%s has the id %q, and the cluster %q", node.Name, own, id)
			}
		}
		return nil
	})

	// The id lasts, and the old files do not pass for damaged.
	id := c.id()
	for _, node := range c.Processes() {
		node.Kill()
	}
	c.startAll(c.Processes()...)
	checkRows()
	if discarded := c.metric(host, "freshet_checkpoint_discarded_total"); discarded > 0 || c.id() != id {
		t.Errorf("the host discarded %v files, and the id went from %s to %s", discarded, id, c.id())
	}
	c.expectNothingToRepair()

	// A cluster that init made adopts no such folder.
	c.restartOn(map[*local.Process]string{host: folders[host]}, c.Processes()...)
	c.mustCommand("init")
	c.awaitWarning("other_cluster", host.Name)
	c.restartOn(folders, c.Origins[1])
	c.awaitWarning("other_cluster", c.Origins[1].Name)
	c.checkRefusesLookups(host)
	if !maps.Equal(c.contents(host.Data), c.contents(folders[host])) {
		t.Error("the host's folder was changed")
	}
}

func (c cluster) salvage(snapshot string, folders ...string) ([]byte, error) {
	return exec.CommandContext(c.ctx, binary, "salvage", snapshot, "--config", c.ConfigPath, "--data", strings.Join(folders, ",")).CombinedOutput()
}
