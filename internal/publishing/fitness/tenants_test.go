package fitness_test

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/fitness"
)

// cloud is an origin on virtual machines, a fifth of which often lose much of their time to their hosts, in bursts.
// Its recorders, judges and seating are real. Each machine is a queue, and a batch waits for the slowest leader.
type cloud struct {
	now      time.Duration
	machines []*tenant
	seats    [][]*tenant
	leaders  []*tenant
	// hidesTheft is a host that does not tell its guests what it takes.
	hidesTheft bool
	// batches has the wait of each tick's batch.
	batches   []time.Duration
	handovers int
}

type tenant struct {
	name string
	// bursts and noise are apart, so that the bursts do not depend on what the judges do.
	bursts, noise *rand.Rand
	// These are the mean lengths of a burst, and of the time between two.
	burstLasts, calmLasts time.Duration
	stolen, backlog       float64

	recorder fitness.Recorder
	judge    *fitness.Judge
	report   *fitness.Report
	work     fitness.Work
	// stolenLately is the mean of about the last second.
	stolenLately float64
	led, awaited []int
}

const (
	cloudTick = 50 * time.Millisecond
	// cloudLoad is how busy a sound machine is with its own groups. Half of that is for leading them.
	cloudLoad = 0.6
)

func newCloud(size int, target time.Duration, seed uint64) *cloud {
	c, byName := &cloud{}, map[string]*tenant{}
	var names []string
	choice := rand.New(rand.NewPCG(seed, 0)).Perm(size)
	for i := range size {
		m := &tenant{
			name: fmt.Sprint("o", i), bursts: rand.New(rand.NewPCG(seed, uint64(2*i+1))), noise: rand.New(rand.NewPCG(seed, uint64(2*i+2))),
			burstLasts: 5 * time.Second, calmLasts: 2 * time.Hour, judge: fitness.NewJudge(target, slog.New(slog.DiscardHandler)), report: &fitness.Report{},
		}
		if choice[i] < size/5 {
			m.burstLasts, m.calmLasts = 20*time.Second, 30*time.Second
		}
		c.machines, names, byName[m.name] = append(c.machines, m), append(names, m.name), m
	}
	for _, seats := range seating.Founding(groupsEach*size, names) {
		c.seats = append(c.seats, []*tenant{byName[seats[0]], byName[seats[1]], byName[seats[2]]})
		c.leaders = append(c.leaders, byName[seats[0]])
	}
	return c
}

func (c *cloud) isFit(m *tenant, group int) bool {
	isTried := m.report.State == fitness.OnTrial && c.seats[group][0] == m && !slices.ContainsFunc(c.seats[group+1:], func(s []*tenant) bool { return s[0] == m })
	return isTried || m.report.State == healthy && !slices.Contains(m.report.Shed, group)
}

// moveLeaders follows the rules of package group.
func (c *cloud) moveLeaders() {
	for _, m := range c.machines {
		m.led, m.awaited = nil, nil
	}
	for group, seats := range c.seats {
		next := c.leaders[group]
		for place, m := range seats {
			isBetter := !c.isFit(next, group) || next != c.leaders[group] && next != seats[0] && next.report.HasLessRoomThan(m.report)
			if c.isFit(m, group) && (place == 0 || isBetter) {
				next = m
			}
		}
		if next != c.leaders[group] {
			c.leaders[group], c.handovers = next, c.handovers+1
		}
		if next.led = append(next.led, group); next != seats[0] {
			seats[0].awaited = append(seats[0].awaited, group)
		}
	}
}

func (c *cloud) run(span time.Duration) {
	for end := c.now + span; c.now < end; {
		c.now += cloudTick
		c.moveLeaders()
		var slowest time.Duration
		for _, m := range c.machines {
			wait := m.serve()
			if len(m.led) > 0 {
				slowest = max(slowest, wait)
			}
			c.examine(m, wait)
		}
		c.batches = append(c.batches, slowest)
	}
}

// serve returns how long a publish takes in this tick.
func (m *tenant) serve() time.Duration {
	chance, depth := m.bursts.Float64(), 0.3+0.3*m.bursts.Float64()
	switch {
	case m.stolen == 0 && chance < float64(cloudTick)/float64(m.calmLasts):
		m.stolen = depth
	case m.stolen > 0 && chance < float64(cloudTick)/float64(m.burstLasts):
		m.stolen = 0
	}
	m.stolenLately += (m.stolen - m.stolenLately) / 10
	load, speed := cloudLoad*effort(len(m.led)), 1-m.stolen
	m.backlog = max(m.backlog+(load-speed)*cloudTick.Seconds(), 0)
	wait := time.Duration((0.006/(1-min(load/speed, 0.85)) + m.backlog) / speed * 1e9)

	if len(m.led) == 0 {
		speed = 1 // what is left of its work fits in a time slice
	}
	bytes := usualLoad * cloudTick.Seconds()
	m.work.Followed += int64(bytes)
	m.work.Following += time.Duration(bytes / (speed * (0.8 + 0.4*m.noise.Float64()) * usualSpeed) * 1e9)
	m.work.Led += int64(bytes/2) * int64(len(m.led)) / groupsEach
	m.work.Published += int64(len(m.led))
	m.work.Publishing += time.Duration(len(m.led)) * wait
	return wait
}

func (c *cloud) examine(m *tenant, wait time.Duration) {
	others := func() map[string]*fitness.Report {
		reports := map[string]*fitness.Report{}
		for _, other := range c.machines {
			reports[other.name] = other.report
		}
		delete(reports, m.name)
		return reports
	}
	share := float64(len(m.led)) / float64(len(c.seats))
	sample := fitness.Sample{InTouch: true, Groups: m.led, Awaited: m.awaited, Share: share, LedShare: share, Work: m.work}
	for _, group := range m.led {
		sample.Commit = wait
		isSound := func(other *tenant) bool { return other != m && !other.report.IsSuspect() }
		if !slices.ContainsFunc(c.seats[group], isSound) {
			sample.Heirless = append(sample.Heirless, group)
		}
	}
	m.recorder.Add(c.now, sample)
	if report, _ := m.judge.Glance(c.now, sample, others); report != nil {
		m.report = report
	}
	if m.recorder.Due() {
		vitals := m.recorder.Take(nil, nil, 0)
		if !c.hidesTheft {
			vitals.Stolen = m.stolenLately
		}
		m.report = m.judge.Step(c.now, vitals, others())
	}
}

// measure runs for a while, and returns the 99th percentile of the batches' waits and the part that took over 250 ms.
func (c *cloud) measure(span time.Duration) (p99 time.Duration, late float64) {
	c.batches, c.handovers = nil, 0
	c.run(span)
	slices.Sort(c.batches)
	inTime, _ := slices.BinarySearch(c.batches, 250*time.Millisecond)
	return c.batches[len(c.batches)*99/100], 1 - float64(inTime)/float64(len(c.batches))
}

func TestMachinesThatAreRobbedAgainAndAgainDelayFewBatchesAndLeadOnceThatEnds(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		c := newCloud(24, 12*time.Second, 0)
		c.hidesTheft = hidden
		c.run(time.Minute)
		if p99, _ := c.measure(10 * time.Minute); p99 > 250*time.Millisecond {
			t.Errorf("the p99 is %v; the theft is hidden: %t", p99, hidden)
		}
		for _, m := range c.machines {
			m.stolen, m.calmLasts = 0, math.MaxInt64
		}
		c.run(16 * time.Minute)
		for _, m := range c.machines {
			if len(m.led) != groupsEach || m.report.State != healthy {
				t.Errorf("%s leads %v, and says %+v", m.name, m.led, m.report)
			}
		}
	}
}

// BenchmarkRobbedMachines reports the means of three clouds, over five minutes after the first.
func BenchmarkRobbedMachines(b *testing.B) {
	for _, size := range []int{24, 128} {
		for _, hidden := range []bool{false, true} {
			b.Run(fmt.Sprintf("nodes=%d/hidden=%t", size, hidden), func(b *testing.B) {
				const seeds = 3
				var p99s, lates, handovers float64
				for seed := range uint64(seeds) {
					c := newCloud(size, 12*time.Second, seed)
					c.hidesTheft = hidden
					c.run(time.Minute)
					p99, late := c.measure(5 * time.Minute)
					p99s, lates, handovers = p99s+float64(p99.Milliseconds()), lates+late, handovers+float64(c.handovers)
				}
				b.ReportMetric(p99s/seeds, "p99-ms")
				b.ReportMetric(100*lates/seeds, "%-late")
				b.ReportMetric(handovers/seeds, "handovers")
			})
		}
	}
}
