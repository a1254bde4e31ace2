package e2e

import (
	"context"
	packing "encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// rescueFromExport restores the origin, and salvages an export with some folders. No row may be left that the export lacks.
func (c cluster) rescueFromExport(backups map[*local.Process]string, exported string, folders ...string) (rescued string) {
	rescued = c.t.TempDir()
	if output, err := c.salvageLossCommand(rescued, append(folders, exported), "--partial").CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	c.resumeOnBackupsAndEmptyRelays(backups)
	c.mustCommand("import", rescued, "--doubtful", "take")
	output := c.mustCommand("redelete", rescued, "--doubtful", "take")

	kept := len(c.model())
	for _, piece := range c.manifestOf(exported).Pieces {
		kept -= piece.Rows
	}
	if kept != 0 {
		c.t.Errorf("the origin has kept %d rows that the export knows to be deleted:\n%s", kept, output)
	}
	return rescued
}

// Of the host's folder, only the first partition is left.
func TestRedeleteTakesAnExportsDeleteInAPartitionThatNoFolderHas(t *testing.T) {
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

// The host has the tombstones of 50 rows. Half of them are added again, backed up and deleted before the export.
func TestAnOlderTombstoneHidesNoDeleteThatOnlyAnExportKnows(t *testing.T) {
	c := start(t, smallest())
	trainer, host, ids, exported := newTrainer(c.publisher("trainer")), c.Hosts[0], hundredUsers(0), t.TempDir()
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	early := c.backUpOrigin()
	c.publishUsers(trainer, 2, nil, ids[50:])
	c.awaitEqual(trainer)
	c.stopAll(host)
	c.publishUsers(trainer, 3, ids[75:], nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 4, nil, ids[75:])
	c.mustCommand("export", exported)
	rescued := c.rescueFromExport(backups, exported, host.Data)

	// To an earlier backup, the tombstones and the export show the same deletes.
	c.restartOn(early, c.Origins...)
	if output := c.mustCommand("redelete", rescued, "--dry-run"); !regexp.MustCompile(`users +50 +0 +0\n`).MatchString(output) {
		t.Errorf("each row should be counted once: %s", output)
	}
}

// The export is interrupted after the first file of each partition. Before it goes on, rows are written, backed up and deleted.
func TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsFiles(t *testing.T) {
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

// pausedOrigin calls between before it lists any but the first page of the first partition.
type pausedOrigin struct {
	*client.Origin
	between func()
}

func (o pausedOrigin) List(ctx context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	if request.Partition == 0 && request.From != 0 {
		o.between()
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), time.Minute) // the pause is not the origin's
		defer cancel()
	}
	return o.Origin.List(ctx, request)
}

// The same happens between two pages of one file.
func TestRedeleteTakesADeleteThatWasMadeBetweenAnExportsPages(t *testing.T) {
	c := start(t, smallest())
	trainer, host, exported, origin := newTrainer(c.publisher("trainer")), c.Hosts[0], t.TempDir(), c.origin()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(host)
	ids := make([]uint64, 60_000) // more than a page in each partition
	for i := range ids {
		ids[i] = uint64(1000 + i)
	}
	c.publishUsers(trainer, 2, ids, nil)
	first, err := origin.List(c.ctx, &freshetv1.ListRequest{Table: "users"})
	c.must(err)
	second, err := origin.List(c.ctx, &freshetv1.ListRequest{Table: "users", From: first.Next})
	c.must(err)
	folder, err := disk.OS(exported)
	c.must(err)
	paused, resume, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		source := pausedOrigin{origin, sync.OnceFunc(func() { close(paused); <-resume })}
		_, err := snapshot.Export{Origin: source, Folder: folder, FileBytes: 1 << 30, Progress: &snapshot.Progress{}}.Run(c.ctx)
		done <- err
	}()
	select {
	case <-paused:
	case err := <-done:
		t.Fatalf("the export ended before its second page: %v", err)
	}
	c.publishUsers(trainer, 3, second.Ids[:20], nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 4, nil, second.Ids[:20])
	close(resume)
	c.must(<-done)
	rescued := c.rescueFromExport(backups, exported, host.Data)

	// An earlier Freshet's file says only that its pages are from between two versions.
	c.restartOn(backups, c.Origins...)
	c.joinFirstSpans(rescued)
	if output, err := c.command("redelete", rescued); err == nil || !strings.Contains(output, "20 rows were kept that the salvage lacks") {
		t.Errorf("%v: %s", err, output)
	}
	c.mustCommand("redelete", rescued, "--doubtful", "keep")
}

// joinFirstSpans makes one span of all those that a salvage has of the first partition's users.
func (c cluster) joinFirstSpans(rescued string) {
	const name = "users-0000.deletes"
	salvage := c.manifestOf(rescued).Salvage
	highest := salvage.Partitions[0].Position.Highest
	folder, err := disk.OS(rescued)
	c.must(err)
	label := fmt.Sprintf("%s of %s at %d.exported", name, salvage.ClusterID, highest)
	c.must(checkpoint.Write(folder, name+".exported", label, func(w io.Writer) error {
		return packing.Write(w, packing.LittleEndian, snapshot.Span{Last: uint64(highest)})
	}))
}

func (c cluster) manifestOf(folder string) (manifest snapshot.Manifest) {
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	c.must(err)
	c.must(json.Unmarshal(text, &manifest))
	return manifest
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
