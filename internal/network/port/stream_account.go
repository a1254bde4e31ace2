package port

import (
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// statusCost is the memory of a stream that waits for its status to be written, beside the text of that.
	statusCost = 4 << 10
	// worstRefusal is that of a call which gRPC refuses by itself. It quotes a header, at up to nine bytes for one.
	worstRefusal = 10 * headerBytes
	// runningCost is that of a handler's goroutine and context, beside the request.
	runningCost = 16 << 10
)

// streamAccount is what one HTTP/2 stream holds, from its HEADERS frame until gRPC has let go of it.
// Its fields and its methods need the lock of its connection.
type streamAccount struct {
	of *metered
	id uint32
	// call is nil unless the call was let in, and gRPC still has it. It must be let go with
	// that: its context holds a lookup's buffer, which may come back only as garbage.
	call *call
	// resetBefore, unless zero, says that the client has reset the stream, before it opened any from this id on.
	resetBefore uint32
	cancelled   bool
	gone        bool

	request, running, answer, status holding

	requests, answers messageScanner
	// arriving is the cost of the request that is not complete. arrived and unsent have
	// the costs of those that wait for the handler, and of the answers that wait for the client.
	arriving        int64
	arrived, unsent []int64
}

type holding struct {
	use   use
	bytes int64
}

// open expects the worst of a stream, until its call has entered.
func (m *metered) open(id uint32) *streamAccount {
	a := &streamAccount{of: m, id: id}
	a.request.use, a.running.use, a.answer.use, a.status.use = m.answers(), runningCalls, m.answers(), m.answers()
	m.streams[id] = a
	a.set(&a.status, worstRefusal)
	return a
}

func (a *streamAccount) set(h *holding, bytes int64) {
	if !a.gone {
		a.of.charge(h.use, bytes-h.bytes)
		h.bytes = bytes
	}
}

func (a *streamAccount) close() {
	for _, h := range []*holding{&a.request, &a.running, &a.answer, &a.status} {
		a.set(h, 0)
	}
	a.gone, a.call = true, nil
	delete(a.of.streams, a.id)
}

// holds returns what cancelling the call would free of a use.
func (a *streamAccount) holds(u use) int64 {
	switch u {
	case a.request.use:
		return a.request.bytes
	case a.running.use:
		return a.running.bytes
	}
	return 0
}

// cancel ends the call. gRPC keeps what it has buffered until it has written the call's status, so that now counts as unread.
func (a *streamAccount) cancel(excess admission.Excess) {
	a.cancelled = true
	if a.call != nil {
		a.call.evict(excess)
	}
	buffered := a.request.bytes
	a.set(&a.request, 0)
	a.set(&a.running, 0)
	if a.request.use == unfinishedPublishes {
		a.request.use = unreadRows
	} else if a.request.use == unfinishedRequests {
		a.request.use = unreadAnswers
	}
	a.set(&a.request, buffered)
}

// receive counts a piece of the stream's requests.
func (a *streamAccount) receive(piece []byte) {
	if a.call == nil {
		return // gRPC discards it
	}
	for len(piece) > 0 {
		taken, ended := a.requests.next(piece)
		piece = piece[taken:]
		cost := int64(taken) + pieceCost
		a.arriving += cost
		a.set(&a.request, a.request.bytes+cost)
		if ended {
			a.arrived, a.arriving = append(a.arrived, a.arriving), 0
		}
		if a.requests.length > a.call.maxRequest && !a.cancelled {
			a.cancel(admission.LargeRequests)
		}
	}
}

// take notes that the handler has taken a request, and returns its cost.
func (a *streamAccount) take() (cost int64) {
	if len(a.arrived) > 0 {
		cost, a.arrived = a.arrived[0], a.arrived[1:]
		a.set(&a.request, a.request.bytes-cost)
	}
	return cost
}

// queue counts an answer that is about to be given to gRPC.
func (a *streamAccount) queue(bytes int) {
	// gRPC's pool has no buffer between these two sizes.
	const small, large = 32 << 10, 1 << 20
	cost := int64(bytes) + controlCost
	if bytes > small {
		cost = max(cost, large)
	}
	a.unsent = append(a.unsent, cost)
	a.set(&a.answer, a.answer.bytes+cost)
}

// sent notes that a piece of the stream's answers has been written. An answer's buffer is freed with its last byte.
func (a *streamAccount) sent(piece []byte) {
	if len(a.unsent) > 0 {
		a.of.movedAt[a.answer.use].Store(int64(clock.Now()))
	}
	for len(piece) > 0 && len(a.unsent) > 0 {
		taken, ended := a.answers.next(piece)
		piece = piece[taken:]
		if ended {
			a.set(&a.answer, a.answer.bytes-a.unsent[0])
			a.unsent = a.unsent[1:]
		}
	}
}
