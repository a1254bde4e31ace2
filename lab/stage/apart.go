package stage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/window"
)

// faultTolerance is by how much real time an operator may miss a fault's moment.
const faultTolerance = time.Minute

const usualMTU = 1500

// Records are what a run on separate machines left behind.
type Records struct {
	Start  time.Time
	Result *tally.Result
	Calls  []Call
	Lives  []*machine.Life
	// Slices has the readings of each slice.
	Slices [][]machine.Usage
	// ClockError is the most that any machine's clock was off.
	ClockError time.Duration
}

// Review judges a run on separate machines as [Run] judges its own. The faults were
// made by hand, and are taken to have happened when the scenario says.
func Review(s *scenario.Scenario, records Records, options Options) (*report.Report, error) {
	st := &stage{Scenario: s, options: options, shaped: true, start: records.Start, meter: newMeter(s.Setting, records.Start)}
	if err := st.loadWorkload(); err != nil {
		return nil, err
	}
	st.calls.calls = records.Calls
	for _, fault := range s.Faults {
		began := s.WarmUp.Model(s.Setting) + fault.At.Model(s.Setting)
		st.events = append(st.events, &event{fault: fault, what: fault.String(), began: began, ended: began + fault.For.Model(s.Setting)})
	}
	st.note("faults, delay and loss were the operator's to make, and clocks were taken to be off by at most %v", records.ClockError)
	lives := map[string][]*machine.Life{}
	mtu := 0
	for _, life := range records.Lives {
		mtu = max(mtu, life.MTU)
		if len(life.Usage) > 0 {
			lives[life.Node] = append(lives[life.Node], life)
		}
	}
	if mtu > usualMTU {
		st.note("packets between sites had up to %d bytes, so headers took less of the budget than with %d", mtu, usualMTU)
	}
	for _, own := range lives {
		slices.SortFunc(own, func(a, b *machine.Life) int { return cmp.Compare(a.Usage[0].At, b.Usage[0].At) })
	}
	st.checkLives(lives)
	st.sumLinks(lives, records.ClockError)
	st.sumUsage(lives, records.Slices)
	st.keepReadings(lives, records.Slices)
	if slices.ContainsFunc(st.meter.links(), func(link network.Link) bool { return len(st.meter.samples[link]) == 0 }) {
		return nil, errors.New("a link has no readings from within the run: give the records of all nodes")
	}
	outcome := st.report(records.Result)
	return outcome, save(outcome, options.Out)
}

// checkLives requires every node to have been watched throughout, but for the kills
// that the scenario has, and each of those to have happened.
func (s *stage) checkLives(lives map[string][]*machine.Life) {
	violate := func(promise tally.Promise, at time.Duration, format string, arguments ...any) {
		s.violations = append(s.violations, tally.Violation{Promise: promise, At: at, Text: fmt.Sprintf(format, arguments...)})
	}
	made := map[int]bool{}
	for _, node := range s.Nodes() {
		own := lives[node.Name]
		if len(own) == 0 || own[0].Usage[0].At > 0 || end(own[len(own)-1]) < s.Real(s.Length()) {
			violate(tally.Budget, 0, "the budget was not checked: the records of %s do not reach from the start to the end", node.Name)
		}
		for i, life := range own {
			if life.Deaths > 0 {
				violate(crashed, s.Model(end(life)), "%s had ended by itself %d times", node.Name, life.Deaths)
			}
			if i == 0 {
				continue
			}
			down := s.Model(end(own[i-1]))
			if len(life.Sent) > 0 {
				s.note("%s was down from %v to %v; what it sent in its last real second was not counted", node.Name, down.Round(time.Second), s.Model(life.Usage[0].At).Round(time.Second))
			}
			if fault, planned := s.killOf(node, down); planned {
				made[fault] = true
			} else {
				violate(crashed, down, "%s went down, and the scenario has no such fault", node.Name)
			}
		}
	}
	for i, e := range s.events {
		if e.fault.Do.Kills() && !made[i] {
			violate(tally.Traffic, e.began, "no record shows the fault %s", e.what)
		}
	}
}

func end(life *machine.Life) time.Duration { return life.Usage[len(life.Usage)-1].At }

// killOf finds the fault that explains a node's going down.
func (s *stage) killOf(node scenario.Node, at time.Duration) (int, bool) {
	for i, fault := range s.Faults {
		if fault.Do.Kills() && fault.MayStrike(node) && s.Real(at-s.events[i].began).Abs() <= faultTolerance {
			return i, true
		}
	}
	return 0, false
}

// sumLinks adds up each link's senders, from the start on.
func (s *stage) sumLinks(lives map[string][]*machine.Life, clockError time.Duration) {
	counters := map[network.Link][][]window.Sample{}
	for _, node := range s.Nodes() {
		for _, life := range lives[node.Name] {
			s.meter.dropped += life.Dropped
			for site, samples := range life.Sent {
				link := network.Link{From: node.Site, To: site}
				counters[link] = append(counters[link], samples)
				if node.Site == scenario.TrainingSite {
					counters[egress] = append(counters[egress], samples)
				}
			}
		}
	}
	for _, link := range s.meter.links() {
		s.meter.samples[link] = slices.DeleteFunc(window.Sum(counters[link], clockError), func(sample window.Sample) bool { return sample.Before < 0 })
	}
}

// sumUsage makes a snapshot for each real second. A server's CPU time and writes carry over its lives.
func (s *stage) sumUsage(lives map[string][]*machine.Life, ofSlices [][]machine.Usage) {
	nodes := s.Nodes()
	for at := time.Duration(0); at <= s.Real(s.Length()); at += time.Second {
		latest := snapshot{at: s.Model(at), usage: map[scenario.Role][]process.Usage{}}
		for _, node := range nodes {
			var usage process.Usage
			for _, life := range lives[node.Name] {
				if last, began := usageAt(life.Usage, at); began {
					usage = process.Usage{CPU: usage.CPU + last.CPU, Resident: last.Resident, Written: usage.Written + last.Written}
				}
			}
			latest.usage[node.Role] = append(latest.usage[node.Role], usage)
		}
		for _, readings := range ofSlices {
			last, _ := usageAt(readings, at)
			latest.labCPU += last.CPU
		}
		s.snapshots = append(s.snapshots, latest)
	}
}

// keepReadings sorts the readings by role, and notes how the origin sent its rows.
func (s *stage) keepReadings(lives map[string][]*machine.Life, ofSlices [][]machine.Usage) {
	s.readings = map[string][][]machine.Usage{labRole: ofSlices}
	for _, node := range s.Nodes() {
		role := string(node.Role)
		for _, life := range lives[node.Name] {
			s.readings[role] = append(s.readings[role], life.Usage)
			for _, usage := range life.Usage {
				s.sends.add(s.Model(usage.At), node.Name, usage.SentRows)
			}
		}
	}
}
