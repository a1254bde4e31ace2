package group_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// limitedDisk writes what is synced in turn, at some rate.
type limitedDisk struct {
	disk.FS
	world *world
	// rate is in bytes a second, or zero for no limit. readTime is what each of a lane's reads of the log takes.
	rate     int
	readTime time.Duration
	// busyUntil is when it will have written all that was synced.
	busyUntil time.Duration
	// logReads counts the reads of the log on lanes, and readsInCalls those that held up the node.
	logReads, readsInCalls int
}

// wait is how much longer a lane's job takes.
func (d *limitedDisk) wait(lane group.Lane) time.Duration {
	switch {
	case d == nil:
	case lane == group.LogLane:
		return max(d.busyUntil-d.world.now, 0)
	case lane == group.ReadToSendLane || lane == group.ReadToApplyLane:
		return d.readTime
	}
	return 0
}

func (d *limitedDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return &limitedFile{File: file, disk: d, isLog: strings.HasPrefix(name, wal.SegmentPrefix)}, err
}

type limitedFile struct {
	disk.File
	disk     *limitedDisk
	isLog    bool
	unsynced int
}

func (f *limitedFile) Write(data []byte) (int, error) {
	f.unsynced += len(data)
	return f.File.Write(data)
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsynced += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *limitedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.disk.logReads++; f.disk.world.working == 0 {
		f.disk.readsInCalls++
	}
	return f.File.ReadAt(data, offset)
}

func (f *limitedFile) Sync() error {
	d, w := f.disk, f.disk.world
	if d.rate > 0 {
		d.busyUntil = max(d.busyUntil, w.now) + time.Duration(f.unsynced)*time.Second/time.Duration(d.rate)
	}
	if f.unsynced = 0; !f.isLog && d.busyUntil > w.now { // the log's lane waits afterwards
		w.run(d.busyUntil - w.now)
	}
	return f.File.Sync()
}

// groupRate is the bytes a second that a loadedWorld offers each group.
const groupRate = 1 << 20

// loadedWorld has five nodes and five groups. Group g is led by node g, and followed by the next two.
type loadedWorld struct {
	*world
	// worstLag is the longest that any entry has taken, or has waited so far, since it was due.
	worstLag  time.Duration
	isStopped bool
}

func playLoaded(t *testing.T, checkpointBytes int64, imagePadding int, scenario func(w *loadedWorld)) {
	t.Parallel()
	w := &loadedWorld{world: newWorld(*from, 5, 5)}
	w.checkpointBytes, w.imagePadding, w.isOrdered = checkpointBytes, imagePadding, true
	for _, m := range w.machines {
		m.limitedDisk, m.auditEvery = &limitedDisk{FS: m.folder, world: w.world}, time.Hour
	}
	if err := w.play(func() {
		w.begin()
		w.converge()
		for number := range w.histories {
			w.offer(number)
		}
		w.run(time.Second)
		scenario(w)
		w.isStopped = true
		w.converge()
	}); err != nil {
		t.Error(err)
	}
}

// offer publishes to a group at groupRate, and sends again what fails.
func (w *loadedWorld) offer(number int) {
	const kindOfNotes, every = 3, 50 * time.Millisecond
	filler := group.WithChecksum(append([]byte{kindOfNotes, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, make([]byte, groupRate/int(time.Second/every))...))
	var unsent, unanswered []time.Duration
	var step func()
	step = func() {
		unsent, unanswered = append(unsent, w.now), append(unanswered, w.now)
		w.worstLag = max(w.worstLag, w.now-unanswered[0])
		for leader := w.leader(number); leader != nil && len(unsent) > 0; unsent = unsent[1:] {
			due := unsent[0]
			if leader.process.node.Propose(leader.process.clock(), number, filler, func(_ uint64, err error) {
				if err != nil {
					unsent = append(unsent, due)
				} else {
					unanswered = slices.DeleteFunc(unanswered, func(other time.Duration) bool { return other == due })
				}
			}) != nil {
				break
			}
		}
		if !w.isStopped {
			w.after(every, step)
		}
	}
	step()
}

// slowFor limits some disks to so many groups' rates. It ends by an event, since a paced job keeps run from returning.
func (w *loadedWorld) slowFor(span time.Duration, groups float64, nodes ...int) {
	for _, node := range nodes {
		d := w.machines[node].limitedDisk
		d.rate = int(groups * groupRate)
		w.after(span, func() { d.rate = 0 })
	}
}

func (w *loadedWorld) expectLagWithin(limit time.Duration) {
	if w.worstLag > limit {
		w.violate("an entry took %v", w.worstLag)
	}
}

// Nodes 1 and 3 each lead a group and follow in two. Node 2 keeps up with node 1.
func TestTwoSlowFollowersKeepUpTheGroupsThatNeedThem(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) {
		w.slowFor(18*time.Second, 1.5, 1, 3)
		w.run(17 * time.Second)
		w.expectLagWithin(1500 * time.Millisecond)
		if behind := w.machines[0].process.status(0).Behind; !slices.Equal(behind, []string{"o1"}) {
			w.violate("the leader of a group that does without o1 says that %v are behind", behind)
		}
		w.run(8 * time.Second)
		for number := range w.histories {
			if behind := w.leader(number).process.status(number).Behind; behind != nil {
				w.violate("after the disks have recovered, %v are behind in group %d", behind, number)
			}
		}
	})
}

func TestCheckpointsAndSnapshotsGiveWayOnASlowFollower(t *testing.T) {
	playLoaded(t, 12<<20, 4<<20, func(w *loadedWorld) {
		w.slowFor(30*time.Second, 3.1, 1, 3)
		w.after(30*time.Second, func() { w.expectLagWithin(2 * time.Second) })
		var longestLog int64
		for range 35 {
			w.run(time.Second)
			longestLog = max(longestLog, logBytes(w.machines[1].folder))
		}
		if w.counts["snapshot loaded"] == 0 || longestLog > 8*w.checkpointBytes {
			w.violate("%d snapshots were loaded, and the log had up to %d MiB", w.counts["snapshot loaded"], longestLog>>20)
		}
	})
}

func logBytes(folder disk.FS) (bytes int64) {
	names, _ := folder.List()
	for _, name := range names {
		if file, err := folder.Open(name); err == nil && strings.HasPrefix(name, wal.SegmentPrefix) {
			size, _ := file.Size()
			bytes += size
		}
	}
	return bytes
}

// Group 0 has nodes 1 and 2 as its followers. Node 1 leads a group too, so it has room for little else.
func TestEitherOfTwoSlowFollowersCanStandInForTheOther(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) {
		w.machines[2].declare(fitness.Sick)
		w.slowFor(20*time.Second, 2.5, 1, 2)
		w.run(15 * time.Second)
		own := w.machines[0].process.status(0).Last
		for _, m := range w.machines[1:3] {
			if last := m.process.status(0).Last; own-last > 40 {
				w.violate("%s has %d of %d entries", m.name, last, own)
			}
		}
		w.machines[2].process.node.SetFitness(nil)
	})
}

func TestANodeThatKeepsGivingWayLeadsNoGroupUntilItHasRecovered(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) {
		w.slowFor(12*time.Second, 0.8, 1)
		w.run(7 * time.Second)
		for range 5 {
			if w.leader(1) == w.machines[1] {
				w.violate("a disk that is too slow for one group still leads it")
			}
			w.run(time.Second)
		}
		w.expectLagWithin(3 * time.Second)
	})
}

func TestASlowLeaderCostsItsFollowersNoCopyOfOtherGroups(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) {
		w.machines[0].sendDelay = 600 * time.Millisecond
		w.run(5 * time.Second)
		own := w.machines[1].process.status(1).Last
		if last := w.machines[2].process.status(1).Last; own-last > 2 {
			w.violate("o2 has %d of %d entries of a group whose members are all well", last, own)
		}
		w.machines[0].sendDelay = 0
	})
}

func TestNoCallOfANodeReadsTheLogForAMemberThatIsBehind(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) {
		for _, m := range w.machines {
			m.limitedDisk.readTime = 20 * time.Millisecond
		}
		w.machines[1].process.pausedUntil = w.now + 3*time.Second
		w.run(6 * time.Second)
		// The leader reads what it sends, and the follower what it applies.
		for _, m := range w.machines[:2] {
			if d := m.limitedDisk; d.logReads == 0 || d.readsInCalls > 0 {
				w.violate("%s read its log %d times, and held up the node for %d", m.name, d.logReads, d.readsInCalls)
			}
		}
	})
}
