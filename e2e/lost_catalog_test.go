package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// awaitBound waits until every node of the region goes by a bound.
func (c cluster) awaitBound(want time.Duration) {
	c.t.Helper()
	for _, node := range c.Serving("europe") {
		c.await(func() error {
			if got := c.describe(node).Bound.AsDuration(); got != want {
				return fmt.Errorf("%s goes by a bound of %v, want %v", node.Name, got, want)
			}
			return nil
		})
	}
}

// Nothing is published after the backup, so the origin is not behind. Only the plain host is left with the lost catalog.
func TestALostEditIsUndoneThoughNoOverrideIsNeeded(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 10s, bound: 40s}"
	c := start(t, plan)
	c.awaitBound(40 * time.Second)
	backups := c.backUpOrigin()
	c.restartEdited(c.Origins, "bound: 40s", "bound: off")
	c.awaitBound(0)

	c.stopAll(c.Origins...)
	c.restartOn(nil, c.Relays["europe"]...) // on empty folders
	for _, node := range c.Origins {
		node.SetFlag("--config", c.ConfigPath)
	}
	c.restartOn(backups, c.Origins...)
	c.resume() // the relays cannot show that nothing was published
	for _, node := range c.Serving("europe") {
		c.awaitReadyz(node)
	}
	c.awaitBound(40 * time.Second)
}

func TestARegionKeepsServingALostTableUntilTheOverride(t *testing.T) {
	with := func(dimension int) []string {
		return []string{"tables:\n", fmt.Sprintf("tables:\n  - {name: extra, format: fp32, dimension: %d}\n", dimension)}
	}
	c := start(t, smallest())
	backups := c.backUpOrigin()
	c.restartEdited(c.Origins, with(8)...)
	c.await(func() error {
		if !strings.Contains(c.shapes(c.Origins[0]), "extra") {
			return errors.New("the table is not recorded")
		}
		return nil
	})
	c.must(newTrainer(c.publisher("trainer")).publish(c.ctx, client.Batch{Table: "extra", IDs: []uint64{7}, Values: make([]byte, 32)}))
	served := func() error {
		for _, node := range c.Serving("europe") {
			if rows, err := c.lookUpOnce(node, "extra", []uint64{7}); err != nil || !rows.Found[0] {
				return fmt.Errorf("%s does not serve the row (%v)", node.Name, err)
			}
		}
		return nil
	}
	c.await(served)

	c.stopAll(c.Origins...)
	c.writeEdited(c.ConfigPath, with(4)...)
	for _, node := range c.Origins {
		node.SetFlag("--config", c.ConfigPath)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	time.Sleep(8 * time.Second)
	c.must(served())
}

// The steps are those of docs/security.md. The catalog was signed under the old authority, and does not change.
func TestAHostStartsAfterTheAuthorityIsReplaced(t *testing.T) {
	c := start(t, smallest())
	inUse, fresh := c.Credentials(""), filepath.Join(t.TempDir(), "certs")
	c.must(c.Certify("--out", fresh))
	everywhere := func(appending bool, names ...string) {
		c.must(fs.WalkDir(os.DirFS(fresh), ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !slices.Contains(names, entry.Name()) {
				return err
			}
			text, err := os.ReadFile(filepath.Join(fresh, path))
			c.must(err)
			if old, _ := os.ReadFile(filepath.Join(inUse, path)); appending {
				text = append(old, text...)
			}
			return os.WriteFile(filepath.Join(inUse, path), text, 0o600)
		}))
		time.Sleep(3 * time.Second) // a node reads its folder once a second
	}
	everywhere(true, "ca.crt")
	everywhere(false, "tls.key", "tls.crt")
	everywhere(false, "ca.crt")

	c.restartOn(nil, c.Hosts[0]) // on an empty folder
	c.awaitReadyz(c.Hosts[0])
}
