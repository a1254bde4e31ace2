package stage

import (
	"os"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

// flowOf has 100 requests in each tick of a minute. latency returns zero for those that are never done.
func flowOf(latency func(due time.Duration) time.Duration) *tally.Flow {
	flow := new(tally.Flow)
	for due := time.Duration(0); due < time.Minute; due += tally.Tick {
		flow.Offer(due, 100)
		if took := latency(due); took > 0 {
			flow.Finish(due, due+took, 100)
		}
	}
	return flow
}

const quick = 10 * time.Millisecond

func TestLookupsHaveRecoveredAfterTheirLastFailure(t *testing.T) {
	for name, test := range map[string]struct {
		fails func(due time.Duration) bool
		want  report.Figures
	}{
		"at once":         {func(due time.Duration) bool { return due < 10*time.Second }, report.Figures{"recovered_after_real_s": 0}},
		"after a relapse": {func(due time.Duration) bool { return due < 12*time.Second || due == 19900*time.Millisecond }, report.Figures{"recovered_after_real_s": 10}},
		"never":           {func(due time.Duration) bool { return due < 49*time.Second }, report.Figures{}},
	} {
		flow := flowOf(func(due time.Duration) time.Duration {
			if test.fails(due) {
				return 0
			}
			return quick
		})
		if got := lookupsRecovery(flow, 100*time.Millisecond, 10*time.Second, 50*time.Second); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestWritesHaveRecoveredWhenTheirQueuesAreEmptyAndTheyAreQuickAgain(t *testing.T) {
	// The overload lasts from 5 s to 10 s. Its writes, and those behind them, are done at one moment. Later ones may be slow for a while.
	for name, test := range map[string]struct {
		doneAt, slowUntil time.Duration
		want              report.Figures
	}{
		"at once":                 {30 * time.Second, 0, report.Figures{"drained_after_real_s": 20, "recovered_after_real_s": 0}},
		"slow for a while":        {30 * time.Second, 37 * time.Second, report.Figures{"drained_after_real_s": 20, "recovered_after_real_s": 7}},
		"slow to the end":         {30 * time.Second, time.Hour, report.Figures{"drained_after_real_s": 20}},
		"only after writes ended": {70 * time.Second, 0, report.Figures{}},
	} {
		flow := flowOf(func(due time.Duration) time.Duration {
			switch {
			case due >= 5*time.Second && due < test.doneAt:
				return test.doneAt - due
			case due >= test.doneAt && due < test.slowUntil:
				return 600 * time.Millisecond
			}
			return quick
		})
		if got := writesRecovery(flow, flow.Between(0, 4*time.Second), 10*time.Second, 58*time.Second); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestTheHealthyRateLeavesOutTheSlowNodesGroups(t *testing.T) {
	span := tally.Span{Slot: tally.Slot{ServedByGroup: []int64{10, 1000, 30}}, Length: 2 * time.Second}
	if got := rateWithout(span, []int{1}); got != 20 {
		t.Errorf("got %g, want 20", got)
	}
}

func realSpan(length time.Duration) scenario.Span { return scenario.Span{Length: length, IsReal: true} }

// performSmall plays a shipped scenario on a small model.
func performSmall(t *testing.T, name string, change func(*scenario.Scenario)) report.Figures {
	t.Helper()
	shipped, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	outcome, _ := perform(t, func(s *scenario.Scenario) {
		*s = *shipped
		s.Size, s.WarmMemory, s.JudgeOneIn = 8e6, 2, 8
		if !hasNamespaces() {
			s.Folders = scenario.Disk
		}
		change(s)
	})
	return outcome.Figures
}

func wantBetween(t *testing.T, figures report.Figures, name string, least, most float64) {
	t.Helper()
	if value, measured := figures[name]; !measured || value < least || value > most {
		t.Errorf("%s is %s, want it from %g to %g", name, figures.Show(name), least, most)
	}
}

func TestASmallCrowdWithASlowNodeReportsWhatItDid(t *testing.T) {
	if _, err := os.Stat("/sys/fs/cgroup/cpu/cpu.cfs_quota_us"); err != nil || !hasNamespaces() {
		t.Skip("a limit on CPU needs root, and the cpu controller of cgroups version 1")
	}
	figures := performSmall(t, "slow-origin", func(s *scenario.Scenario) {
		s.Speed, s.Trainers, s.PublishEvery = 20, 8, realSpan(200*time.Millisecond)
		s.Origins, s.Groups, s.Partitions, s.Faults[0].Nodes = 3, 6, 6, scenario.Patterns{scenario.Leader}
		s.WarmUp, s.Faults[0].For, s.Measure = realSpan(scenario.NeedWindow), realSpan(4*time.Second), realSpan(4100*time.Millisecond)
	})
	// The kernel counts CPU time in steps of 10 ms, of which this node gets about 20.
	wantBetween(t, figures, "slow_node_cpu_share", 0.1, 0.6)
	wantBetween(t, figures, "slow_node_groups", 2, 6)
	wantBetween(t, figures, "healthy_rate_share", 0, 2)
	wantBetween(t, figures, "offered_rows_per_second", 950, 1150)
	wantBetween(t, figures, "publish_p99_ms", 0.1, 60_000)
}

func TestASmallBurstMultipliesTheRateThatTheSearchSet(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.NumCPU() < 2 {
		t.Skip("confining nodes needs Linux, and two cores")
	}
	figures := performSmall(t, "origin-overload", func(s *scenario.Scenario) {
		// The search begins at 64 rows a second, and has time to double that seven times, which overloads nothing.
		// A trial of a second fails by accident if one step's answer crosses its end, so the search must have time for many.
		s.Speed, s.Trainers, s.PublishEvery = 2, 4, realSpan(500*time.Millisecond)
		s.Search.For, s.Search.Trial, s.WarmUp = realSpan(24*time.Second), realSpan(time.Second), realSpan(27*time.Second)
		s.Faults[0].At, s.Faults[0].For, s.Measure = realSpan(2*time.Second), realSpan(3*time.Second), realSpan(11*time.Second)
	})
	wantBetween(t, figures, "sustained_per_second", 5, 16_000)
	wantBetween(t, figures, "offered_share", 1.5, 4.5)
	wantBetween(t, figures, "goodput_share", 1, 4.5)
	wantBetween(t, figures, "drained_after_real_s", 0, 5)
}
