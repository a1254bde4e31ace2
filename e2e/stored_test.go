package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/salvage"
)

// storedArchives were written by the commands of those commits; testdata/stored/make.sh says how. Each has every node's
// folder and an export. In the rescued one, the origin's checkpoints and its logs each hold an override and an imported salvage.
var storedArchives = []string{"5d53c00", "a173961", "8be687e0", "8be687e0-rescued", "cb719857", "09d9d624", "172943cd", "370bc3c3", "cce6a6c3"}

// storedCluster is an unpacked archive.
type storedCluster struct {
	commit    string
	folder    string
	Addresses map[string]string
	// Rows has what was last acknowledged of each row, by table and id. A deleted row has no value.
	Rows map[string]map[uint64]client.PublishedRow
	// History is origin.history, unless zero. RowsAtPoint has the Rows of a restore point within it.
	History     time.Duration
	Point       time.Time
	RowsAtPoint map[string]map[uint64]client.PublishedRow
}

func eachStoredCluster(t *testing.T, test func(*testing.T, storedCluster)) {
	t.Parallel()
	for _, name := range storedArchives {
		t.Run(name, func(t *testing.T) { test(t, unpackStored(t, name)) })
	}
}

func unpackStored(t *testing.T, name string) storedCluster {
	archive, err := zip.OpenReader(filepath.Join("testdata", "stored", name+".zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	stored := storedCluster{commit: name, folder: t.TempDir()}
	expected, err := fs.ReadFile(archive, "expected.json")
	if err := errors.Join(err, json.Unmarshal(expected, &stored), os.CopyFS(stored.folder, archive)); err != nil {
		t.Fatal(err)
	}
	// Every archive has five tables in base, whose names have no release.
	if ofBase := slices.DeleteFunc(slices.Collect(maps.Keys(stored.Rows)), hasRelease); len(ofBase) != 5 {
		t.Fatalf("the archive describes %d tables of base", len(ofBase))
	}
	return stored
}

func hasRelease(table string) bool { return strings.Contains(table, "@") }

// plan is for a cluster like the one that wrote the archive.
func (s storedCluster) plan(t *testing.T) local.Plan {
	file, err := os.ReadFile(filepath.Join(s.folder, "freshet.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	plan := smallest()
	plan.Settings, _, _ = strings.Cut(string(file), "\norigin:")
	plan.Dedicated = !bytes.Contains(file, []byte("shard:"))
	plan.History = s.History
	return plan
}

// lister is the origin, or the folders of stopped nodes.
type lister interface {
	Partitions() int
	List(context.Context, *freshetv1.ListRequest) (*freshetv1.ListResponse, error)
}

// checkListed requires exactly the rows that were not deleted. An import gives them new versions, and nothing else may.
func (s storedCluster) checkListed(ctx context.Context, source lister, sameVersions bool) error {
	for table, rows := range s.Rows {
		left := maps.Clone(rows)
		maps.DeleteFunc(left, func(_ uint64, row client.PublishedRow) bool { return row.Value == nil })
		for p := range source.Partitions() {
			for from, more := uint64(0), true; more; {
				page, err := source.List(ctx, &freshetv1.ListRequest{Table: table, Partition: uint32(p), From: from})
				if err != nil {
					return err
				}
				for i, id := range page.Ids {
					width := len(page.Values) / len(page.Ids)
					value := page.Values[i*width:][:width]
					if !bytes.Equal(value, left[id].Value) || sameVersions && page.Versions[i] != left[id].Version {
						return fmt.Errorf("row %d of %s is %x at version %d, want %x at %d", id, table, value, page.Versions[i], left[id].Value, left[id].Version)
					}
					delete(left, id)
				}
				from, more = page.Next, page.Next != 0
			}
		}
		if len(left) > 0 {
			return fmt.Errorf("%s lacks rows %v", table, slices.Sorted(maps.Keys(left)))
		}
	}
	return nil
}

// checkServed looks up every row. A deleted one may be reported missing at any later version.
func (s storedCluster) checkServed(c cluster, node *local.Process) {
	origin := c.origin()
	for table, rows := range s.Rows {
		ids := slices.Sorted(maps.Keys(rows))
		var got *client.Rows
		c.await(func() error {
			host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
			if err != nil {
				return err
			}
			defer host.Close()
			got, err = host.Lookup(c.ctx, table, ids)
			return err
		})
		for i, id := range ids {
			want := rows[id]
			if s.needsResume() && want.Value != nil && row.Version(want.Version).Era() == 0 {
				want.Version = c.shownAfterResume(origin, rowName{table, id}, state{want.Version, want.Value})
			}
			rightVersion := got.Versions[i] == want.Version || want.Value == nil && got.Versions[i] > want.Version
			if !rightVersion || !bytes.Equal(got.Value(i), want.Value) {
				c.t.Errorf("%s serves row %d of %s as %x at version %d, want %x at %d", node.Name, id, table, got.Value(i), got.Versions[i], want.Value, want.Version)
			}
		}
	}
}

// needsResume is for folders from before ids. Relays load no file that lacks one, so they can witness nothing.
func (s storedCluster) needsResume() bool { return s.commit == "5d53c00" }

// startOnFolders starts every node on its stored folder, and at the address that it had.
func (s storedCluster) startOnFolders(t *testing.T) cluster {
	// Another run of these tests may be using the addresses. It holds this socket, as local.FreeAddress does.
	reservation, err := net.ListenPacket("udp", s.Addresses["origin-1"])
	for deadline := time.Now().Add(testTimeout); err != nil; reservation, err = net.ListenPacket("udp", s.Addresses["origin-1"]) {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
	}
	t.Cleanup(func() { reservation.Close() })
	plan := s.plan(t)
	plan.NoInit = true
	plan.Addresses = s.Addresses
	c := start(t, plan)
	folders := map[*local.Process]string{}
	for _, node := range c.Processes() {
		folders[node] = filepath.Join(s.folder, node.Name)
	}
	c.restartOn(folders, c.Processes()...)
	if s.needsResume() {
		c.resumeOneNodeFirst()
	}
	return c
}

// resumeOneNodeFirst lets some groups feed the empty relays before the others are resumed.
// Those rows make the relays no witnesses for the others, which must still begin an era.
func (c cluster) resumeOneNodeFirst() {
	c.await(func() error {
		for _, node := range c.Origins {
			resumed, _ := freshetv1.NewMembershipServiceClient(c.dial(node.Address)).Resume(c.ctx, &freshetv1.ResumeRequest{})
			if len(resumed.GetGroups()) > 0 {
				return nil
			}
		}
		return errors.New("no node could resume a group")
	})
	time.Sleep(5 * time.Second) // for the relays to be fed, and to report that
	c.resume()
}

func TestAClusterStartsWholeOnStoredFolders(t *testing.T) {
	eachStoredCluster(t, func(t *testing.T, stored storedCluster) {
		c := stored.startOnFolders(t)
		checkAll := func() {
			for _, node := range c.Serving("europe") {
				stored.checkServed(c, node)
			}
			c.must(stored.checkListed(c.ctx, c.origin(), true))
			for _, node := range slices.Concat(c.Relays["europe"], c.Hosts) {
				if discarded := c.metric(node, "freshet_checkpoint_discarded_total"); discarded > 0 {
					t.Errorf("%s took %v of its files for damaged", node.Name, discarded)
				}
			}
		}
		checkAll()
		c.expectNothingToRepair()
		c.awaitTableState("users", freshetv1.Receipt_STATE_WHOLE)

		// What this version then writes over them is whole too, and the log goes on.
		for _, node := range c.Origins {
			c.must(node.Stop())
		}
		c.startAll(c.Origins...)
		value := client.Encode(nil, client.FP32, []float32{1, 2, 3, 4})
		versions, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{1}, Values: value, Deletes: []uint64{2}})
		c.must(err)
		stored.Rows["users"][1] = client.PublishedRow{Version: versions[0], Value: value}
		stored.Rows["users"][2] = client.PublishedRow{Version: versions[1]}
		for _, node := range c.Serving("europe") {
			c.await(func() error {
				if rows := c.awaitUsers(node, []uint64{1, 2}); rows.Versions[0] < versions[0] || rows.Versions[1] < versions[1] {
					return fmt.Errorf("%s lacks the new publish", node.Name)
				}
				return nil
			})
		}
		checkAll()
	})
}

// In a running cluster the other nodes would make up for a folder that was misread.
func TestEachStoredFolderIsWholeByItself(t *testing.T) {
	eachStoredCluster(t, func(t *testing.T, stored storedCluster) {
		cluster, err := config.Load(filepath.Join(stored.folder, "freshet.yaml"))
		if err != nil {
			t.Fatal(err)
		}
		for node := range stored.Addresses {
			folder, err := disk.ReadOnly(filepath.Join(stored.folder, node))
			if err != nil {
				t.Fatal(err)
			}
			folders, err := salvage.Open(cluster, "", []disk.FS{folder}, slog.New(slog.NewTextHandler(t.Output(), nil)))
			if err == nil {
				err = errors.Join(stored.checkListed(t.Context(), folders, true), folders.Close())
			}
			if err != nil {
				t.Errorf("%s: %v", node, err)
			}
		}
	})
}

func TestAStoredExportIsImportedWhole(t *testing.T) {
	eachStoredCluster(t, func(t *testing.T, stored storedCluster) {
		c := start(t, stored.plan(t))
		// The import must replace these rows, and delete those that the export's cluster had deleted.
		ids := slices.Sorted(maps.Keys(stored.Rows["users"]))
		_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "users", IDs: ids, Values: make([]byte, 16*len(ids))})
		c.must(err)
		c.mustCommand("import", filepath.Join(stored.folder, "export"), "--others", "delete")
		c.must(stored.checkListed(c.ctx, c.origin(), false))
	})
}

// This archive has a killed import into base, a complete release v2, and a killed import into v3.
func TestTheUpgradeGivesReceiptsAndKeepsKilledImportsOnRecord(t *testing.T) {
	stored := unpackStored(t, "cce6a6c3-loads")
	c, checkpoint := stored.startOnFolders(t), filepath.Join(stored.folder, "model.safetensors")
	stored.checkServed(c, c.Hosts[0])
	c.awaitTableState("items", freshetv1.Receipt_STATE_WHOLE)
	c.expectTableState("users", freshetv1.Receipt_STATE_OPEN)
	c.expectTableState("items@v2", freshetv1.Receipt_STATE_WHOLE)
	c.checkCommandRefused("has not finished", "release", "complete", "v3")

	// The stored folders are also a backup, which proves its own completion of v2.
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(1000), nil)
	c.expectNothingToRepair()
	backups := map[*local.Process]string{}
	for _, node := range c.Origins {
		backups[node] = filepath.Join(stored.folder, node.Name)
	}
	c.restoreAndOverride(backups)
	c.mustCommand("reopen")
	c.mustCommand("release", "promote", "v2", "--when-ready", "--force")
	c.expectTableState("items@v2", freshetv1.Receipt_STATE_WHOLE)

	for release, table := range map[string]string{"base": "users", "v3": "users@v3"} {
		c.mustCommand("import", checkpoint, "--release", release)
		c.expectTableState(table, freshetv1.Receipt_STATE_WHOLE)
	}
}
