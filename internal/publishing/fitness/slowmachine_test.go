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

	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// fleet is an origin under trainers whose every batch waits for every group. Its recorders, judges and seating are real.
// The trainers go at the pace of the most loaded leader, and all their batches in flight queue there.
type fleet struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Duration
	names    []string
	seats    []seating.Seats
	machines map[string]*fleetMachine
	// demand is the trainers' rate, where 1 fills a usual machine that leads its own groups. rate is what they got in the last second.
	demand, rate float64
}

type fleetMachine struct {
	// speed is 1 for a usual machine, and 0 for a dead one.
	speed    float64
	slowdown health.Slowdown
	recorder fitness.Recorder
	judge    *fitness.Judge
	report   *fitness.Report
	work     fitness.Work
	verdicts int
}

const groupsEach = 3

func newFleet(t *testing.T, size int, demand float64) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(3, 4)), demand: demand, machines: map[string]*fleetMachine{}}
	for i := range size {
		name := fmt.Sprint("o", i)
		f.names = append(f.names, name)
		f.machines[name] = &fleetMachine{speed: 1, judge: fitness.NewJudge(target, slog.New(slog.DiscardHandler)), report: &fitness.Report{}}
	}
	f.seats = seating.Founding(groupsEach*size, f.names)
	f.run(time.Minute)
	return f
}

func (f *fleet) groupsLed() map[string]int {
	led := map[string]int{}
	for _, seats := range f.seats {
		place := slices.IndexFunc(seats[:], func(name string) bool {
			m := f.machines[name]
			isTried := m.report.State == fitness.OnTrial && name == seats[0] && led[name] == 0
			return m.speed > 0 && (m.report.State == healthy || isTried)
		})
		led[seats[max(place, 0)]]++
	}
	return led
}

// effort is a machine's work at a rate of 1. Half of a usual machine's is for the groups that it leads.
func effort(groupsLed int) float64 { return 0.5 + 0.5*float64(groupsLed)/groupsEach }

func (f *fleet) run(span time.Duration) {
	for end := f.now + span; f.now < end; f.now += time.Second {
		led, bottleneck := f.groupsLed(), ""
		heard := map[string]*fitness.Report{}
		f.rate = f.demand
		for _, name := range f.names {
			m := f.machines[name]
			if most := m.speed / effort(led[name]); led[name] > 0 && most < f.rate {
				f.rate, bottleneck = most, name
			}
			if m.speed > 0 {
				heard[name] = m.report
			}
		}
		for _, name := range slices.Sorted(maps.Keys(heard)) {
			others := maps.Clone(heard)
			delete(others, name)
			f.runSecond(f.machines[name], led[name], name == bottleneck, others)
		}
	}
}

func (f *fleet) runSecond(m *fleetMachine, led int, isBottleneck bool, others map[string]*fitness.Report) {
	wait := 20 * time.Millisecond
	if isBottleneck {
		wait = 750 * time.Millisecond
	}
	// A machine with more groups than its own is slower at everything.
	speed := m.speed * (0.9 + 0.2*f.random.Float64()) / max(float64(led)/groupsEach, 1)
	bytes := 50e6 * f.rate
	m.work.Followed += int64(bytes)
	m.work.Following += time.Duration(5 * bytes / speed)
	m.work.Published += int64(20 * led)
	m.work.Publishing += time.Duration(20*led) * wait
	sample := fitness.Sample{InTouch: true, Commit: wait, Share: float64(led) / float64(len(f.seats)), Work: m.work}
	for at := 50 * time.Millisecond; at <= time.Second; at += 50 * time.Millisecond {
		m.recorder.Add(f.now+at, sample)
	}
	vitals := m.recorder.Take(nil, nil, 0)
	vitals.Slowdown = m.slowdown
	report := m.judge.Step(f.now+time.Second, vitals, others)
	if report.State == sick && m.report.State != sick {
		m.verdicts++
	}
	m.report = report
}

// expectVerdicts requires that each of some nodes has been found sick once, and no other ever.
func (f *fleet) expectVerdicts(names ...string) {
	f.t.Helper()
	for name, m := range f.machines {
		want := 0
		if slices.Contains(names, name) {
			want = 1
		}
		if m.verdicts != want {
			f.t.Errorf("%s was found sick %d times, want %d: %s", name, m.verdicts, want, m.report.Evidence)
		}
	}
}

func (f *fleet) expectFullRate() {
	f.t.Helper()
	if f.rate < f.demand {
		f.t.Fatalf("the trainers get %.0f%% of their rate", 100*f.rate/f.demand)
	}
}

func forFleetsOfAnySize(t *testing.T, demand float64, test func(*fleet)) {
	for _, size := range []int{3, 5, 32} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { test(newFleet(t, size, demand)) })
	}
}

func TestAMachineAtHalfSpeedGivesUpItsGroupsOnce(t *testing.T) {
	forFleetsOfAnySize(t, 0.6, func(f *fleet) {
		slow := f.machines["o1"]
		slow.speed = 0.5
		f.run(symptomTimeout + 3*time.Second)
		f.expectFullRate()
		f.run(10 * time.Minute)
		f.expectVerdicts("o1")
		if slow.report.State != sick || !strings.Contains(slow.report.Evidence, "its machine is slow") {
			f.t.Errorf("it says %+v", slow.report)
		}
	})
}

func TestASlowMachineLeadsAgainWhenItCan(t *testing.T) {
	for name, relieve := range map[string]func(*fleet){
		"it is quick again": func(f *fleet) { f.machines["o1"].speed = 1 },
		"the load falls":    func(f *fleet) { f.demand = 0.2 },
		"the trainers stop": func(f *fleet) { f.demand = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 5, 0.6)
			f.machines["o1"].speed = 0.5
			f.run(time.Minute)
			relieve(f)
			f.run(6 * time.Minute)
			f.expectVerdicts("o1")
			if led := f.groupsLed()["o1"]; led != groupsEach {
				t.Errorf("it leads %d groups", led)
			}
		})
	}
}

func TestASlowMachineThatLooksQuickWithoutGroupsIsNotTriedWhileItWaitsForCores(t *testing.T) {
	f := newFleet(t, 3, 0.6)
	slow := f.machines["o1"]
	slow.speed, slow.slowdown = 0.5, 2
	f.run(time.Minute)
	slow.speed = 1
	f.run(10 * time.Minute)
	if slow.report.State != sick {
		t.Errorf("it is in state %d", slow.report.State)
	}
}

func TestASlowMachineThatKeepsUpIsNotSick(t *testing.T) {
	forFleetsOfAnySize(t, 0.4, func(f *fleet) {
		f.machines["o1"].speed = 0.5
		f.run(3 * time.Minute)
		f.expectVerdicts()
	})
}

func TestTheLastOfEqualMachinesUnderTooMuchLoadIsNotSick(t *testing.T) {
	forFleetsOfAnySize(t, 2, func(f *fleet) {
		f.machines["o1"].speed = 0.85
		f.run(3 * time.Minute)
		f.expectVerdicts()
	})
}

func TestTheGroupsOfASlowOrDeadMachineMakeNoOtherSick(t *testing.T) {
	forFleetsOfAnySize(t, 0.95, func(f *fleet) {
		f.machines["o1"].speed = 0.5
		f.run(3 * time.Minute)
		f.machines["o1"].speed = 0
		f.run(3 * time.Minute)
		if f.rate == f.demand {
			f.t.Fatal("no machine is overloaded, so this shows nothing")
		}
		f.expectVerdicts("o1")
	})
}

func TestSeveralSlowMachinesOfManyAllGiveUpTheirGroups(t *testing.T) {
	f := newFleet(t, 32, 0.7)
	f.machines["o1"].speed, f.machines["o15"].speed, f.machines["o28"].speed = 0.4, 0.5, 0.6
	f.run(3 * time.Minute)
	f.expectFullRate()
	f.expectVerdicts("o1", "o15", "o28")
}

func TestAMachineThatSlowsDownWhileItStandsInGivesUpItsGroupsToo(t *testing.T) {
	f := newFleet(t, 32, 0.7)
	first, heir := f.seats[1][0], f.seats[1][1]
	f.machines[first].speed = 0.5
	f.run(time.Minute)
	f.machines[heir].speed = 0.5
	f.run(time.Minute)
	f.expectFullRate()
	f.expectVerdicts(first, heir)
}
