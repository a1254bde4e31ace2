package group_test

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

var errInjected = errors.New("injected fault")

// faults may overlap freely, except that only one disk at a time loses what it had synced.
var faults = []struct {
	name   string
	wounds bool
	inject func(w *world, m *machine)
}{
	{"kill", false, func(w *world, m *machine) { m.interrupt(false) }},
	{"power loss", false, func(w *world, m *machine) { m.interrupt(true) }},
	{"power loss on all", false, (*world).blackOut},
	{"clean stop", false, (*world).stopCleanly},
	{"pause", false, func(w *world, m *machine) { m.pause(w.upTo(4 * time.Second)) }},
	{"isolation", false, func(w *world, m *machine) { w.isolate(m, w.upTo(4*time.Second)) }},
	{"one-way cut", false, func(w *world, m *machine) { w.sever(m, w.anyMachine(), w.upTo(6*time.Second)) }},
	{"rough network", false, func(w *world, _ *machine) { w.rough = []float64{0, 0.01, 0.05, 0.2}[w.random.IntN(4)] }},
	{"slow disk", false, func(w *world, m *machine) { m.diskTime = time.Millisecond << w.random.IntN(10) }},
	{"full disk", false, (*world).fillDisk},
	{"failed fsync", false, (*world).failSync},
	{"clock jump", false, func(w *world, m *machine) { m.wallSkew = w.upTo(20*time.Hour) - 10*time.Hour }},
	{"new trainer", false, func(w *world, _ *machine) { w.histories[w.random.IntN(w.shape.Groups)].hire("trainer") }},
	{"wipe", true, func(w *world, m *machine) { m.swapDisk(disk.NewMemory()) }},
	{"rollback", true, func(w *world, m *machine) { m.swapDisk(m.backups[w.random.IntN(len(m.backups))].Clone()) }},
	{"bit flip", true, (*world).flipBit},
	{"lost file", true, (*world).loseFile},
	{"rollback while another lags", true, (*world).rollBackBesideLaggard},
	{"rollback while a deposed leader is up", true, (*world).rollBackBesideDeposed},
	{"replacement", true, (*world).replace},
}

func (w *world) anyMachine() *machine { return w.machines[w.random.IntN(len(w.machines))] }

// leader returns the machine that leads a group in the highest term, or nil.
func (w *world) leader(number int) (leader *machine) {
	var highest uint64
	for _, m := range w.machines {
		if m.process != nil && m.process.node.Terms()[uint32(number)] > highest {
			leader, highest = m, m.process.node.Terms()[uint32(number)]
		}
	}
	return leader
}

// injectFault injects one of the listed faults.
func (w *world) injectFault(listed []int) {
	if w.wounded != nil && w.unwhole(w.wounded.woundedAt+maxDelay) == "" {
		w.wounded = nil
	}
	m := w.anyMachine()
	if leader := w.leader(0); leader != nil && w.chance(0.3) {
		m = leader
	}
	if w.chance(0.3) {
		m.backups = append(m.backups, m.folder.Clone())
	}
	fault := faults[listed[w.random.IntN(len(listed))]]
	if fault.wounds && w.wounded != nil {
		return
	}
	w.note("FAULT %s (%s)", fault.name, m.name)
	w.counts["fault: "+fault.name]++
	fault.inject(w, m)
}

// interrupt stops the process in the middle of one of its next changes to the disk, or else soon.
func (m *machine) interrupt(powerLoss bool) {
	folder, countdown, struck := m.folder, m.random.IntN(8), false
	strike := func() {
		if struck || m.folder != folder || m.calm {
			return
		}
		if struck = true; powerLoss {
			m.folder = folder.Crash(m.random)
		}
		m.note("%s is struck", m.name)
		m.stop(m.upTo(2 * time.Second))
		m.after(0, func() { folder.Inject(nil) })
	}
	m.after(m.upTo(time.Second), strike)
	folder.Inject(func(disk.Operation, string) error {
		if countdown--; countdown < 0 {
			strike()
		}
		if struck {
			return errInjected
		}
		return nil
	})
}

func (w *world) blackOut(*machine) {
	for _, m := range w.machines {
		m.folder = m.folder.Crash(w.random)
		m.stop(w.upTo(2 * time.Second))
	}
}

func (w *world) stopCleanly(m *machine) {
	if p := m.process; p != nil {
		p.after(0, func() { p.node.Resign(p.clock()) })
		p.after(w.upTo(time.Second), func() {
			m.stop(w.upTo(2 * time.Second))
			_ = p.node.Close() // its disk may be failing too
		})
	}
}

func (m *machine) pause(span time.Duration) {
	if m.process != nil {
		m.process.pausedUntil = m.now + span
	}
}

func (w *world) sever(from, to *machine, span time.Duration) {
	w.cut[[2]*machine{from, to}]++
	w.after(span, func() { w.cut[[2]*machine{from, to}]-- })
}

func (w *world) isolate(m *machine, span time.Duration) {
	for _, other := range w.machines {
		w.sever(m, other, span)
		w.sever(other, m, span)
	}
}

func (w *world) fillDisk(m *machine) {
	m.folder.SetCapacity(w.random.Int64N(4 * w.checkpointBytes))
	w.after(w.upTo(3*time.Second), func() { m.folder.SetCapacity(math.MaxInt64) })
}

func (w *world) failSync(m *machine) {
	countdown := w.random.IntN(4)
	m.folder.Inject(func(operation disk.Operation, _ string) error {
		if operation == disk.Sync || operation == disk.SyncFolder {
			if countdown--; countdown == -1 {
				return errInjected
			}
		}
		return nil
	})
}

func (m *machine) wound() { m.world.wounded, m.woundedAt = m, m.now }

func (m *machine) swapDisk(folder *disk.Memory) {
	m.wound()
	folder.SetCapacity(math.MaxInt64)
	m.folder = folder
	m.stop(m.upTo(500 * time.Millisecond))
}

func (w *world) anyFile(m *machine) string {
	names, _ := m.folder.List()
	return append(names, "")[w.random.IntN(max(len(names), 1))]
}

// flipBit damages a disk under a running process, which may find out by itself before its next start.
func (w *world) flipBit(m *machine) {
	m.folder.FlipBit(w.anyFile(m), w.random.Uint64())
	delay := w.upTo(3 * time.Second)
	m.wound()
	m.woundedAt += delay
	w.after(delay, func() { m.stop(w.upTo(time.Second)) })
}

func (w *world) loseFile(m *machine) {
	folder := m.folder.Clone()
	_ = folder.Remove(w.anyFile(m)) // there may be none
	m.swapDisk(folder.Clone())
}

// cast returns group 0's leader and followers, if it has them.
func (w *world) cast() (leader, one, other *machine) {
	if leader = w.leader(0); leader == nil {
		return nil, nil, nil
	}
	followers := slices.DeleteFunc(leader.process.status(0).Members, func(name string) bool { return name == leader.name })
	first := w.random.IntN(2)
	return leader, w.machine(followers[first]), w.machine(followers[1-first])
}

func (w *world) oldOrEmpty(m *machine) *disk.Memory {
	if w.chance(0.25) {
		return disk.NewMemory()
	}
	return m.folder.Clone()
}

// rollBackBesideLaggard leaves the only copy of some writes on a leader, and then cuts it off.
func (w *world) rollBackBesideLaggard(*machine) {
	if leader, laggard, victim := w.cast(); leader != nil {
		lag, old := w.upTo(2*time.Second), w.oldOrEmpty(victim)
		w.isolate(laggard, lag)
		w.run(lag)
		victim.swapDisk(old)
		if w.chance(0.5) {
			// The leader is heard just long enough to answer.
			w.sever(leader, laggard, 4*time.Second)
			leader.stop(0)
			w.run(w.upTo(time.Second))
		}
		w.isolate(leader, w.upTo(5*time.Second))
	}
}

// rollBackBesideDeposed has a follower forget the election that deposed a paused leader, which then wakes.
func (w *world) rollBackBesideDeposed(*machine) {
	if leader, successor, victim := w.cast(); leader != nil {
		away, old := 1500*time.Millisecond+w.upTo(time.Second), w.oldOrEmpty(victim)
		leader.pause(away + 500*time.Millisecond)
		w.isolate(leader, away)
		w.run(away)
		victim.swapDisk(old)
		if span := w.upTo(5 * time.Second); w.chance(0.5) {
			w.isolate(successor, span)
		} else {
			// The successor answers questions, but no Raft message tells anyone of its term.
			successor.stop(0)
			w.sever(successor, leader, span)
			w.sever(leader, successor, span)
		}
	}
}

// replace has a machine die, moves its seats, and may bring it back with its old disk.
func (w *world) replace(dead *machine) {
	if len(w.machines) == 3 {
		dead.swapDisk(disk.NewMemory())
		return
	}
	dead.wound()
	dead.process, dead.retired = nil, true
	dead.held++
	w.after(w.upTo(12*time.Second), func() { dead.held--; dead.start() })
	left := slices.Clone(w.histories)
	var insist func()
	insist = func() {
		left = slices.DeleteFunc(left, func(h *history) bool {
			m := w.leader(h.group)
			return m != nil && w.now >= m.process.pausedUntil && m.process.node.Replace(m.process.clock(), h.group, dead.name, "") == nil
		})
		if len(left) > 0 && dead.held > 0 {
			w.after(200*time.Millisecond, insist)
		} else {
			dead.retired, dead.woundedAt = false, w.now
		}
	}
	insist()
}

// heal ends all faults that do not end by themselves.
func (w *world) heal() {
	w.note("HEAL")
	w.rough = 0
	for _, m := range w.machines {
		m.diskTime = 2 * time.Millisecond
	}
}
