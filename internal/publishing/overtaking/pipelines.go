package overtaking

// A writer's requests take effect in its own order, and it may have many in flight. Two things follow.
//
//   - A request that was sent behind a refused one cannot land. So it is refused too, and overtakes nobody.
//   - A yielded row is ordered at its request's refusal. That must not put it before an earlier request of the same writer.
//     So a copy yields to no write that came after such a request was last judged. It is refused again, which renews its place.

import (
	"slices"
	"time"
)

// pipeline is what the judge knows of a writer that it has lately refused.
type pipeline struct {
	// last is the refusal of the writer's last request, or nil if that was admitted.
	last *refusal
	// unbounded has the writer's refusals that have no yieldsUntil yet.
	unbounded []*refusal
}

// refusalAhead returns the refusal of the request that r was sent behind, if any.
func (p *pipeline) refusalAhead(r request) *refusal {
	if p == nil || p.last == nil || p.last.sequence != r.After || r.sent > p.last.at {
		return nil
	}
	return p.last
}

// note records that a request has been judged. Its refusal is nil if it was admitted.
func (p *pipeline) note(now time.Duration, sequence uint64, refused *refusal) {
	if p == nil {
		return
	}
	p.unbounded = slices.DeleteFunc(p.unbounded, func(later *refusal) bool {
		if later.sequence >= sequence {
			later.yieldsUntil = now
		}
		return later.sequence >= sequence
	})
	if p.last = refused; refused != nil {
		p.unbounded = append(p.unbounded, refused)
	}
}

// forget lets go of the refusals that have run out, and reports whether none is left.
func (p *pipeline) forget(now time.Duration) (isEmpty bool) {
	p.unbounded = slices.DeleteFunc(p.unbounded, func(r *refusal) bool { return now > r.until })
	return len(p.unbounded) == 0
}
