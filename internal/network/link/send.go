package link

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// localTurn is how many bytes a connection inside a site may send each time that it has waited for a core. It waits
// in line with a connection from each origin node, and must pass on all that those have brought meanwhile.
const localTurn = 32 * batch

// A connection that has waited longWaitForCore for a core, and then has more live rows than a turn holds, is falling behind for want of cores.
const longWaitForCore = 10 * time.Millisecond

// send takes turns for as long as the peer has frames, and sleeps when it has none.
func (s *session) send(pacer *background.Pacer) error {
	for {
		turn, err := s.socket.awaitTurn(s.peer.Claim)
		if err != nil {
			return err
		}
		// One block wakes a sender for each of a shard's hosts. If they all ran at once,
		// a lookup would wait for the last of them. A turn of a budget cannot wait.
		asked := clock.Now()
		if s.socket.permit == nil {
			s.socket.core = pacer.TakeCore()
		}
		began := clock.Now()
		more, err := s.use(turn)
		// Only live rows put off the end of a rest. A fill may wait for as long as lookups need.
		if isLive := s.peer.RestUntil() > began; more && isLive && s.socket.core.Taken() && began-asked >= longWaitForCore {
			pacer.FallsBehind(began)
		}
		s.socket.core.Release()
		s.socket.finishTurn()
		if err != nil {
			return err
		}
		if more {
			continue
		}
		select {
		case <-s.wake:
		case <-s.socket.ctx.Done():
			return s.socket.ctx.Err()
		}
		if rest := s.peer.RestUntil() - clock.Now(); rest > 0 {
			time.Sleep(rest)
		}
	}
}

// use writes up to a turn's bytes, and reports whether there may be more. While
// there are, it writes whole segments only: the end of a frame waits for the next
// turn, since a short segment costs as much in headers as a full one.
func (s *session) use(turn budget.Turn) (more bool, err error) {
	// Frames that are much work and few bytes, as in a comparison, could take seconds to fill a turn. A ping may be among them.
	const longestFill = 50 * time.Millisecond
	step := max(s.socket.writeBytes()/turn.Unit, 1) * turn.Unit
	s.socket.borrowBuffers()
	defer s.socket.returnBuffers()
	for left := turn.Bytes; left > 0; left -= step {
		want, began := min(left, step), clock.Now()
		for s.socket.queued() < want {
			if !s.queueFrame(turn) {
				err := s.socket.encryptAndFlush(want)
				return s.socket.queued() > 0, err // encryption adds bytes
			}
			if s.socket.queued() < want && clock.Now()-began > longestFill {
				return true, s.socket.encryptAndFlush(want)
			}
		}
		if s.socket.permit == nil {
			want = math.MaxInt // no budget counts the headers, and an end that stayed behind would have to be moved
		}
		if err := s.socket.encryptAndFlush(want); err != nil {
			return false, err
		}
	}
	return true, nil
}

// queueFrame adds the peer's next frame, if it has one, to the socket's queue.
//
// The frame is made where it will stay, after room for the length of a long one. A short one is then moved up to its length.
func (s *session) queueFrame(turn budget.Turn) bool {
	const room = 3
	now, queue := clock.Now(), s.socket.queue()
	queue.Grow(batch)
	framed := s.peer.Next(now, append(queue.AvailableBuffer(), make([]byte, room)...), turn.Rate)
	if len(framed) == room {
		framed = s.prober.next(now, framed, turn)
	}
	if len(framed) == room {
		return false
	}
	var length [binary.MaxVarintLen32]byte
	queue.Write(slices.Replace(framed, 0, room, binary.AppendUvarint(length[:0], uint64(len(framed)-room))...))
	return true
}

// writeBytes returns about how many bytes the socket hands the kernel at once.
//
// Each write costs its packets' trip through the kernel, and may wake a thread of the receiver. But nothing overtakes
// what has been gathered for one, so a write is large only while the network has lately kept up (unsent.go).
func (s *socket) writeBytes() int {
	if s.permit != nil {
		return batch
	}
	return max(s.unsentLimit/2, batch)
}

// A relay passes each block through the buffers of every host's connection. So a socket borrows its buffers
// for a turn: they are then mostly in the cache of the core that takes the turn, and an idle connection holds none.
var spareBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// buffers returns the places of a socket's buffers. The second is nil without TLS.
func (s *socket) buffers() [2]*bytes.Buffer {
	if s.cipher == nil {
		return [2]*bytes.Buffer{&s.outbox}
	}
	return [2]*bytes.Buffer{&s.outbox, &s.cipher.clear}
}

func (s *socket) borrowBuffers() {
	for _, buffer := range s.buffers() {
		if buffer != nil && buffer.Cap() == 0 {
			*buffer = *spareBuffers.Get().(*bytes.Buffer)
		}
	}
}

func (s *socket) returnBuffers() {
	for _, buffer := range s.buffers() {
		if buffer != nil && buffer.Len() == 0 {
			buffer.Reset()
			spareBuffers.Put(new(*buffer))
			*buffer = bytes.Buffer{}
		}
	}
}
