package leader

import "sync"

// dialsAhead is how many dials may follow the latest that has ended.
const dialsAhead = 4

// dialWindow paces a client's first dials by how fast nodes answer. If a thousand trainers each began
// all their handshakes at once, those would share the cores, pass their timeouts together, and begin again.
//
// The window moves with the latest dial that has ended, so a node that never answers takes no place in it:
// once dial 2 has ended, dials up to 6 may begin, whatever has become of 0 and 1.
//
// Its zero value is ready, and it is safe for concurrent use.
type dialWindow struct {
	mu sync.Mutex
	// turns has a channel for each dial, in order. The first `begun` of them are closed.
	turns []chan struct{}
	begun int
	// ended is one more than the place of the latest dial that has ended.
	ended int
}

// join queues a dial. It may begin once turn is closed. Call end when the node has answered or the dial has failed.
func (w *dialWindow) join() (turn <-chan struct{}, end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	place := len(w.turns)
	w.turns = append(w.turns, make(chan struct{}))
	w.advance()
	return w.turns[place], sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ended = max(w.ended, place+1)
		w.advance()
	})
}

func (w *dialWindow) advance() {
	for w.begun < min(len(w.turns), w.ended+dialsAhead) {
		close(w.turns[w.begun])
		w.begun++
	}
}
