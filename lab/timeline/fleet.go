package timeline

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Trainer is the role of a slice. A node has the one that its scenario gives it.
const Trainer = "trainer"

// machine is a node with all its starts, or the slices that share a machine.
type machine struct {
	name, role string
	parts      lives
	// whole are the parts that count the machine itself, each for another time.
	whole lives
}

// fleet is some machines, mostly those of one role.
type fleet []*machine

func newFleet(all lives) (f fleet) {
	byKey := map[string]*machine{}
	for _, l := range all {
		key, isSlice := l.facts["name"], l.facts["role"] == Trainer
		if isSlice {
			key = l.facts["machine"]
		}
		m := byKey[key]
		switch {
		case m == nil:
			m = &machine{name: l.facts["name"], role: l.facts["role"], whole: lives{l}}
			byKey[key], f = m, append(f, m)
		case !isSlice:
			m.whole = append(m.whole, l)
		case l.end().After(m.whole[0].end()):
			m.whole = lives{l}
		}
		m.parts = append(m.parts, l)
	}
	slices.SortFunc(f, func(a, b *machine) int { return strings.Compare(a.name, b.name) })
	return f
}

func (f fleet) of(role string) fleet {
	return slices.DeleteFunc(slices.Clone(f), func(m *machine) bool { return m.role != role })
}

func (f fleet) parts() (all lives) {
	for _, m := range f {
		all = append(all, m.parts...)
	}
	return all
}

// median leaves out the machines that have no figure.
func (f fleet) median(figure func(*machine) float64) float64 {
	var values []float64
	for _, m := range f {
		values = append(values, figure(m))
	}
	return rank(slices.DeleteFunc(values, math.IsNaN), 0.5)
}

// use is what cores did, in milliseconds. The parts add up to all.
type use struct {
	// computing is the user time of Freshet, or of the slices. sending is the kernel's time, and that of all other
	// processes, such as a tunnel. recording is the lab's own time beside a node.
	computing, sending, recording, disk, stolen, idle, all float64
	// queued is for how long their threads waited for a core.
	queued float64
}

func (f fleet) use(s span) (u use) {
	for _, m := range f {
		cpu := func(kind string) float64 { return m.whole.growth("cpu."+kind, s) }
		own, recording := "lab", 0.0
		if m.role != Trainer {
			own, recording = "node", m.parts.growth("lab.user", s)+m.parts.growth("lab.system", s)
		}
		computing, ran := m.parts.growth(own+".user", s), cpu("user")+cpu("system")+cpu("interrupts")
		// A kernel that samples its cores may give a process more time than the machine, which it then seems to have idled.
		idle := max(cpu("idle")-max(computing+recording-ran, 0), 0)
		u.computing, u.recording, u.sending = u.computing+computing, u.recording+recording, u.sending+max(ran-computing-recording, 0)
		u.disk, u.stolen, u.idle = u.disk+cpu("iowait"), u.stolen+cpu("stolen"), u.idle+idle
		u.queued += m.parts.growth(own+".queued", s)
	}
	u.all = u.computing + u.sending + u.recording + u.disk + u.stolen + u.idle
	return u
}

func (u use) busy() float64 { return 1 - (u.idle+u.disk)/u.all }

// absence returns when a node's readings first broke off after a time, and when it was started again.
func (m *machine) absence(after time.Time) (span, bool) {
	for i := 1; i < len(m.whole); i++ {
		if end := m.whole[i-1].end(); end.After(after) {
			return span{end, m.whole[i].at[0]}, true
		}
	}
	return span{}, false
}

// work is in a unit that compares the machines of one role: rows acknowledged for a trainer, and bytes moved for a node.
func (m *machine) work(s span) float64 {
	if m.role == Trainer {
		return m.parts.growth("acknowledged_rows", s)
	}
	return m.whole.growth("net.in", s) + m.whole.growth("net.out", s)
}

const (
	// A machine stands out if a figure is this many times its role's median, or if this much more of its time is stolen.
	outstanding, outstandingTheft = 1.25, 0.05
	// A machine that is this busy has no cores to spare.
	full = 0.85
)

// cause says why a machine was slower than its peers in a span. One that had cores to spare, and differed in nothing, waited for others.
func (f fleet) cause(m *machine, s span) string {
	if gap, found := m.absence(time.Time{}); found && gap.from.Before(s.to) && !gap.to.Before(s.from) {
		return "a fault: it was started again"
	}
	if end := m.whole[len(m.whole)-1].end(); end.Before(s.to.Add(-detailEvery * sampleEvery)) {
		return "a fault: its record ends early"
	}
	use := fleet{m}.use(s)
	if use.all == 0 {
		return "no reading"
	}
	probe := func(m *machine) float64 { return rank(valuesOf(m.whole.readings("probe_us", s)), 0.5) }
	stolen := func(m *machine) float64 { u := fleet{m}.use(s); return u.stolen / u.all }
	work := func(m *machine) float64 { return m.work(s) }
	var causes []string
	if ratio := probe(m) / f.median(probe); ratio >= outstanding {
		causes = append(causes, fmt.Sprintf("a slower machine: its probe takes %.1f times as long", ratio))
	}
	if stolen(m) >= f.median(stolen)+outstandingTheft {
		causes = append(causes, fmt.Sprintf("a slower machine: %.0f%% stolen", 100*stolen(m)))
	}
	if ratio := work(m) / f.median(work); ratio >= outstanding && !math.IsInf(ratio, 0) {
		causes = append(causes, fmt.Sprintf("more work: %.1f times as much", ratio))
	}
	if causes == nil && use.busy() < full {
		causes = []string{"waiting for others"}
	}
	return strings.Join(append(causes, fmt.Sprintf("%.0f%% busy", 100*use.busy())), ", ")
}
