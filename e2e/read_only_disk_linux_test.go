package e2e

import (
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// A file system that meets an error is usually mounted again read-only. A relay's or host's folder is only a cache,
// and the runbook says of one that cannot be written that the node's next start will be slow.
func TestARelayAndAHostStartOnAFolderThatHasBecomeReadOnly(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	c := start(t, smallest())
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)

	for _, victim := range []*local.Process{c.Hosts[0], c.Relays["europe"][0]} {
		victim.Kill()
		if err := syscall.Mount(victim.Data, victim.Data, "", syscall.MS_BIND, ""); err != nil {
			t.Skipf("cannot mount: %v", err)
		}
		t.Cleanup(func() { c.must(syscall.Unmount(victim.Data, syscall.MNT_DETACH)) })
		c.must(syscall.Mount("", victim.Data, "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, ""))
		c.must(victim.Start())
		c.awaitReadyz(victim)
	}
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}
