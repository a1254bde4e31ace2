package replica

import (
	"slices"
	"sort"
	"time"
)

// Turns go in order of round, which is a count and not a time. A session that joins a queue
// gets its turn evenWait rounds later. Once its rows are past the target, that wait halves
// each time they fall a further step behind. So a partition that has changed its sender, and whose whole
// backlog is due at once, borrows the others' time. The steps end half way to the bound, so that
// partitions that are past it cannot push the others there.
const (
	lateSteps = 6
	evenWait  = 1 << lateSteps
)

// noteLateness works out how many steps a session across sites is behind. Unlike
// promisedAge it needs no Progress and no proof: a guessed age counts. The copy's lock is held.
func (out *outbound) noteLateness(now time.Duration) {
	c := out.copy
	if out.region == nil {
		return
	}
	step := max(1, (c.bound()-c.options.Target)/(2*lateSteps))
	late := now - c.options.Target - out.feed.LackedSince()
	out.peer.mu.Lock()
	defer out.peer.mu.Unlock()
	out.late, out.sole = int(min(max(late/step, 0), lateSteps)), len(c.regions) == 1
}

// waiting returns how many partitions are waiting to send.
func (p *Peer) waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(len(p.queues[rowLane]), len(p.queues[layerLane]))
}

// Weight returns the connection's claim on budgets that it shares: one for each partition that is waiting
// to send. A late one counts for more if this is its only way out, since its backlog is then every region's.
func (p *Peer) Weight() (weight int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, out := range p.queues[rowLane] {
		if weight++; out.sole {
			weight += 1<<(out.late/2) - 1 // gently, or the pings of other connections would wait too long
		}
	}
	return max(weight, len(p.queues[layerLane]))
}

// dequeue returns the session whose turn it is, or nil, and fills in that turn.
func (p *Peer) dequeue(t *turn, bytesPerSecond float64) *outbound {
	p.mu.Lock()
	defer p.mu.Unlock()
	rows, layers := len(p.queues[rowLane]), len(p.queues[layerLane])
	switch {
	case layers > 0 && (rows == 0 || p.credit.bytes > 0):
		t.lane = layerLane
	case rows > 0:
		t.lane = rowLane
	default:
		return nil
	}
	t.pace.BytesPerSecond = bytesPerSecond / float64(max(1, rows))
	queue := p.queues[t.lane]
	out := queue[0]
	queue[0], p.queues[t.lane], out.waiting[t.lane] = nil, queue[1:], false
	p.round[t.lane] = out.round[t.lane]
	return out
}

func (p *Peer) enqueue(out *outbound, rows, layers bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if rows {
		p.enqueueLocked(out, rowLane)
	}
	if layers {
		p.enqueueLocked(out, layerLane)
	}
}

func (p *Peer) enqueueLocked(out *outbound, in lane) {
	if !out.waiting[in] {
		out.waiting[in], out.round[in] = true, p.round[in]+evenWait>>out.late
		place := sort.Search(len(p.queues[in]), func(i int) bool { return p.queues[in][i].round[in] > out.round[in] })
		p.queues[in] = slices.Insert(p.queues[in], place, out)
		p.wake()
	}
}

func (p *Peer) attach(out *outbound) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sessions = append(p.sessions, out)
}

func (p *Peer) detach(out *outbound) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sessions = without(p.sessions, out)
	for in := range lanes {
		p.queues[in] = without(p.queues[in], out)
	}
}
