package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
	"github.com/larkfeed/freshet/knownbug"
)

const keptDeletedRows = `the origin has kept [1-9]\d* rows that the export knows to be deleted`

// rescueFromExport restores the origin, and salvages an export with some folders. No row may be left that the export lacks.
func (c cluster) rescueFromExport(backups map[*local.Process]string, exported string, folders ...string) {
	rescued := c.t.TempDir()
	if output, err := c.salvageLossCommand(rescued, append(folders, exported), "--partial").CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	c.restartOn(backups, slices.Concat(c.Origins, c.Relays["europe"])...)
	c.mustCommand("import", rescued, "--doubtful", "take")
	output := c.mustCommand("redelete", rescued, "--doubtful", "take")

	text, err := os.ReadFile(filepath.Join(exported, "manifest.json"))
	c.must(err)
	var manifest snapshot.Manifest
	c.must(json.Unmarshal(text, &manifest))
	kept := len(c.model())
	for _, piece := range manifest.Pieces {
		kept -= piece.Rows
	}
	if kept != 0 {
		c.t.Errorf("the origin has kept %d rows that the export knows to be deleted:\n%s", kept, output)
	}
}

// Of the host's folder, only the first partition is left.
func TestRedeleteTakesAnExportsDeleteInAPartitionThatNoFolderHas(t *testing.T) {
	if knownbug.StillFails(t, keptDeletedRows) {
		return
	}
	c := start(t, smallest())
	trainer, host, ids, exported := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0), t.TempDir()
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.removeAll(filepath.Join(host.Data, "*-000[1-5]*"))
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, nil, ids[50:])
	c.mustCommand("export", exported)
	c.rescueFromExport(backups, exported, host.Data)
}

// The export is interrupted after the first file of each partition. Before it goes on, rows are written, backed up and deleted.
func TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsFiles(t *testing.T) {
	if knownbug.StillFails(t, keptDeletedRows) {
		return
	}
	c := start(t, smallest())
	trainer, host, exported := newTrainer(c.publisher("trainer")), c.Hosts[0], t.TempDir()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	ids := make([]uint64, 60_000) // more than a page in each partition
	for i := range ids {
		ids[i] = uint64(1000 + i)
	}
	c.publishUsers(trainer, 2, ids, nil)
	c.mustCommand("export", exported, "--file-size", "100B")
	c.removeAll(filepath.Join(exported, "users-*-0001.*"))
	c.removeAll(filepath.Join(exported, "manifest.json"))
	c.publishUsers(trainer, 3, ids[:100], nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 4, nil, ids[:100])
	c.mustCommand("export", exported, "--file-size", "100B")
	c.rescueFromExport(backups, exported, host.Data)
}

// removeAll removes the files that match a pattern, of which there must be some.
func (c cluster) removeAll(pattern string) {
	names, err := filepath.Glob(pattern)
	if len(names) == 0 {
		c.t.Fatalf("nothing matches %s: %v", pattern, err)
	}
	for _, name := range names {
		c.must(os.Remove(name))
	}
}
