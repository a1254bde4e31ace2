package priority

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// trial feeds one partition through a real Queue, on a fake clock.
type trial struct {
	*population
	planner *Planner
	queue   Queue
	leader  Queue // sends in the queue's place until the takeover
	rows    []pendingRow
	second  int
	credit  float64
	cut     bool

	// Sums over the looks taken at the receiver, weighted by reads.
	reading, stale, distance float64
	byAge                    [4 * 3600]float64
	worst                    float64
}

// pendingRow is what the receiver lacks of a row. A row's ticket is its slot.
type pendingRow struct {
	waiting, missing bool
	born             time.Duration
	drift            float64
	sampling         Sampling
}

const (
	payload       = 0.945 // of the budget
	popsInSecond  = 5
	reportSeconds = 15
	proofLag      = 10 * time.Second // what marks and pings add to the age that a host can prove
)

func newTrial(w workload, policy Policy, rows int, seed uint64) *trial {
	t := &trial{population: newPopulation(w, rows, seed), planner: NewPlanner(target, bound), rows: make([]pendingRow, rows)}
	t.planner.SetCut(w.cut)
	t.queue = t.planner.NewQueue(policy)
	if w.takeoverAt > 0 {
		t.leader = t.planner.NewQueue(policy)
	}
	for slot := range t.rows {
		t.planner.Created(0, Ref{Slot: uint32(slot)})
	}
	return t
}

func (t *trial) now() time.Duration { return time.Duration(t.second) * time.Second }

func (t *trial) sender() Queue {
	if t.second < t.takeoverAt {
		return t.leader
	}
	return t.queue
}

func (t *trial) put(slot int) {
	row := &t.rows[slot]
	item := Item{
		Ref: Ref{Slot: uint32(slot)}, Born: row.born, Bytes: t.bytes(row.drift, !row.missing),
		Distance: float32(row.drift), HasBase: true, New: row.missing, Skipped: row.sampling.Skipped(),
	}
	t.queue.Put(t.now(), Ticket(slot), item)
	if t.second < t.takeoverAt {
		t.leader.Put(t.now(), Ticket(slot), item)
	}
}

func (t *trial) publish(slot, writes int) {
	row := &t.rows[slot]
	wasWaiting := row.waiting
	if !wasWaiting {
		*row = pendingRow{waiting: true, born: t.now()}
	}
	row.drift += float64(writes) * t.step[slot]
	t.planner.Written(t.now(), Ref{Slot: uint32(slot)})
	if !wasWaiting {
		t.put(slot)
	} else if row.sampling.Takes(uint64(t.now()) + uint64(slot)) {
		t.put(slot)
		row.sampling = row.sampling.Next()
	}
}

func (t *trial) report(slot, reads int) {
	ticket := NoTicket
	if t.rows[slot].waiting {
		ticket = Ticket(slot)
	}
	t.sender().Read(t.now(), Ref{Slot: uint32(slot)}, ticket, float32(reads))
}

func (t *trial) send(now time.Duration) {
	rate := float64(len(t.rows)) * 256 * 0.025 / 60 * payload * t.budget
	if t.unevenShare {
		rate *= 0.75 + 0.5*float64(t.second/200%2)
	}
	t.credit += rate / popsInSecond
	if t.credit < rate*t.frameSeconds {
		return
	}
	for t.credit > 0 {
		choice, found := t.sender().Pop(now, rate)
		ticket := choice.Ticket
		if !found {
			t.credit = 0
			return
		}
		t.queue.Remove(ticket)
		row := &t.rows[ticket]
		t.credit -= float64(t.bytes(row.drift, !row.missing))
		if t.reading > 0 {
			t.worst = max(t.worst, (now - row.born).Seconds())
		}
		*row = pendingRow{}
	}
}

// look samples what a reader would be served.
func (t *trial) look(now time.Duration) {
	t.reading += t.readSum[len(t.readSum)-1]
	for slot := range t.rows {
		if row := &t.rows[slot]; row.waiting {
			age := (now - row.born).Seconds()
			t.stale += t.read[slot] * age
			t.distance += t.read[slot] * row.drift
			t.byAge[min(int(age), len(t.byAge)-1)] += t.read[slot]
			t.worst = max(t.worst, age)
		}
	}
}

// advance runs one second.
func (t *trial) advance(read, measure bool) {
	t.second++
	if t.trendEvery > 0 && t.second%t.trendEvery == 0 {
		t.trend()
	}
	t.draw(t.writeSum, 1, t.publish)
	if t.second == 40*60 {
		for _, slot := range t.random.Perm(len(t.rows))[:int(t.burst*float64(len(t.rows)))] {
			t.publish(slot, 1)
		}
	}
	if t.cut {
		return
	}
	if read && t.second%reportSeconds == 0 {
		t.draw(t.readSum, reportSeconds, t.report)
	}
	for step := range popsInSecond {
		now := t.now() + time.Duration(step)*time.Second/popsInSecond
		if measure && t.random.IntN(2*popsInSecond) == 0 {
			t.look(now)
		}
		t.send(now + time.Second/popsInSecond/2)
	}
}

// figures are as the lab defines them, in seconds and parts in a million.
type figures struct{ mean, p99, worst, servedError float64 }

// steady measures minutes 30 to 60 after a loaded start.
func (t *trial) steady() figures {
	for t.second < 3600 {
		t.advance(true, t.second >= 1800)
	}
	p99 := len(t.byAge)
	for above := 0.0; above <= 0.01*t.reading && p99 > 0; above += t.byAge[p99] {
		p99--
	}
	return figures{t.stale / t.reading, float64(p99), t.worst, 1e6 * t.distance / t.reading}
}

// cutOff runs for half an hour, and then for as long again with the link down.
func (t *trial) cutOff() {
	for t.second < 3600 {
		t.cut = t.second >= 1800
		t.advance(true, false)
	}
	t.cut = false
}

// empty runs for half an hour, and then takes every row from the receiver.
func (t *trial) empty() {
	for t.second < 1800 {
		t.advance(true, false)
	}
	for _, slot := range t.random.Perm(len(t.rows)) {
		t.rows[slot] = pendingRow{waiting: true, missing: true, born: math.MinInt64 / 2}
		t.put(slot)
	}
}

// recover runs for so many minutes. It returns after how many of them the receiver
// was within the bound for good, and how often it fell out again before that.
func (t *trial) recover(minutes int) (readyAfter float64, flaps int) {
	gate, ready := frontier.Gate{}, false
	for start := t.second; t.second < start+60*minutes; {
		t.advance(ready, false)
		oldest := t.now()
		for slot := range t.rows {
			if t.rows[slot].waiting {
				oldest = min(oldest, t.rows[slot].born)
			}
		}
		age := t.now() - oldest + proofLag
		if !gate.Admits(age, bound) {
			readyAfter = float64(t.second-start) / 60
			if ready {
				flaps++
			}
		}
		gate.Observe(age, bound)
		ready = gate.Admits(age, bound)
	}
	return readyAfter, flaps
}
