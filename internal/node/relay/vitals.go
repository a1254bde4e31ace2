package relay

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/machine/cpu"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// pausedShare is how much of its time a relay must lose to pauses before it says so.
	pausedShare = 1.0 / 3
	// A relay that loses unsteadyShare is not well enough to show that a paused sibling is sick.
	unsteadyShare = pausedShare / 2
)

// watchProcess keeps a node informed of whether its process keeps being stopped, or is short of CPU, until ctx ends.
func watchProcess(ctx context.Context, node *replica.Node) {
	var (
		pauses   health.Pauses
		meter    cpu.Meter
		use      health.CPUUse
		theft    cpu.Theft
		thefts   health.Thefts
		measured time.Duration
	)
	for range clock.Ticks(ctx, 50*time.Millisecond) {
		now := clock.Now()
		pauses.Ran(now)
		node.SetPaused(pauses.Share() >= pausedShare)
		if now-measured >= time.Second {
			measured = now
			node.SetCores(runtime.GOMAXPROCS(0))
			ran, waited := meter.Take()
			slowdown := use.Observe(now, ran, waited, runtime.GOMAXPROCS(0))
			node.SetProcess(health.Process{
				Slowdown: slowdown, Cores: use.Cores(), Unsteady: pauses.Share() >= unsteadyShare,
				Supply: thefts.Observe(now, theft.Take(), runtime.GOMAXPROCS(0)),
			})
		}
	}
}

const (
	// probeFile has the ending of an unfinished file, so that the next start removes it after a crash.
	probeFile = "probe.tmp"
	// slowProbe is many times what two syncs take on a spinning disk.
	slowProbe = 600 * time.Millisecond
	// A probe counts in the disk's favour only if it is well below that.
	quickProbe = slowProbe / 3
	// So many more slow probes than quick ones make a slow disk, and as many quick ones clear it. Fewer may only have waited behind a checkpoint.
	slowProbes = 3
)

// diskWatch finds out whether a relay's disk is slow, by timing a small write now and then.
// Rows from the origin wait for such a disk, and the next restart is longer.
type diskWatch struct {
	folder disk.FS
	every  time.Duration

	mu sync.Mutex
	// score counts slow probes less quick ones, from 0 to slowProbes. took is how long the last slow one was.
	score int
	slow  bool
	took  time.Duration
	// began is when the probe in progress did, if probing.
	began   time.Duration
	probing bool
}

func newDiskWatch(folder disk.FS, target time.Duration) *diskWatch {
	return &diskWatch{folder: folder, every: max(target/12, 5*time.Second)}
}

// run probes until ctx ends. It may hang with the disk, so nothing should wait for it.
func (w *diskWatch) run(ctx context.Context) {
	for clock.Sleep(ctx, w.every) {
		w.begin(clock.Now())
		_ = w.probe() // a disk that fails is reported by the checkpoints
		w.finish(clock.Now())
	}
}

func (w *diskWatch) probe() error {
	file, err := w.folder.Create(probeFile)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte("This file times the disk, and may be deleted.\n"))
	return errors.Join(err, file.Sync(), file.Close(), w.folder.Remove(probeFile), w.folder.SyncFolder())
}

func (w *diskWatch) begin(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began, w.probing = now, true
}

func (w *diskWatch) finish(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.probing = false
	switch took := now - w.began; {
	case took >= slowProbe:
		missed := int(took / w.every) // the probes that this one kept from running would have been slow too
		w.score, w.took = min(w.score+1+missed, slowProbes), took
	case took < quickProbe:
		w.score = max(w.score-1, 0)
	}
	w.slow = w.score == slowProbes || w.slow && w.score > 0
}

// trouble returns an error while the disk is slow.
func (w *diskWatch) trouble(now time.Duration) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := w.took
	if hung := w.probing && now-w.began >= slowProbes*w.every; hung {
		took = now - w.began
	} else if !w.slow {
		return nil
	}
	return fmt.Errorf("its disk is slow, and took %v for a small write: rows from the origin wait for it, and a restart will fetch more of them; check or replace the disk",
		took.Round(100*time.Millisecond))
}
