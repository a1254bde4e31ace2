package group_test

import (
	"bytes"
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// world is a whole origin on a fake clock, network and disks, in one goroutine.
// It runs the real group, wal, checkpoint, ledger and replica code.
type world struct {
	random *rand.Rand
	now    time.Duration
	events events
	serial uint64
	trace  io.Writer // nil for none

	shape    partition.Shape
	machines []*machine
	names    []string
	// cut counts the faults that block messages from one machine to another.
	cut map[[2]*machine]int
	// busyUntil is when a connection of limited rate will have carried all that waits for it.
	busyUntil map[[2]*machine]time.Duration
	// flips is the chance that a bit flips in a message's entry.
	flips float64
	// rough is the chance that a message is lost, and also that it is repeated, or very late.
	rough           float64
	checkpointBytes int64
	// imagePadding makes each checkpoint and snapshot so many bytes larger.
	imagePadding int
	// isOrdered keeps the messages with entries from overtaking each other, as TCP does.
	isOrdered bool
	// working counts the lanes' jobs that are running.
	working int

	histories []*history
	trainers  []*trainer
	// rescues, unless nil, does the checking in place of histories.
	rescues *rescues
	// keepsHistory gives each process undo logs; see rollback_test.go.
	keepsHistory bool
	// wounded is the one machine whose disk has failed it, until its groups are whole again.
	wounded *machine
	calm    bool // no more faults
	forged  bool // some member has loaded wrong rows
	bug     bug
	counts  map[string]int
}

// bug is planted in every process.
type bug struct {
	afterEvent func(*group.Node)
	wrapDisk   func(disk.FS) disk.FS
}

// violation is a broken promise. It ends the run as a panic.
type violation string

func (w *world) violate(format string, arguments ...any) {
	panic(violation(fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)))
}

func newWorld(seed uint64, nodes, groups int) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), shape: partition.Shape{Partitions: 2 * groups, Groups: groups},
		cut: map[[2]*machine]int{}, busyUntil: map[[2]*machine]time.Duration{}, counts: map[string]int{},
	}
	w.checkpointBytes = 2 << (10 + w.random.IntN(7))
	for i := range nodes {
		m := &machine{world: w, name: fmt.Sprint("o", i), folder: disk.NewMemory(), diskTime: 2 * time.Millisecond}
		m.backups = []*disk.Memory{disk.NewMemory()}
		w.machines, w.names = append(w.machines, m), append(w.names, m.name)
	}
	for number := range groups {
		w.histories = append(w.histories, newHistory(w, number))
	}
	return w
}

// play runs a scenario and returns the violation that ended it, if one did.
func (w *world) play(scenario func()) (err error) {
	defer func() {
		for _, m := range w.machines {
			m.close()
		}
		switch p := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s", p)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	scenario()
	return nil
}

func (w *world) note(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) after(delay time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + delay, w.serial, do})
}

// run may be called from inside an event, which then takes that long.
func (w *world) run(span time.Duration) {
	end := w.now + span
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = max(w.now, end)
}

// await runs until there is nothing that lacking names.
func (w *world) await(limit time.Duration, lacking func() string) {
	for end := w.now + limit; lacking() != ""; w.run(20 * time.Millisecond) {
		if w.now > end {
			w.violate("after %v: %s", limit, lacking())
		}
	}
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit))) + 1
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) machine(name string) *machine { return w.machines[slices.Index(w.names, name)] }

// maxDelay is the longest that a message can be on its way.
const maxDelay = 3 * time.Second

// carry calls arrive once, never or twice.
func (w *world) carry(arrive func()) {
	if w.chance(w.rough) {
		return
	}
	w.after(w.upTo(time.Millisecond), arrive)
	if w.chance(w.rough) {
		w.after(w.upTo(maxDelay), arrive)
	}
}

func (w *world) send(from *machine, node string, message group.Message) {
	to := w.machine(node)
	if message.IsQuestion() {
		w.counts["questions"]++
	}
	w.counts[message.Kind()]++
	if w.cut[[2]*machine{from, to}] > 0 || from.losesEntries && message.Bulky() {
		return
	}
	if message.Bulky() && to.entryRate > 0 {
		w.sendInTurn(from, to, message)
		return
	}
	if message.Bulky() && w.isOrdered {
		if p := to.process; p != nil {
			p.after(time.Millisecond+from.sendDelay, func() { p.node.Receive(p.clock(), from.name, message) })
		}
		return
	}
	if w.chance(0.05) {
		var err error
		if message, err = group.Decode(bytes.Join(message.Encode(), nil)); err != nil {
			w.violate("a message does not decode: %v", err)
		}
	}
	if w.flips > 0 && w.chance(w.flips) {
		// Its checksum must survive the wire.
		message, _ = group.Decode(bytes.Join(message.WithFlippedEntry(w.random).Encode(), nil))
	}
	delay := time.Duration(0)
	if w.chance(w.rough) {
		delay = w.upTo(maxDelay / 10)
	}
	if message.Bulky() {
		delay += to.entryDelay
	}
	w.carry(func() {
		// It goes to whichever process then runs there.
		if p := to.process; p != nil {
			p.after(delay, func() { p.node.Receive(p.clock(), from.name, message) })
		}
	})
}

// sendInTurn is like package transport: messages keep their order, and are dropped while 128 MB wait.
func (w *world) sendInTurn(from, to *machine, message group.Message) {
	timeFor := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(to.entryRate) }
	pair := [2]*machine{from, to}
	wait := max(w.busyUntil[pair]-w.now, 0)
	if wait >= timeFor(128<<20) {
		return
	}
	wait += timeFor(message.Size())
	w.busyUntil[pair] = w.now + wait
	if p := to.process; p != nil {
		p.after(wait, func() { p.node.Receive(p.clock(), from.name, message) })
	}
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
