package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/fitness"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestASampleShowsASlowFollowerAndThatNoPublishWaitsForIt(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, quick, slow := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(leader))
		quick.applyTime, slow.applyTime, slow.entryDelay = time.Microsecond, 10*time.Microsecond, 400*time.Millisecond
		before := leader.sample().Work
		w.run(3 * time.Second)
		after := leader.sample().Work
		entries := after.Published - before.Published
		if wait := after.Publishing - before.Publishing; entries < 10 || wait <= 0 || wait > time.Duration(entries)*100*time.Millisecond {
			w.violate("%d entries took %v", entries, wait)
		}
		if after.Followed != before.Followed {
			w.violate("what a leader applies counts as a follower's work")
		}
		if q, s := quick.sample().Work, slow.sample().Work; s.Followed == 0 || q.Following == 0 || s.Following < 2*q.Following {
			w.violate("the quick follower did %+v, and the slow one %+v", q, s)
		}
		slow.entryDelay = 0
	})
}

func TestASickNodeHandsItsGroupToTheQuickerMachine(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first := w.machines[0]
		for _, quick := range w.machines[1:] {
			w.await(10*time.Second, w.leads(first))
			for _, m := range w.machines[1:] {
				pace := fitness.Pace{Speed: 1}
				if m == quick {
					pace.Speed = 1.5
				}
				m.process.node.SetFitness(&fitness.Report{Vitals: fitness.Vitals{Pace: pace}})
			}
			w.run(3 * time.Second)
			first.declare(fitness.Sick)
			w.await(2*time.Second, w.leads(quick))
			first.declare(fitness.Healthy)
		}
	})
}

// Each node has members in 3 of the 24 groups. A read of the log stops the whole node.
func TestALeaderInALargeClusterFeedsALaggingFollowerFromMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(*from, 24, 24)
	reads := 0
	w.checkpointBytes = 1 << 30
	w.bug.wrapDisk = func(folder disk.FS) disk.FS { return countedLogs{folder, &reads} }
	err := w.play(func() {
		w.begin()
		w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
		w.run(3 * time.Second)
		reads = 0
		w.machines[1].entryDelay = time.Second
		w.run(5 * time.Second)
		// Messages overtake each other now and then, and nothing is kept for a follower that has refused one.
		if reads > 10 {
			w.violate("the logs were read %d times", reads)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// countedLogs counts the reads of the log segments that are created in it.
type countedLogs struct {
	disk.FS
	reads *int
}

func (c countedLogs) Create(name string) (disk.File, error) {
	file, err := c.FS.Create(name)
	if err != nil || !strings.HasPrefix(name, wal.SegmentPrefix) {
		return file, err
	}
	return countedLog{file, c.reads}, nil
}

type countedLog struct {
	disk.File
	reads *int
}

func (c countedLog) ReadAt(buffer []byte, offset int64) (int, error) {
	*c.reads++
	return c.File.ReadAt(buffer, offset)
}

func TestANodeHandsOverOnlyTheGroupThatItHasShedAndGetsItBack(t *testing.T) {
	script(t, 3, 6, func(w *world) {
		first := w.machines[0]
		leadsExactly := func(groups ...int) func() string {
			return func() string {
				if led := first.sample().Groups; !slices.Equal(led, groups) {
					return fmt.Sprintf("it leads %v, and not %v", led, groups)
				}
				return ""
			}
		}
		w.await(10*time.Second, leadsExactly(0, 3))
		w.run(3 * time.Second)
		first.process.node.SetFitness(&fitness.Report{Shed: []int{3}})
		first.process.node.HurryFitness(first.process.clock())
		w.await(2*time.Second, leadsExactly(0))
		w.run(5 * time.Second)
		w.await(time.Millisecond, leadsExactly(0))
		first.declare(fitness.Healthy)
		w.await(10*time.Second, leadsExactly(0, 3))
	})
}

func TestAnUnfitLeaderHandsOverWithoutWaitingForItsNextQuestion(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first := w.machines[0]
		for round := range time.Duration(5) {
			w.await(10*time.Second, w.leads(first))
			w.run(3*time.Second + round*100*time.Millisecond)
			first.declare(fitness.Sick)
			w.await(200*time.Millisecond, w.leadsOnly(first, 0))
			first.declare(fitness.Healthy)
		}
	})
}

func TestASickLeaderThatIsHeldUpLetsItsOnlyFitFollowerCatchUp(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		w.await(5*time.Second, w.leads(first))
		second.declare(fitness.Sick)
		second.entryDelay, third.entryDelay = 600*time.Millisecond, 1200*time.Millisecond
		w.run(5 * time.Second)
		first.declare(fitness.Sick)
		w.await(5*time.Second, func() string {
			if third.process.node.Terms()[0] == 0 {
				return "the fit node does not lead"
			}
			return ""
		})
		if first.sample().Depositions > 0 {
			w.violate("it took an election")
		}
		second.entryDelay, third.entryDelay = 0, 0
		first.declare(fitness.Healthy)
		second.declare(fitness.Healthy)
	})
}

// Between busy machines an append can take a quarter of a second. A group of the target's shape takes 12 MB a second, and more after a pause.
func TestAGroupKeepsItsRateWhenItsFollowersAreSlowToAnswer(t *testing.T) {
	const entries, entryBytes, every, delay = 40, 1 << 20, 40 * time.Millisecond, 250 * time.Millisecond
	w := newWorld(*from, 3, 1)
	w.checkpointBytes = 1 << 30
	if err := w.play(func() {
		w.begin()
		w.converge()
		leader := w.leader(0).process
		for _, m := range w.machines {
			m.entryDelay = delay
		}
		var answered int
		var longest time.Duration
		for range entries {
			const kindOfNotes = 3
			filler, began := append([]byte{kindOfNotes, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}, make([]byte, entryBytes)...), w.now
			done := func(uint64, error) { answered, longest = answered+1, max(longest, w.now-began) }
			if err := leader.node.Propose(leader.clock(), 0, filler, done); err != nil {
				w.violate("%v", err)
			}
			w.run(every)
		}
		w.run(5 * time.Second)
		// An entry waits for at most one append before its own.
		if answered < entries || longest > 3*delay {
			w.violate("%d entries were answered, and one took %v", answered, longest)
		}
	}); err != nil {
		t.Error(err)
	}
}

func TestASickNodeFetchesOneSnapshotAtATime(t *testing.T) {
	const groups = 3
	w := newWorld(*from, 3, groups)
	w.checkpointBytes = 1 << 10
	laggard, most := w.machines[2], 0
	w.bug.afterEvent = func(*group.Node) {
		most = max(most, w.counts["fetching a snapshot"]-w.counts["snapshot loaded"]-w.counts["the snapshot did not arrive"])
	}
	if err := w.play(func() {
		w.begin()
		w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
		laggard.declare(fitness.Sick)
		w.isolate(laggard, 6*time.Second)
		w.run(12 * time.Second)
		if loaded := w.counts["snapshot loaded"]; loaded < groups || most != 1 {
			w.violate("%d snapshots were loaded, and %d fetched at once", loaded, most)
		}
	}); err != nil {
		t.Error(err)
	}
}
