package e2e

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/salvage"
)

func TestARegionThatIsKilledComesBackFromItsRelaysLogs(t *testing.T) {
	c := start(t, smallest())
	trainer, relays, host := newTrainer(c.publisher("trainer")), c.Relays["europe"], c.Hosts[0]
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	// So that each has checkpoints. They go in turn, since a host saves its rows if both may be on backups.
	for _, relay := range relays {
		c.stopAll(relay)
		c.startAll(relay)
		c.awaitReadyz(relay)
	}
	c.publishBulk(trainer)
	for _, relay := range relays {
		c.await(func() error { return c.checkFolder(relay, trainer.model()) })
	}
	if written := c.metric(host, "freshet_checkpoint_written_bytes_total"); written > 0 {
		t.Errorf("a running host wrote %.0f bytes", written)
	}

	witness, crossed := newRanker(nil, trainer), c.crossed()
	c.awaitAnswers(witness, host)
	region := append(slices.Clone(relays), host)
	for _, node := range region {
		node.Kill()
	}
	c.startAll(region...)
	c.awaitAnswers(witness, host)
	c.awaitEqual(trainer)
	if again := c.crossed() - crossed; again > bulkBytes/4 {
		t.Errorf("%.0f bytes crossed into the region, though nothing was published", again)
	}
}

// checkFolder salvages a copy of a running node's folder, and compares its rows with a model.
func (c cluster) checkFolder(node *local.Process, want model) error {
	path := filepath.Join(c.t.TempDir(), "copy")
	if err := os.CopyFS(path, os.DirFS(node.Data)); err != nil {
		return err // a file was renamed meanwhile
	}
	folder, err := disk.OS(path)
	c.must(err)
	cluster, err := config.Load(c.ConfigPath)
	c.must(err)
	source, err := salvage.Open(cluster, "", []disk.FS{folder}, slog.New(slog.DiscardHandler))
	c.must(err)
	got := c.list(source)
	c.must(errors.Join(source.Close(), os.RemoveAll(path)))
	if !maps.EqualFunc(got, want, func(a, b state) bool { return string(a.value) == string(b.value) }) {
		return fmt.Errorf("the %d rows in the folder of %s are not the trainer's %d", len(got), node.Name, len(want))
	}
	return nil
}
