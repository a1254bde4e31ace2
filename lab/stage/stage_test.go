package stage

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/window"
)

func hasNamespaces() bool {
	links, err := network.New([]network.Link{{From: "here", To: "there"}}, 0)
	return !errors.Is(err, network.ErrNotPermitted) && (err != nil || links.Close() == nil)
}

func perform(t *testing.T, change func(*scenario.Scenario)) (outcome *report.Report, out string) {
	t.Helper()
	s, err := scenario.Load("testdata/short.yaml")
	if err != nil {
		t.Fatal(err)
	}
	change(s)
	out = t.TempDir()
	if outcome, err = Run(t.Context(), s, Options{RedisServer: "redis-server", Out: out, Progress: t.Output()}); err != nil {
		t.Fatal(err)
	}
	if err := outcome.WriteTable(t.Output()); err != nil {
		t.Fatal(err)
	}
	// A lab that lags on a busy machine makes the run void, but checks the promises as well as ever.
	for _, violation := range outcome.Violations {
		t.Error(violation)
	}
	return outcome, out
}

// sicknesses returns a stutter, and a slow card and a loss of power if they can be made here.
func sicknesses(t *testing.T) []scenario.Fault {
	at, length := scenario.Span{Length: 100 * time.Second}, scenario.Span{Length: 2 * time.Second, IsReal: true}
	faults := []scenario.Fault{{At: at, Do: scenario.Stutter, Nodes: scenario.Patterns{"origin-1"}, Scale: 0.4, For: length}}
	if !hasNamespaces() {
		return faults
	}
	faults = append(faults, scenario.Fault{At: at, Do: scenario.SlowCard, Nodes: scenario.Patterns{scenario.Importer}, Scale: 0.1, For: length})
	disk, err := folder.NewOnDevice(t.TempDir(), 1<<30)
	if err != nil {
		t.Log(err)
		return faults
	}
	if err := disk.Close(); err != nil {
		t.Fatal(err)
	}
	return append(faults, scenario.Fault{At: at, Do: scenario.PowerLoss, Nodes: scenario.Patterns{"asia-relay-2"}, For: length})
}

func TestFreshetKeepsItsPromisesThroughFaults(t *testing.T) {
	_, out := perform(t, func(s *scenario.Scenario) {
		if hasNamespaces() {
			s.Faults = append(s.Faults, scenario.Fault{Do: scenario.Cut, Links: scenario.Patterns{"training>europe"}, For: scenario.Span{Length: time.Minute}})
		}
		s.Faults = append(s.Faults, sicknesses(t)...)
	})
	var figures struct {
		RowsChecked float64  `json:"rows_checked"`
		BudgetPeak  *float64 `json:"budget_peak"`
	}
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err := errors.Join(err, json.Unmarshal(text, &figures)); err != nil {
		t.Fatal(err)
	}
	if figures.RowsChecked == 0 || (figures.BudgetPeak != nil) != hasNamespaces() {
		t.Errorf("want rows checked, and a budget_peak just if there are namespaces: %s", text)
	}
	page, err := os.ReadFile(filepath.Join(out, "report.html"))
	if err != nil || !strings.Contains(string(page), "empty-disk asia-relay-1") {
		t.Errorf("the page does not mark the faults: %v", err)
	}
}

func TestRedisFallsBehindOnTheReferenceBudget(t *testing.T) {
	if _, err := exec.LookPath("redis-server"); err != nil || !hasNamespaces() {
		t.Skip("needs redis-server and network namespaces")
	}
	outcome, _ := perform(t, func(s *scenario.Scenario) {
		s.System, s.BudgetScale, s.Faults, s.Measure = scenario.Redis, 1, nil, scenario.Span{Length: time.Minute}
	})
	if outcome.Figures["mean_staleness_s"] < 5 {
		t.Error("want stale rows: the stream is five times the link")
	}
}

// A sender is planted that overspends in ways which the shaper's output would hide.
func TestMeterCatchesOverspending(t *testing.T) {
	setting := scenario.Setting{System: scenario.Freshet, Topology: scenario.SharedEgress, Regions: 2, Size: 2400e6, Speed: 1, BudgetScale: 1}
	europe, asia := network.Link{From: scenario.TrainingSite, To: "europe"}, network.Link{From: scenario.TrainingSite, To: "asia"}
	for name, test := range map[string]struct {
		europe, asia network.Counter // each millisecond; the budget is 1000 bytes
		over         network.Link
	}{
		"within the budget": {europe: network.Counter{Sent: 490}, asia: network.Counter{Sent: 490}},
		"queued":            {europe: network.Counter{Sent: 990, Queued: 20}, over: europe},
		"dropped":           {asia: network.Counter{Dropped: 1}, over: asia},
		"together":          {europe: network.Counter{Sent: 510}, asia: network.Counter{Sent: 510}, over: egress},
	} {
		m := newMeter(setting, time.Now())
		for at := uint64(0); at < 12_000; at += 10 {
			after := func(c network.Counter) network.Counter {
				return network.Counter{Sent: c.Sent * at, Queued: c.Queued * at, Dropped: c.Dropped * at}
			}
			moment := time.Duration(at) * time.Millisecond
			counters := map[network.Link]network.Counter{europe: after(test.europe), asia: after(test.asia)}
			m.record(network.Reading{Before: moment, After: moment, Counters: counters})
		}
		for _, link := range []network.Link{europe, asia, egress} {
			want := link == test.over || link == egress && test.over != network.Link{}
			if err := window.Check(m.samples[link], m.budgets[link]).Err(); (err != nil) != want {
				t.Errorf("%s, on %s: got %v", name, link, err)
			}
		}
	}
}

func second(n int64) time.Time { return time.Unix(n, 0) }

func TestStallLastsThroughFailedPublishes(t *testing.T) {
	calls := []Call{{second(0), second(1), 5, 5, 0, ""}, {second(2), second(3), 5, 4, 0, ""}, {second(4), second(5), 5, 0, 0, ""}, {second(8), second(9), 5, 5, 0, ""}}
	if stall, resumed := longestStall(calls); !resumed || stall != 7*time.Second {
		t.Errorf("got a stall of %v, want 7s", stall)
	}
	if _, resumed := longestStall(calls[:3]); resumed {
		t.Error("publishing never resumed, yet the stall has a length")
	}
}

func TestAcknowledgementByOneNodeIsCaught(t *testing.T) {
	absences := []absence{{"origin-1", second(10), second(20)}, {"origin-2", second(14), second(30)}}
	alone := Call{second(15), second(16), 5, 1, 0, ""}
	innocent := []Call{{second(11), second(12), 5, 5, 0, ""}, {second(15), second(16), 5, 0, 0, ""}, {second(15), second(21), 5, 5, 0, ""}}
	if got := acknowledgedAlone(append(innocent, alone), absences, 3); len(got) != 1 || got[0] != alone {
		t.Errorf("got %v, want only %v", got, alone)
	}
}
