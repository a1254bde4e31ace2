package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// This archive has two models, releases in every state, and a history. Two writers have contested
// rows 100 to 105 of each model's live users, both before and after its restore point.
func TestStoredModelsKeepTheirRowsReleasesAndHistory(t *testing.T) {
	stored := unpackStored(t, "4783cbfe-models")
	for node := range stored.Addresses {
		// As after a reboot, this machine's boot clock must not be compared with that of the archive.
		if err := os.RemoveAll(filepath.Join(stored.folder, node, "clock-steps")); err != nil {
			t.Fatal(err)
		}
	}
	c := stored.startOnFolders(t)
	served := stored
	served.Rows = maps.Clone(stored.Rows)
	maps.DeleteFunc(served.Rows, func(table string, _ map[uint64]client.PublishedRow) bool { return strings.HasSuffix(table, "@v3") })
	for _, node := range c.Serving("europe") {
		served.checkServed(c, node)
		c.awaitHostRefusal(node, "users@v3", "does not have all of release v3")
	}
	c.must(stored.checkListed(c.ctx, c.origin(), true))

	releases, err := c.origin().ConfirmedReleases(c.ctx)
	c.must(err)
	got := map[string]string{}
	for _, release := range releases {
		got[release.Name] = fmt.Sprintf("%s of %q, live in %v", strings.TrimPrefix(release.State.String(), "RELEASE_STATE_"), release.Model, release.LiveIn)
	}
	want := map[string]string{
		"base":  `COMPLETE of "", live in [europe]`,
		"v1":    `RETIRED of "", live in []`,
		"v2":    `COMPLETE of "", live in []`,
		"v3":    `LOADING of "", live in []`,
		"shop":  `COMPLETE of "shop", live in []`,
		"shop2": `COMPLETE of "shop", live in [europe]`,
	}
	if !maps.Equal(got, want) {
		t.Errorf("the releases are %q, want %q", got, want)
	}
	for table := range served.Rows {
		c.expectTableState(table, freshetv1.Receipt_STATE_WHOLE)
	}

	if time.Now().Before(stored.Point) {
		t.Skip("the history was not checked: this machine's clock is set to a time before the archive was made")
	}
	past := t.TempDir()
	c.awaitCommand("export", past, "--at", stored.Point.Format(time.RFC3339), "--trust-clocks")
	wanted := model{}
	for table, rows := range stored.RowsAtPoint {
		for id, r := range rows {
			if r.Value != nil {
				wanted[rowName{table, id}] = state{r.Version, r.Value}
			}
		}
	}
	exported := c.exportedRows(past)
	for name, want := range wanted {
		if got := exported[name]; got.version != want.version || !bytes.Equal(got.value, want.value) {
			t.Errorf("the export has %v as %x at version %d, want %x at %d", name, got.value, got.version, want.value, want.version)
		}
	}
	if len(exported) != len(wanted) {
		t.Errorf("the export has %d rows, want %d", len(exported), len(wanted))
	}
}

// exportedRows reads an export of this cluster.
func (c cluster) exportedRows(folder string) model {
	c.t.Helper()
	export, err := snapshot.OpenExported(folder)
	c.must(err)
	all, origin := model{}, c.origin()
	for _, table := range origin.Tables() {
		tableID := row.NewTable(table.Name, row.Format(table.Format), table.Dimension)
		for p := range origin.Partitions() {
			for _, piece := range export.Pieces(p) {
				if piece.Table != table.Name {
					continue
				}
				parts, err := export.Read(table, piece)
				c.must(err)
				for _, part := range parts {
					for _, r := range part.Rows {
						all[rowName{table.Name, tableID.ID(r.Key)}] = state{uint64(r.Version), r.Value}
					}
				}
			}
		}
	}
	return all
}
