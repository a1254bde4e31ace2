package record

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// Answer is what a host said about a row.
type Answer struct {
	Row int
	// Host numbers the host, and stays the same through its restarts.
	Host    uint32
	Source  tally.Source
	Version uint64
	// Value is nil for "not found".
	Value []byte
	// The host answered at some moment from Sent to Received.
	Sent, Received time.Duration
}

// Finding is the judgement of an answer.
type Finding struct {
	Row      int
	Host     uint32
	Source   tally.Source
	Received time.Duration
	// Staleness is taken at Received, so that it is never too low.
	Staleness time.Duration
	// Undelivered is for how long a newer state had been published when the question was sent.
	Undelivered time.Duration
	Errors      tally.Errors
	// Broken is empty if the answer kept every promise.
	Broken []Breach
}

// Breach says how an answer broke a promise.
type Breach struct {
	Promise tally.Promise
	Text    string
}

func (v *Finding) breach(promise tally.Promise, format string, args ...any) {
	v.Broken = append(v.Broken, Breach{promise, fmt.Sprintf(format, args...)})
}

// question is an answer on its way to a finding.
type question struct {
	Answer
	hash    uint64
	finding Finding
}

// Check judges an answer. It reports false if the answer may have overtaken the
// acknowledgement of its own publish: Settle then returns the finding.
func (r *Record) Check(a Answer) (Finding, bool) {
	q := question{Answer: a, hash: hash(a.Value)}
	q.finding = Finding{Row: a.Row, Host: a.Host, Source: a.Source, Received: a.Received}
	h := r.lock(a.Row)
	defer h.Unlock()
	if r.options.Unversioned {
		return r.judge(h, q), true
	}
	if earlier, backward := h.sight(a, time.Duration(r.horizon.Load())); backward {
		q.finding.breach(tally.Forward, "version %d, after the host had served version %d", a.Version, earlier)
	}
	if a.Version <= h.last().version || !h.inFlight[h.at] {
		return r.judge(h, q), true
	}
	q.Value = slices.Clone(q.Value)
	h.waiting[h.at] = append(h.waiting[h.at], q)
	return Finding{}, false
}

func (r *Record) judge(h history, q question) Finding {
	v := q.finding
	var i int
	switch {
	case r.options.Unversioned:
		i = h.newestWith(q.hash)
	case q.Version < h.states[0].version:
		i = -1
	default:
		i = r.identify(h, q)
	}
	if i < 0 {
		return r.judgeStranger(h, q)
	}
	served := h.states[i]
	if served.superseded < q.Received {
		v.Staleness = q.Received - served.superseded
	}
	v.Errors = r.options.Errors(q.Row, q.Value, v.Staleness == 0)
	// The promise is judged at Sent, and from the latest moment at which the next
	// state can have been published, so that it is never broken by the lab's delays.
	if next := slices.IndexFunc(h.states[i+1:], state.certain); next >= 0 {
		newer := h.states[i+1+next]
		v.Undelivered = max(q.Sent-newer.published, 0)
		if r.options.Bound > 0 && v.Undelivered > r.options.Bound {
			v.breach(tally.Fresh, "version %d, %v after version %d was published", q.Version, v.Undelivered, newer.version)
		}
	}
	return v
}

// judgeStranger judges an answer that matches no state in the history. It counts
// as no better than a refusal.
func (r *Record) judgeStranger(h history, q question) Finding {
	v, oldest := q.finding, h.states[0]
	v.Staleness = tally.FailedStaleness
	switch {
	case q.Version < oldest.version && !r.options.Unversioned:
		v.Staleness = max(v.Staleness, q.Received-oldest.published)
		v.Undelivered = max(q.Sent-oldest.published, 0)
		if q.Sent-oldest.published > r.options.Bound {
			v.breach(tally.Fresh, "version %d, %v after version %d was published", q.Version, q.Sent-oldest.published, oldest.version)
		}
	case q.hash == absent:
		v.breach(tally.Published, "not found at version %d, when it existed", q.Version)
	default:
		v.breach(tally.Published, "a value that was not published at version %d", q.Version)
	}
	return v
}

func (h history) newestWith(hash uint64) int {
	i := len(h.states) - 1
	for i >= 0 && h.states[i].hash != hash {
		i--
	}
	return i
}

// identify returns which state an answer is, or -1.
func (r *Record) identify(h history, q question) int {
	// As of the answer's version the row was in states[certain], or in one of the
	// doubtful states that follow it up to end.
	end := sort.Search(len(h.states), func(i int) bool { return h.states[i].version > q.Version })
	certain := end - 1
	for !h.states[certain].certain() {
		certain--
	}
	known := &h.states[certain]
	raised := r.isRaised(known.version, q.Version)
	if known.version < q.Version {
		if i := h.identifyDoubtful(q, certain+1, end, raised); i >= 0 {
			return i
		}
	}
	// Absence holds at every version until the next write. A value has only one.
	if known.hash != q.hash || q.hash != absent && known.version != q.Version && !raised {
		return -1
	}
	known.published = min(known.published, q.Received)
	return certain
}

// identifyDoubtful looks among states[first:end], whose publishes all failed.
// A value that can only be one of them proves it published, at that version, unless a resume may have raised that.
func (h history) identifyDoubtful(q question, first, end int, raised bool) int {
	found, matches := -1, 0
	for i := first; i < end; i++ {
		if h.states[i].hash == q.hash {
			found = i
			matches++
		}
	}
	if matches == 1 && q.hash != absent && !raised {
		h.states[found].published = q.Received
		for i := found; i < end; i++ {
			h.states[i].version = q.Version
		}
	}
	return found
}
