package group_test

// The simulation plays seeded faults against the real code, and then requires all
// members to converge. A seed replays exactly:
//
//	go test ./internal/publishing/group -run TestFaults -seed 1234
//	go test ./internal/publishing/group -run TestFaults -seeds 10000 -timeout 1h -v

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

var (
	seeds  = flag.Uint64("seeds", 24, "how many seeds to run")
	from   = flag.Uint64("from", 1, "the first seed")
	replay = flag.Uint64("seed", 0, "run this seed alone, with a trace")
)

func seededWorld(seed uint64) *world {
	return newWorld(seed, []int{3, 3, 4, 5}[seed%4], 1+int(seed/4%2))
}

// begin starts the machines and the trainers.
func (w *world) begin() {
	for _, m := range w.machines {
		w.after(w.upTo(300*time.Millisecond), m.start)
	}
	for _, h := range w.histories {
		h.hire("trainer")
		h.hire("colleague")
	}
	w.wounded = w.machines[0] // so that no disk is lost before the groups are founded
}

func (w *world) chaos() {
	w.playFaults()
	w.converge()
}

func (w *world) playFaults() {
	w.begin()
	// With all faults at once the groups are mostly down, so each seed has its own few.
	listed := w.random.Perm(len(faults))[:3+w.random.IntN(10)]
	gap := 500 * time.Millisecond << w.random.IntN(4)
	for w.run(w.upTo(2 * time.Second)); w.now < 30*time.Second; w.run(w.upTo(gap)) {
		w.injectFault(listed)
	}
	w.heal()
	w.run(2 * time.Second)
}

// unwhole says why some group lacks three voters that have all been confirmed as up to date since a moment.
func (w *world) unwhole(since time.Duration) string {
	for _, h := range w.histories {
		leader := w.leader(h.group)
		if leader == nil {
			return fmt.Sprintf("group %d has no leader: %s", h.group, w.excuses(h.group))
		}
		s := leader.process.status(h.group)
		if s.Voters < 3 || s.Incoming != "" {
			return fmt.Sprintf("group %d has members %v: %s", h.group, s.Members, w.excuses(h.group))
		}
		for _, name := range s.Members {
			m := w.machine(name)
			if p := m.process; p == nil || m.retired || !p.status(h.group).Voting || p.watchers[h.group].confirmed <= since {
				return fmt.Sprintf("%s has not caught up with group %d: %s", name, h.group, w.excuses(h.group))
			}
		}
	}
	return ""
}

func (w *world) excuses(number int) (all string) {
	for _, m := range w.machines {
		if m.process != nil {
			all += fmt.Sprintf("\n%s: %+v", m.name, m.process.status(number))
			if at, err := m.process.node.Placement(m.process.clock(), number); err == nil {
				all += fmt.Sprintf(" %+v", at)
			}
		}
	}
	return all
}

// converge requires that every request is answered, every member has the history's
// rows, and every group is led from its first seat.
func (w *world) converge() {
	w.calm = true
	since := w.now + maxDelay
	w.await(40*time.Second, func() string {
		if why := w.unwhole(since); why != "" {
			return why
		}
		for _, t := range w.trainers {
			if !t.fenced && len(t.unacknowledged) > 0 {
				return fmt.Sprintf("%v is not acknowledged", t.unacknowledged[0].Stamp)
			}
		}
		for _, h := range w.histories {
			leader := w.leader(h.group)
			members := leader.process.status(h.group).Members
			if members[0] != leader.name {
				return fmt.Sprintf("%s leads %v", leader.name, members)
			}
			for _, name := range members {
				if s := w.machine(name).process.status(h.group); s.Unverified {
					return fmt.Sprintf("%s has not been compared in group %d: %s", name, h.group, w.excuses(h.group))
				}
				if how := w.machine(name).process.watchers[h.group].differs(); how != "" {
					return fmt.Sprintf("%s differs in group %d: %s", name, h.group, how)
				}
			}
		}
		return ""
	})
}

func TestFaults(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := seededWorld(seed)
		return w, w.chaos
	})
}

// playSeeds plays a scenario on the seeds that the flags name, and logs what happened in all of them.
func playSeeds(t *testing.T, prepare func(seed uint64) (w *world, scenario func())) {
	first, count := *from, *seeds
	if *replay != 0 {
		first, count = *replay, 1
	}
	var next atomic.Uint64
	var workers sync.WaitGroup
	var mu sync.Mutex
	totals := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				w, scenario := prepare(first + i)
				if *replay != 0 {
					w.trace = os.Stdout
				}
				if err := w.play(scenario); err != nil {
					t.Errorf("seed %d: %v", first+i, err)
				}
				mu.Lock()
				for what, n := range w.counts {
					totals[what] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[what], what)
	}
}

func TestASeedReplays(t *testing.T) {
	var traces [2]strings.Builder
	for i := range traces {
		w := seededWorld(7)
		w.trace = &traces[i]
		w.note("%v after %d events", w.play(w.chaos), w.serial)
	}
	if traces[0].String() != traces[1].String() {
		t.Error("two runs of one seed differ")
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, planted := range map[string]struct {
		bug
		symptoms []string
	}{
		"no rejoin rule": {bug{afterEvent: (*group.Node).TrustDisk}, []string{"overwrote", "vouched"}},
		"no floor":       {bug{afterEvent: (*group.Node).ForgetFloor}, []string{"overwrote", "vouched"}},
		"no lease wait":  {bug{afterEvent: (*group.Node).SkipLeaseWait}, []string{"two leases"}},
		"dropped fsync":  {bug{wrapDisk: func(folder disk.FS) disk.FS { return lazyDisk{folder} }}, []string{"power cut"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 1000; seed++ {
				w := seededWorld(seed)
				w.bug = planted.bug
				err := w.play(w.chaos)
				if err != nil && slices.ContainsFunc(planted.symptoms, func(s string) bool { return strings.Contains(err.Error(), s) }) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("1000 seeds did not notice")
		})
	}
}

type lazyDisk struct{ disk.FS }

type lazyFile struct{ disk.File }

func (lazyFile) Sync() error { return nil }

func (d lazyDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return lazyFile{file}, err
}
