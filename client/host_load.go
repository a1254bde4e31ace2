package client

import (
	"math"
	"sync"
	"time"
)

// A refusal costs a host nearly as much as a small answer, so only its callers can end an overload. Each Reader therefore
// keeps an account of each host. A call *fails by overload* if the host refuses it as overloaded, or if its lookup's time runs out.
//
//   - The limit bounds the calls in flight. There is none until a call fails by overload, which halves it. Answers and time raise it again.
//   - The debt is the budget for hedges, and for retries after an overload. Each failure adds one, and answers and time pay it off.
//
// Both are kept by host, so one that has stalled does not keep lookups from turning to the others. python/src/freshet/host_load.py is the same.
const (
	// Each answer raises the limit, and lowers the debt, by answerEarns. So both tighten once about a tenth of the calls fail.
	answerEarns = 0.1
	// In each recoveryStep without a failure the limit doubles, and the debt falls by one. After limitLasts there is no limit.
	recoveryStep = time.Second
	limitLasts   = 5 * recoveryStep
	// A host gets no extra calls while its debt is above allowedDebt.
	allowedDebt, mostDebt = 3, 5
	// fairWait is the least that a call must have been given, for its timeout to say something about the host.
	fairWait = 5 * time.Millisecond
)

// hostLoad is a Reader's account of one host. It is safe for concurrent use, and the zero value has no limit and no debt.
type hostLoad struct {
	mu       sync.Mutex
	inFlight int
	// limit is as of cutAt, and debt as of failedAt, but for the answers since.
	limit, debt     float64
	cutAt, failedAt time.Time
}

// spareness says what a host can take, from least to most.
type spareness int

const (
	full      spareness = iota // no call
	roomOnly                   // a call that a lookup cannot do without
	roomSpare                  // also a hedge or a retry
)

func steps(since, now time.Time) float64 {
	return max(float64(now.Sub(since))/float64(recoveryStep), 0)
}

func (h *hostLoad) limitAt(now time.Time) float64 {
	if h.cutAt.IsZero() || now.Sub(h.cutAt) > limitLasts {
		return math.Inf(1)
	}
	return h.limit * math.Exp2(steps(h.cutAt, now))
}

func (h *hostLoad) isFull(now time.Time) bool { return float64(h.inFlight+1) > h.limitAt(now) }

func (h *hostLoad) spareness(now time.Time) spareness {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.isFull(now):
		return full
	case h.debt > allowedDebt && h.debt-steps(h.failedAt, now) > allowedDebt:
		return roomOnly
	}
	return roomSpare
}

// begin counts a call as in flight until end, unless the host is full.
func (h *hostLoad) begin(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isFull(now) {
		return false
	}
	h.inFlight++
	return true
}

func (h *hostLoad) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.inFlight--
}

// noteAnswer raises the limit only for an answer that left half of its lookup's time, so that the host's queue stays shorter than a timeout.
func (h *hostLoad) noteAnswer(inGoodTime bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.debt = max(h.debt-answerEarns, 0)
	if inGoodTime {
		h.limit += answerEarns
	}
}

// noteOverload comes before the call's end. Calls that were in flight together cut the limit only once.
func (h *hostLoad) noteOverload(sent, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.debt, h.failedAt = min(max(h.debt-steps(h.failedAt, now), 0)+1, mostDebt), now
	if sent.After(h.cutAt) {
		h.limit, h.cutAt = max(min(h.limitAt(now), float64(h.inFlight))/2, 1), now
	}
}
