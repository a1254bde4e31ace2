package fitness_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

const (
	target         = 10 * time.Minute
	symptomTimeout = 20 * time.Second
	// linkBytes is each link's budget, in bytes a second.
	linkBytes = 6e6
	groups    = 6
)

var regions = []string{"asia", "europe"}

// site is three origin nodes on a fake clock, with two relays in each region. Its recorders and judges are real.
type site struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	nodes  []*node
	// egress is in bytes a second.
	egress float64
	// relays is how many of each region's are up.
	relays int
	// ages is each group's in every region.
	ages [groups]time.Duration
}

type node struct {
	name     string
	recorder fitness.Recorder
	judge    *fitness.Judge
	report   *fitness.Report
	probing  bool
	// verdicts counts the times that it became Sick.
	verdicts int

	// load is the part of its due that it has rows for.
	load float64
	// carries is the most of its due that gets through each connection, by region and relay.
	carries func(region string, relay int) float64
	// losesProbes says that a connection which carries little also loses probes.
	losesProbes bool
	// relaysAreHeld says that its relays wait for their own budgets.
	relaysAreHeld bool
	// wastesBytes says that what it delivers moves no frontier.
	wastesBytes bool
	runs        time.Duration // in each second
	slowdown    health.Slowdown
	sample      fitness.Sample
}

func everywhere(part float64) func(string, int) float64 {
	return func(string, int) float64 { return part }
}

func (n *node) heal() {
	n.carries, n.losesProbes, n.wastesBytes, n.runs = everywhere(0.95), false, false, time.Second
	n.sample = fitness.Sample{InTouch: true, Publishers: 2, Disk: 2 * time.Millisecond, Commit: 100 * time.Millisecond, Depositions: n.sample.Depositions}
}

func newSite(t *testing.T) *site {
	s := &site{t: t, random: rand.New(rand.NewPCG(1, 2)), now: time.Hour, relays: 2}
	for i := range 3 {
		n := &node{name: fmt.Sprint("o", i), judge: fitness.NewJudge(target, slog.New(slog.DiscardHandler)), report: &fitness.Report{}, load: 2}
		n.heal()
		s.nodes = append(s.nodes, n)
	}
	s.run(time.Minute)
	return s
}

// groupsLed follows package group: a node's groups go to the next that is healthy, but for one on trial.
func (s *site) groupsLed() [][]int {
	led := make([][]int, len(s.nodes))
	for group := range groups {
		leader := group % len(s.nodes)
		for step := range s.nodes {
			i := (group + step) % len(s.nodes)
			state := s.nodes[i].report.State
			if s.nodes[i].report.Yielding {
				continue
			}
			if state == fitness.Healthy || state == fitness.OnTrial && step == 0 && group >= len(s.nodes) {
				leader = i
				break
			}
		}
		led[leader] = append(led[leader], group)
	}
	return led
}

func (s *site) run(span time.Duration) {
	for end := s.now + span; s.now < end; s.now += time.Second {
		heard := map[string]*fitness.Report{}
		for _, n := range s.nodes {
			heard[n.name] = n.report
		}
		for i, led := range s.groupsLed() {
			others := maps.Clone(heard)
			delete(others, s.nodes[i].name)
			s.runSecond(s.nodes[i], led, others)
		}
	}
}

func (s *site) runSecond(n *node, led []int, others map[string]*fitness.Report) {
	for _, group := range led {
		if n.wastesBytes {
			s.ages[group] = max(s.ages[group], target*9/10) + time.Second
		} else {
			s.ages[group] = max(s.ages[group]-2*time.Second, 0)
		}
	}
	sample, share := n.sample, float64(len(led))/groups
	sample.Groups, sample.Share = led, share
	if share == 0 {
		sample.Commit = 0
	}
	for at := time.Second - n.runs + 50*time.Millisecond; at <= time.Second; at += 50 * time.Millisecond {
		n.recorder.Add(s.now+at, sample)
	}
	connections, budgets := map[string][]budget.Progress{}, map[string]float64{}
	for _, region := range regions {
		budgets[region] = 8 * linkBytes
		for relay := range s.relays {
			connections[region] = append(connections[region], s.progress(n, share, n.carries(region, relay)))
		}
	}
	vitals := n.recorder.Take(connections, budgets, 8*s.egress)
	vitals.Slowdown = n.slowdown
	vitals.Ages = map[string][]time.Duration{"asia": slices.Clone(s.ages[:])}
	report := n.judge.Step(s.now+time.Second, vitals, others)
	if report.State == fitness.Sick && n.report.State != fitness.Sick {
		n.verdicts++
	}
	n.report, n.probing = report, fitness.ShouldProbe(report, others)
}

func (s *site) progress(n *node, share, carries float64) budget.Progress {
	progress := budget.Progress{Open: time.Second, Segments: 4, RemoteHeld: n.relaysAreHeld}
	if share == 0 {
		if n.probing && n.losesProbes && carries < 0.5 {
			progress.Resent = 2
		}
		return progress
	}
	carries *= 0.8 + 0.4*s.random.Float64()
	progress.Delivered = uint64(min(n.load, carries) * share * linkBytes / float64(s.relays))
	progress.Waiting = time.Duration(min(n.load/carries, 1) * float64(time.Second))
	if carries == 0 {
		progress.Stalled = time.Second
	}
	return progress
}

func (s *site) expect(states ...fitness.State) {
	s.t.Helper()
	for i, n := range s.nodes {
		if n.report.State != states[i] {
			s.t.Fatalf("at %v, %s is in state %d and not %d: %s", s.now-time.Hour, n.name, n.report.State, states[i], n.report.Evidence)
		}
	}
}

func (s *site) expectVerdicts(want ...int) {
	s.t.Helper()
	var got []int
	for _, n := range s.nodes {
		got = append(got, n.verdicts)
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("the nodes were found sick %v times, want %v", got, want)
	}
}

const healthy, sick = fitness.Healthy, fitness.Sick

func onlyTo(region string, part float64) func(string, int) float64 {
	return func(to string, _ int) float64 {
		if to == region {
			return part
		}
		return 0.95
	}
}

func TestASicknessThatStillShowsWithoutWorkMovesLeadersOnce(t *testing.T) {
	for name, c := range map[string]struct {
		strike   func(*node)
		evidence string
	}{
		"stutter":            {func(n *node) { n.runs = 400 * time.Millisecond }, "ran for only"},
		"large packets":      {func(n *node) { n.carries, n.losesProbes = everywhere(0), true }, "delivered 0%"},
		"one region":         {func(n *node) { n.carries, n.losesProbes = onlyTo("europe", 0), true }, "waiting for europe"},
		"heavy loss":         {func(n *node) { n.carries, n.losesProbes = everywhere(0.3), true }, "rows waiting"},
		"slow disk":          {func(n *node) { n.sample.Disk = 600 * time.Millisecond }, "its disk"},
		"not heard":          {func(n *node) { n.sample.InTouch = false }, "do not get through"},
		"cut from a trainer": {func(n *node) { n.sample.Publishers-- }, "a trainer"},
		"behind":             {func(n *node) { n.sample.Follow = 5 * time.Second }, "behind"},
	} {
		for _, load := range []float64{2, 0.6} {
			t.Run(fmt.Sprint(name, " at load ", load), func(t *testing.T) {
				s := newSite(t)
				for _, n := range s.nodes {
					n.load = load
				}
				c.strike(s.nodes[1])
				s.run(3 * symptomTimeout)
				s.expect(healthy, sick, healthy)
				if got := s.nodes[1].report.Evidence; !strings.Contains(got, c.evidence) {
					t.Errorf("the evidence is %q", got)
				}
				s.run(time.Hour)
				s.expectVerdicts(0, 1, 0)
				s.nodes[1].heal()
				s.run(10 * symptomTimeout)
				s.expect(healthy, healthy, healthy)
			})
		}
	}
}

func TestASicknessThatShowsOnlyUnderLoadIsTriedMoreAndMoreRarely(t *testing.T) {
	for name, strike := range map[string]func(*node){
		"slow card":    func(n *node) { n.carries = everywhere(0.1) },
		"half as fast": func(n *node) { n.carries = everywhere(0.5) },
		"wasted bytes": func(n *node) { n.wastesBytes = true },
		"no commits":   func(n *node) { n.sample.Commit = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			strike(s.nodes[0])
			s.run(time.Hour)
			s.expectVerdicts(s.nodes[0].verdicts, 0, 0)
			if got := s.nodes[0].verdicts; got < 3 || got > 6 {
				t.Errorf("it was found sick %d times in an hour", got)
			}
			s.nodes[0].heal()
			s.run(50 * symptomTimeout)
			s.expect(healthy, healthy, healthy)
		})
	}
}

func TestWhatIsNoNodesFaultIsNoSickness(t *testing.T) {
	each := func(change func(i int, n *node)) func(*site) {
		return func(s *site) {
			for i, n := range s.nodes {
				change(i, n)
			}
		}
	}
	for name, strike := range map[string]func(*site){
		"full links":                         func(*site) {},
		"a narrow link":                      each(func(_ int, n *node) { n.carries = onlyTo("asia", 0.2) }),
		"shared unfairly":                    each(func(i int, n *node) { n.carries = onlyTo("asia", []float64{0.3, 0.6, 0.6}[i]) }),
		"a cut link":                         each(func(_ int, n *node) { n.carries = onlyTo("asia", 0) }),
		"an idle trainer":                    each(func(_ int, n *node) { n.load = 0 }),
		"uneven load":                        each(func(i int, n *node) { n.load = []float64{0.01, 0.9, 5}[i] }),
		"uneven load on a narrow link":       each(func(i int, n *node) { n.load, n.carries = []float64{0.01, 0.2, 5}[i], everywhere(0.3) }),
		"all disks slow":                     each(func(i int, n *node) { n.sample.Disk = time.Duration(i+1) * 300 * time.Millisecond }),
		"a client that connects to one node": func(s *site) { s.nodes[0].sample.Publishers += 100 },
		"all frontiers stand still":          each(func(_ int, n *node) { n.wastesBytes = true }),
		"a bad link, on which each stalls in turn": func(s *site) {
			for i, n := range s.nodes {
				n.carries = func(string, int) float64 {
					if int(s.now/(2*symptomTimeout))%len(s.nodes) == i {
						return 0
					}
					return 0.3
				}
			}
		},
		"all starved": each(func(_ int, n *node) { n.runs = 400 * time.Millisecond }),
		"a full egress": func(s *site) {
			s.egress = linkBytes
			s.nodes[0].carries = func(region string, _ int) float64 { return map[string]float64{"asia": 0.1, "europe": 0.9}[region] }
			s.nodes[1].carries, s.nodes[2].carries = everywhere(0.5), everywhere(0.5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			strike(s)
			s.run(time.Hour)
			s.expectVerdicts(0, 0, 0)
		})
	}
}

func TestADiskThatIsBusyForAWhileIsNotSick(t *testing.T) {
	s := newSite(t)
	s.nodes[0].sample.Disk = 350 * time.Millisecond
	s.run(3 * symptomTimeout)
	s.expectVerdicts(0, 0, 0)
	s.run(3 * symptomTimeout)
	s.expectVerdicts(1, 0, 0)
}

func TestANodeThatIsCatchingUpIsNotSick(t *testing.T) {
	s := newSite(t)
	for missing := uint64(600); missing > 0; missing-- {
		s.nodes[0].sample.Follow, s.nodes[0].sample.MissingEntries = time.Minute, missing
		s.run(time.Second)
	}
	s.expectVerdicts(0, 0, 0)
}

func TestANodeThatKeepsLosingItsGroupsIsSick(t *testing.T) {
	s := newSite(t)
	for _, want := range []fitness.State{healthy, healthy, sick} {
		s.nodes[2].sample.Depositions += 2
		s.run(2 * symptomTimeout)
		s.expect(healthy, healthy, want)
	}
}

func TestTheLastNodeToRecoverFromAnOverloadIsNotSick(t *testing.T) {
	s := newSite(t)
	for _, n := range s.nodes {
		n.wastesBytes = true
	}
	s.run(target / 2)
	s.nodes[0].heal()
	s.nodes[1].heal()
	s.run(target)
	s.nodes[2].heal()
	s.run(target)
	s.expectVerdicts(0, 0, 0)
}

func TestATrialDoesNotEndBeforeTheNodeHasLed(t *testing.T) {
	s := newSite(t)
	n := s.nodes[0]
	n.carries = everywhere(0)
	s.run(2 * symptomTimeout)
	n.heal()
	n.sample.AwaitsGroup = true
	s.run(time.Hour)
	s.expect(fitness.OnTrial, healthy, healthy)
	n.sample.AwaitsGroup = false
	s.run(5 * symptomTimeout)
	s.expect(healthy, healthy, healthy)
}

func TestTwoNodesMayBeSickInARow(t *testing.T) {
	s := newSite(t)
	for _, n := range s.nodes[:2] {
		n.carries, n.losesProbes = onlyTo("asia", 0), true
		s.run(2 * symptomTimeout)
	}
	s.expect(sick, sick, healthy)

	// The last one has nobody to compare itself with until another comes back.
	s.nodes[0].heal()
	s.nodes[2].carries, s.nodes[2].losesProbes = everywhere(0.1), true
	s.run(15 * symptomTimeout)
	s.expect(healthy, sick, sick)
}

func TestANodeThatHasTakenOnGroupsMustDeliverTheirShareToo(t *testing.T) {
	s := newSite(t)
	s.nodes[0].sample.Disk = time.Second
	s.run(2 * symptomTimeout)
	s.nodes[1].carries = everywhere(0.5) // of four groups' share, which is as many bytes as the third node delivers
	s.run(4 * symptomTimeout)
	s.expect(sick, sick, healthy)
}

func TestOneRelayCanKeepOnlyOneNodeFromLeading(t *testing.T) {
	s := newSite(t)
	s.relays = 1
	// Every minute it turns on a node that is still healthy, and takes nothing from that.
	for range 120 {
		victim := slices.IndexFunc(s.nodes, func(n *node) bool { return n.report.State == healthy })
		for i, n := range s.nodes {
			n.carries = func(region string, relay int) float64 {
				if i == victim && region == "asia" && relay == 0 {
					return 0
				}
				return 0.95
			}
		}
		s.run(time.Minute)
		healthyNodes := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.report.State != healthy })
		if len(healthyNodes) < 2 {
			t.Fatalf("after %v only %d nodes are healthy", s.now-time.Hour, len(healthyNodes))
		}
	}
	if moves := s.nodes[0].verdicts + s.nodes[1].verdicts + s.nodes[2].verdicts; moves == 0 || moves > 10 {
		t.Errorf("in two hours it had nodes found sick %d times", moves)
	}
}

func TestRelaysWhoseWayBackIsFullExcuseAShortfallButNoStall(t *testing.T) {
	s := newSite(t)
	s.nodes[0].carries, s.nodes[0].relaysAreHeld = everywhere(0.2), true
	s.run(10 * symptomTimeout)
	s.expectVerdicts(0, 0, 0)
	s.nodes[0].carries = everywhere(0)
	s.run(2 * symptomTimeout)
	s.expectVerdicts(1, 0, 0)
}
