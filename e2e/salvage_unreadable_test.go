package e2e

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/salvage"
)

func TestASalvageFailsOnALogThatTheSystemWillNotRead(t *testing.T) {
	c := start(t, smallest())
	trainer, relay := newTrainer(c.publisher("trainer")), c.Relays["europe"][0]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(relay)
	log := filepath.Join(relay.Data, "partition-0000.log")
	c.must(os.RemoveAll(log))
	c.must(os.Mkdir(log, 0o700)) // not even root can read that
	if output, err := c.salvage(t.TempDir(), relay.Data); err == nil || !strings.Contains(string(output), "without that log") {
		t.Errorf("%v: %s", err, output)
	}
}

// A salvage reads a partition once to say how far it has got, and again for each table.
func TestASalvageFailsIfACopyHasLessWhenItIsReadAgain(t *testing.T) {
	c := start(t, smallest())
	trainer, relay := newTrainer(c.publisher("trainer")), c.Relays["europe"][0]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(relay)
	file := filepath.Join(relay.Data, "partition-0000")
	older, err := os.ReadFile(file)
	c.must(err)
	c.startAll(relay)
	c.publishUsers(trainer, 2, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.stopAll(relay)

	settings, err := config.Load(c.ConfigPath)
	c.must(err)
	folder, err := disk.OS(relay.Data)
	c.must(err)
	folders, err := salvage.Open(settings, "", []disk.FS{folder}, slog.New(slog.DiscardHandler))
	c.must(err)
	defer folders.Close()
	c.must(os.WriteFile(file, older, 0o600))
	c.must(os.RemoveAll(file + ".log"))
	if _, err := folders.List(c.ctx, &freshetv1.ListRequest{Table: "users"}); err == nil {
		t.Error("it lists older rows than it has vouched for")
	}
}
