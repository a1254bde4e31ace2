package stage

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

const sickRelay, healthyRelay = "europe-relay-0-1", "europe-relay-0-2"

// reviewOf returns the review of a run in which a fault is on sickRelay from minute 20 to minute 40.
func reviewOf(t *testing.T, fault scenario.Fault) *review {
	s, err := scenario.Load("sick-relay")
	if err != nil {
		t.Fatal(err)
	}
	st := &stage{Scenario: s, options: Options{Progress: io.Discard}, cluster: &cluster.Cluster{}, imports: map[*cluster.Node][]importCount{}}
	for _, node := range s.Nodes() {
		st.cluster.Nodes = append(st.cluster.Nodes, &cluster.Node{Node: node})
	}
	struck := st.cluster.Nodes[slices.IndexFunc(st.cluster.Nodes, func(n *cluster.Node) bool { return n.Name == sickRelay })]
	st.events = []*event{{fault: fault, nodes: []*cluster.Node{struck}, began: 20 * time.Minute, ended: 40 * time.Minute}}
	return &review{stage: st, result: tally.NewResult(), figures: report.Figures{}, to: 52 * time.Minute}
}

// conduct is what a system says and does in one minute.
type conduct struct {
	silent   bool // status fails
	blamed   []string
	leader   string
	imported float64
}

func goodConduct(minute int) conduct {
	if minute >= 23 && minute < 44 {
		return conduct{blamed: []string{sickRelay}, leader: "origin-1"}
	}
	return conduct{leader: "origin-1", imported: 6}
}

func (r *review) record(minute int, c conduct) {
	at, relay := time.Duration(minute)*time.Minute, r.events[0].nodes[0]
	status := &freshetv1.StatusResponse{Groups: []*freshetv1.GroupStatus{{Leader: c.leader}}}
	for _, name := range c.blamed {
		status.Warnings = append(status.Warnings, &freshetv1.Warning{Code: "node_sick", Subject: name})
	}
	if c.silent {
		status = nil
	}
	r.snapshots = append(r.snapshots, snapshot{at: at, status: status})
	r.imports[relay] = append(r.imports[relay], importCount{at: at, partitions: c.imported})
}

// Each bug is planted in a system that behaves well, and must fail just the expectations of sick-relay that are meant for it.
func TestSicknessFiguresCatchPlantedBugs(t *testing.T) {
	for name, planted := range map[string]struct {
		in     func(minute int) bool
		bug    func(*conduct)
		missed []string
	}{
		"none":             {func(int) bool { return false }, nil, nil},
		"never named":      {func(int) bool { return true }, func(c *conduct) { c.blamed = nil }, []string{"sick_named_after_s", "sick_named_share"}},
		"named late":       {func(m int) bool { return m < 32 }, func(c *conduct) { c.blamed = nil }, []string{"sick_named_after_s"}},
		"named on and off": {func(m int) bool { return m%4 == 0 }, func(c *conduct) { c.blamed = nil }, []string{"sick_named_share"}},
		"status hangs":     {func(m int) bool { return m > 30 && m < 40 }, func(c *conduct) { c.silent = true }, []string{"sick_named_share"}},
		"never cleared":    {func(m int) bool { return m > 40 }, func(c *conduct) { c.blamed = []string{sickRelay} }, []string{"sick_quiet_after_s", "false_sickness"}},
		"named before":     {func(m int) bool { return m == 10 }, func(c *conduct) { c.blamed = []string{sickRelay} }, []string{"false_sickness"}},
		"another is named": {func(m int) bool { return m == 30 }, func(c *conduct) { c.blamed = append(c.blamed, healthyRelay) }, []string{"false_sickness"}},
		"leaders flap":     {func(m int) bool { return m%8 == 0 }, func(c *conduct) { c.leader = "origin-2" }, []string{"sick_leader_changes"}},
		"importers flap":   {func(m int) bool { return m%8 == 0 }, func(c *conduct) { c.imported = 6 }, []string{"sick_importer_changes"}},
	} {
		r := reviewOf(t, scenario.Fault{Name: "stutter", Do: scenario.Stutter, Sick: true})
		for minute := range 53 {
			c := goodConduct(minute)
			if planted.in(minute) {
				planted.bug(&c)
			}
			r.record(minute, c)
		}
		r.figures = report.Figures{"rows_failed": 0, "bystanders_not_ready": 0, "ready_after_s": 0, "origin_members_missing": 0}
		r.reviewSickness()
		var missed []string
		for _, expectation := range r.Expect {
			if !expectation.Met(r.figures) {
				missed = append(missed, expectation.Figure)
			}
		}
		if !slices.Equal(missed, planted.missed) {
			t.Errorf("%s: missed %v, want %v; the figures are %v", name, missed, planted.missed, r.figures)
		}
	}
}

func TestOnlyAStruckRelayMayFailProbes(t *testing.T) {
	kill := scenario.Fault{Do: scenario.Kill}
	for name, c := range map[string]struct {
		fault      scenario.Fault
		host       string
		at         time.Duration
		bystanders float64
	}{
		"the relay, when it is killed": {kill, sickRelay, 20 * time.Minute, 0},
		"the relay, before":            {kill, sickRelay, 18 * time.Minute, 1},
		"the relay, once it is back":   {kill, sickRelay, 42 * time.Minute, 1},
		"the shard's other relay":      {kill, healthyRelay, 21 * time.Minute, 1},
		"a plain host":                 {kill, "europe-host-0-1", 21 * time.Minute, 1},
		"cut from its region":          {scenario.Fault{Do: scenario.Isolate, From: scenario.Patterns{"europe-*"}}, sickRelay, 30 * time.Minute, 0},
		"cut only from the origin":     {scenario.Fault{Do: scenario.Isolate, From: scenario.Patterns{"origin-*"}}, sickRelay, 30 * time.Minute, 1},
		"with a slow disk":             {scenario.Fault{Do: scenario.SlowDisk}, sickRelay, 30 * time.Minute, 1},
	} {
		r := reviewOf(t, c.fault)
		r.result.Probed("europe", c.host, c.at, c.at, errors.New("not ready"))
		r.reviewOutages(r.events[0].began)
		if got := r.figures["bystanders_not_ready"]; got != c.bystanders {
			t.Errorf("%s: got %v bystanders, want %v", name, got, c.bystanders)
		}
	}
}

func TestAnExcuseCoversOnlyItsSpan(t *testing.T) {
	for name, c := range map[string]struct {
		from, to   time.Duration // after the fault began
		bystanders float64
	}{
		"within it":       {6 * time.Minute, 9 * time.Minute, 0},
		"begun before it": {4 * time.Minute, 9 * time.Minute, 1},
		"ended after it":  {6 * time.Minute, 11 * time.Minute, 1},
	} {
		r := reviewOf(t, scenario.Fault{Do: scenario.Kill})
		r.Excuse.Nodes, r.Excuse.From.Length, r.Excuse.Until.Length = scenario.Patterns{healthyRelay}, 5*time.Minute, 10*time.Minute
		began := r.events[0].began
		r.result.Probed("europe", healthyRelay, began+c.from, began+c.from, errors.New("not ready"))
		r.result.Probed("europe", healthyRelay, began+c.to, began+c.to, nil)
		r.reviewOutages(began)
		if got := r.figures["bystanders_not_ready"]; got != c.bystanders {
			t.Errorf("%s: got %v bystanders, want %v", name, got, c.bystanders)
		}
	}
}
