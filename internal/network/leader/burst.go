package leader

import (
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// A batch of 1,000 rows has a part of a few rows for each group, and a message costs a node as much as those rows.
// So the small parts that go to one node share a message. Each part is sent by its group's own goroutine, and a burst says when the last has come.

const (
	// messageBytes is where a message takes no further request.
	messageBytes = 128 << 10
	// longestBurst is how long a message waits for a part whose group is held up.
	longestBurst = 2 * time.Millisecond
)

// burst counts the requests that are about to be sent. A wrong count costs only time.
type burst struct {
	mu       sync.Mutex
	expected int
	over     chan struct{} // nil unless some are expected
}

// Expect says that so many requests are about to be sent, on any calls.
func (f *Finder) Expect(requests int) { f.burst.add(requests) }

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

// gather adds to a request the small ones that follow it closely. If it meets a large one, it returns that for the next message.
func (s *nodeStream) gather(message *freshetv1.PublishToGroupRequest) (large *freshetv1.PublishToGroupRequest) {
	timeout := time.NewTimer(longestBurst)
	defer timeout.Stop()
	_, over := s.burst.state()
	for bytes := roughSize(message); bytes < messageBytes && (over != nil || len(s.requests) > 0); {
		select {
		case request := <-s.requests:
			if roughSize(request) >= messageBytes {
				return request
			}
			message.More = append(message.More, request)
			bytes += roughSize(request)
		case <-over:
			over = nil
		case <-timeout.C:
			missing, _ := s.burst.state()
			s.burst.add(-missing)
			over = nil
		}
	}
	return nil
}

func roughSize(request *freshetv1.PublishToGroupRequest) int {
	const overhead = 256
	rows := request.Rows
	return overhead + len(rows.GetValues()) + 8*len(rows.GetIds()) + 8*len(rows.GetDeletes())
}
