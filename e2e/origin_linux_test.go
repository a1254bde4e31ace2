package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/local"
)

// trainUntilExit publishes until a node has stopped by itself, and requires that it said why.
func (c cluster) trainUntilExit(t *trainer, node *local.Process, why string) {
	c.t.Helper()
	for node.Err() == nil {
		c.must(t.step(c.ctx))
	}
	if log := node.Log(1); !strings.Contains(log, why) || !strings.Contains(log, "start the node again") {
		c.t.Fatalf("%s ended with: %s", node.Name, log)
	}
	node.Kill()
	c.train(t)
}

// checkRejoined starts a node again, and requires that it has every row.
func (c cluster) checkRejoined(t *trainer, node *local.Process) {
	c.t.Helper()
	c.must(node.Start())
	c.awaitWhole()
	c.expectNothingToRepair()
	c.Origins[1].Kill() // so that every quorum needs the node
	c.train(t)
	c.checkOrigin(t)
	c.awaitEqual(t)
}

func TestAnOriginNodeWithAFullDiskExitsAndLosesNothing(t *testing.T) {
	c := start(t, smallest())
	trainer, victim, backup := newTrainer(c.publisher("trainer")), c.Origins[0], t.TempDir()
	c.must(errors.Join(victim.Stop(), os.CopyFS(backup, os.DirFS(victim.Data))))
	c.must(os.Remove(filepath.Join(backup, "reserved-room"))) // it holds no data, and was sized for the larger disk
	if err := syscall.Mount("tmpfs", victim.Data, "tmpfs", 0, "size=2m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { c.must(syscall.Unmount(victim.Data, syscall.MNT_DETACH)) })
	c.must(errors.Join(os.CopyFS(victim.Data, os.DirFS(backup)), victim.Start()))
	c.awaitWhole()
	c.trainUntilExit(trainer, victim, "no space left")

	// Cutting off the torn write frees a little room, which does not last.
	c.must(victim.Start())
	for victim.Err() == nil {
		c.must(trainer.step(c.ctx))
	}
	victim.Kill()
	c.must(syscall.Mount("tmpfs", victim.Data, "tmpfs", syscall.MS_REMOUNT, "size=256m"))
	c.checkRejoined(trainer, victim)
}

func TestAnOriginNodeWhoseFsyncFailsExitsAndLosesNothing(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil || os.Getuid() != 0 {
		t.Skip("it takes strace and root to make a running node's fsync fail")
	}
	c := start(t, smallest())
	trainer, victim := newTrainer(c.publisher("trainer")), c.Origins[0]
	c.train(trainer)
	const calls = "fsync,fdatasync"
	tracer := exec.CommandContext(c.ctx, "strace", "-f", "-o", os.DevNull, "-e", "trace="+calls, "-e", "inject="+calls+":error=EIO", "-p", strconv.Itoa(victim.ID()))
	said, err := tracer.StderrPipe()
	c.must(errors.Join(err, tracer.Start()))
	defer tracer.Wait() // it ends with the node
	var attached string
	if _, err := fmt.Fscan(said, new(string), new(string), new(string), &attached); err != nil || attached != "attached" {
		t.Skipf("strace could not attach: %v", err)
	}
	c.trainUntilExit(trainer, victim, "input/output error")
	c.checkRejoined(trainer, victim)
}
