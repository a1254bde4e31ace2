package traffic

import (
	"sync"
	"time"
)

// questions are the lookups and scans whose answers have not all been checked.
type questions struct {
	mu sync.Mutex
	// sent has the time at which each began.
	sent map[*time.Duration]bool
}

// begin returns the time at which a question is sent. Call end once its answers are checked.
func (t *Traffic) begin() (sent time.Duration, end func()) {
	q := &t.questions
	q.mu.Lock()
	defer q.mu.Unlock()
	now := t.now()
	q.sent[&now] = true
	return now, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		delete(q.sent, &now)
	}
}

// horizon returns a time before which no open or future question was sent.
func (t *Traffic) horizon() time.Duration {
	q := &t.questions
	q.mu.Lock()
	defer q.mu.Unlock()
	oldest := t.now()
	for sent := range q.sent {
		oldest = min(oldest, *sent)
	}
	return oldest
}
