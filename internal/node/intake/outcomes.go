package intake

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// retriesWithin is longer than any pause that a client makes before it sends a refused request again.
const retriesWithin = 10 * time.Second

// Outcomes is how one group's publishes have fared at this node, whether or not it leads the group.
type Outcomes struct {
	// Waited is for how long trainers have been asking in vain, and are still asking. It is zero if none is.
	Waited time.Duration
	// AcknowledgedAgo is negative if the node has acknowledged none.
	AcknowledgedAgo time.Duration
}

// outcomes follows one group's requests that have rows. It knows no cause of a wait, so that it misses none.
type outcomes struct {
	mu         sync.Mutex
	unanswered int
	// A trainer is waiting while a request is unanswered, and until retryBy. Some have been, with no acknowledgement, from since.
	since, retryBy time.Duration

	hasAcknowledged bool
	acknowledgedAt  time.Duration
}

func (o *outcomes) isAwaited(now time.Duration) bool { return o.unanswered > 0 || now < o.retryBy }

// begin must be followed by one end.
func (o *outcomes) begin(now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.isAwaited(now) {
		o.since = now
	}
	o.unanswered++
}

func (o *outcomes) end(now time.Duration, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unanswered--
	if err == nil {
		o.since, o.retryBy = now, 0
		o.hasAcknowledged, o.acknowledgedAt = true, now
	} else if invitesRetry(err) {
		o.retryBy = now + retriesWithin
	}
}

// invitesRetry is false for a refusal that is the trainer's own to put right, as of a bad row or a replaced writer.
func invitesRetry(err error) bool {
	switch status.Code(AsStatus(err)) {
	case codes.Unavailable, codes.ResourceExhausted, codes.Aborted, codes.DataLoss:
		return true
	}
	return false
}

func (o *outcomes) at(now time.Duration) Outcomes {
	o.mu.Lock()
	defer o.mu.Unlock()
	seen := Outcomes{AcknowledgedAgo: -1}
	if o.hasAcknowledged {
		seen.AcknowledgedAgo = max(now-o.acknowledgedAt, 0)
	}
	if o.isAwaited(now) {
		seen.Waited = max(now-o.since, 0)
	}
	return seen
}

// Outcomes returns those of a group.
func (s *Service) Outcomes(now time.Duration, group int) Outcomes { return s.outcomes[group].at(now) }
