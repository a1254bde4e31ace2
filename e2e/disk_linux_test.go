package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

func TestAFullDiskIsReportedAndStopsNothing(t *testing.T) {
	plan := smallest()
	plan.Settings += "\nstaleness: {target: 20s, bound: 10m}" // a failed checkpoint is tried again after 2 s
	c := start(t, plan)
	relay, host := c.Relays["europe"][0], c.Hosts[0]
	victims := []*local.Process{relay, host}
	for _, victim := range victims {
		c.must(victim.Stop())
		if err := syscall.Mount("tmpfs", victim.Data, "tmpfs", 0, "size=4k"); err != nil {
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() { c.must(syscall.Unmount(victim.Data, syscall.MNT_DETACH)) })
		// There is no room even for the folder's identity.
		c.must(errors.Join(os.WriteFile(filepath.Join(victim.Data, "filler"), make([]byte, 4096), 0o600), victim.Start()))
		c.awaitReadyz(victim)
	}
	c.must(c.AwaitReady(c.ctx))
	trainer := newTrainer(c.publisher("trainer"))
	ranker := newRanker(c.reader("europe"), trainer)
	stopRanking := c.inBackground(func() error { return ranker.step(c.ctx) })

	// With room for a part of a checkpoint the relay's trouble stays, and with room for all it ends.
	// A running host writes no rows, so its own ends once there is room for the folder's identity.
	for _, stage := range []struct {
		size     string
		warnings int
	}{{"4k", len(victims)}, {"64k", 1}, {"64m", 0}} {
		for _, victim := range victims {
			c.must(syscall.Mount("tmpfs", victim.Data, "tmpfs", syscall.MS_REMOUNT, "size="+stage.size))
		}
		failures := c.metric(relay, "freshet_checkpoint_failures_total")
		c.publishBulk(trainer)
		c.await(func() error {
			if stage.warnings > 0 && c.metric(relay, "freshet_checkpoint_failures_total") == failures {
				return fmt.Errorf("%s has not tried a checkpoint on %s", relay.Name, stage.size)
			}
			if warnings := fmt.Sprint(c.status().Warnings); strings.Count(warnings, "cannot write checkpoints") != stage.warnings {
				return fmt.Errorf("on %s, status warns of %s", stage.size, warnings)
			}
			return nil
		})
	}
	stopRanking()

	// A host writes its rows as it stops, so that is when they must find too little room.
	c.must(syscall.Mount("tmpfs", host.Data, "tmpfs", syscall.MS_REMOUNT, "size=64k"))
	logged := strings.Count(host.Log(1000), "cannot write a checkpoint")
	c.must(host.Stop())
	if strings.Count(host.Log(1000), "cannot write a checkpoint") == logged {
		t.Errorf("%s has not tried a checkpoint on a full disk", host.Name)
	}
	for _, victim := range victims {
		victim.Kill()
		c.must(victim.Start())
		c.awaitReadyz(victim)
		if discarded := c.metric(victim, "freshet_checkpoint_discarded_total"); discarded > 0 {
			t.Errorf("the full disk left %s with %v damaged files", victim.Name, discarded)
		}
	}
	c.awaitEqual(trainer)
}
