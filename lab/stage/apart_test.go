package stage

import (
	"fmt"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/window"
)

// life is the record of a node that sends a share of the budget to one site.
func life(s *scenario.Scenario, node scenario.Node, share float64, from, to time.Duration) *machine.Life {
	site := scenario.TrainingSite
	if node.Site == site {
		site = s.RegionNames()[0]
	}
	l := &machine.Life{Node: node.Name, Sent: map[string][]window.Sample{}, Usage: []machine.Usage{{At: from}, {At: to}}}
	for at := from; at <= to; at += 20 * time.Millisecond {
		l.Sent[site] = append(l.Sent[site], window.Sample{Before: at, After: at, Bytes: uint64(share * s.Budget() / 8 * (at - from).Seconds())})
	}
	return l
}

func TestReviewJudgesTheMachinesRecords(t *testing.T) {
	const first, down, last = -time.Second, 30 * time.Second, 61 * time.Second
	kill := []scenario.Fault{{Do: scenario.Kill, Nodes: scenario.Patterns{scenario.Leader}, At: scenario.Span{Length: down}}}
	for want, c := range map[string]struct {
		share  float64 // of the first origin node
		spans  [][2]time.Duration
		faults []scenario.Fault
	}{
		"":                 {0.3, [][2]time.Duration{{first, down}, {down + time.Second, last}}, kill},
		"carried at least": {0.45, [][2]time.Duration{{first, last}}, nil},
		"do not reach":     {0.3, [][2]time.Duration{{first, down}}, nil},
		"no such fault":    {0.3, [][2]time.Duration{{first, down}, {down + time.Second, last}}, nil},
		"no record shows":  {0.3, [][2]time.Duration{{first, last}}, kill},
	} {
		s, err := scenario.Load("direct")
		if err != nil {
			t.Fatal(err)
		}
		s.Regions, s.Speed, s.WarmUp, s.Measure, s.Faults = 1, 1, scenario.Span{}, scenario.Span{Length: time.Minute}, c.faults
		records := Records{Result: tally.NewResult(), ClockError: 50 * time.Millisecond}
		for _, span := range c.spans {
			records.Lives = append(records.Lives, life(s, s.Nodes()[0], c.share, span[0], span[1]))
		}
		for _, node := range s.Nodes()[1:] {
			share := map[scenario.Role]float64{scenario.Origin: 0.3}[node.Role]
			records.Lives = append(records.Lives, life(s, node, share, first, last))
		}
		outcome, err := Review(s, records, Options{Out: t.TempDir(), Progress: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(outcome.Violations); !strings.Contains(got, want) || outcome.Passed() != (want == "") {
			t.Errorf("got violations %q, want %q", got, want)
		}
	}
}

// In the first half of the run, 1,000 rows a second take 10 ms. A leader then dies, and they take 2 s.
func TestReviewTellsTheCalmFromTheFault(t *testing.T) {
	const half = 30 * time.Second
	s, err := scenario.Load("direct")
	if err != nil {
		t.Fatal(err)
	}
	s.Regions, s.Speed = 1, 30
	s.WarmUp, s.Measure = scenario.Span{}, scenario.Span{Length: 2 * half, IsReal: true}
	s.Faults = []scenario.Fault{{Do: scenario.Kill, Nodes: scenario.Patterns{scenario.Leader}, At: scenario.Span{Length: half, IsReal: true}}}
	records := Records{Start: time.Now(), Result: tally.NewResult()}
	var readings []machine.Usage
	for at := time.Duration(0); at <= 2*half; at += time.Second {
		took := 10 * time.Millisecond
		if at >= half {
			took = 2 * time.Second
		}
		records.Calls = append(records.Calls, Call{Began: records.Start.Add(at), Ended: records.Start.Add(at + took), Rows: 1000, Acknowledged: 1000})
		readings = append(readings, machine.Usage{
			At:       at,
			Usage:    process.Usage{CPU: at / 100, Resident: 1e9},
			Machine:  process.Load{Busy: at, Idle: 3 * at, Sent: int64(at.Seconds()) * 1e9 / 8},
			SentRows: map[cluster.Route]float64{{Region: "europe", Shared: true}: 9 * at.Seconds(), {Region: "europe"}: at.Seconds()},
		})
	}
	records.Slices = [][]machine.Usage{readings, readings}
	for _, node := range s.Nodes() {
		l := life(s, node, 0, 0, 2*half)
		l.Usage = readings
		records.Lives = append(records.Lives, l)
	}
	outcome, err := Review(s, records, Options{Out: t.TempDir(), Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]float64{
		"calm_publish_p99_ms": 10, "publish_p99_ms": 2000, "calm_rows_per_second": 1000, "calm_shared_share": 0.9,
		"calm_origin_cpu_us_per_row": 30, "calm_lab_cpu_us_per_row": 20, "cores_busy": 0.25, "lab_machine_gbps_out": 1,
	} {
		if got := outcome.Figures[name]; math.Abs(got/want-1) > 1e-6 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}
