package leader

import (
	"sync"
	"time"
)

// A writer is opened in every group at once, by a goroutine for each. The openings for one node should share a message.

// longestBurst is how long a message waits for a request whose group is held up.
const longestBurst = 2 * time.Millisecond

// burst counts the requests that are about to be offered. A wrong count costs only time.
type burst struct {
	mu       sync.Mutex
	expected int
	over     chan struct{} // nil unless some are expected
}

func (b *burst) add(requests int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expected = max(b.expected+requests, 0)
	switch {
	case b.expected > 0 && b.over == nil:
		b.over = make(chan struct{})
	case b.expected == 0 && b.over != nil:
		close(b.over)
		b.over = nil
	}
}

// state returns how many are expected, and a channel that is closed when none is. That is nil if none is now.
func (b *burst) state() (expected int, over <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.expected, b.over
}

// await returns once no request is expected. It soon gives up on those that are missing.
func (b *burst) await() {
	_, over := b.state()
	if over == nil {
		return
	}
	select {
	case <-over:
	case <-time.After(longestBurst):
		missing, _ := b.state()
		b.add(-missing)
	}
}
