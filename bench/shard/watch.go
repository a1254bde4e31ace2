package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
)

const (
	lookupEvery = 50 * time.Millisecond
	// lookupRows are the pulse of every partition, and rows drawn evenly from all others.
	lookupRows = 64
	// A node is caught up while no row that it returns has been superseded for caughtUpLag. Without a fault it may not reach mostLag.
	caughtUpLag = 500 * time.Millisecond
	mostLag     = 2 * time.Second
)

// A licence is what a fault lets a node do that would otherwise fail the run. None covers a wrong row.
type licence int

const (
	none   licence = iota
	cutOff         // it may fall behind
	down           // it may also refuse, or not answer
)

func excuse(nodes []*node, what licence) {
	for _, n := range nodes {
		n.watch.mu.Lock()
		n.watch.licence = what
		n.watch.mu.Unlock()
	}
}

// A looker is a client of one node.
type looker interface {
	Lookup(ctx context.Context, table string, ids []uint64) (*client.Rows, error)
}

// A watch looks rows up on one node, one lookup at a time. It checks each, and notes how far behind the node is.
type watch struct {
	name   string
	host   looker
	ledger *ledger
	result *result
	random *rand.Rand
	// served has, for each row, how many of its writes the node has shown. That may never fall.
	served []uint32

	mu      sync.Mutex
	licence licence
	// answered is when the last lookup that succeeded was sent, and behind when one last failed or showed the node not caught up.
	answered, behind time.Time
	// pulsed is when each partition's pulse was last seen to have moved on, or to be the latest.
	pulsed      []time.Time
	longestStop time.Duration
	// worstExcusedLag is the furthest that it has been behind while it had the licence cutOff.
	worstExcusedLag time.Duration
}

func newWatch(name string, host looker, ledger *ledger, result *result, seed uint64) *watch {
	return &watch{
		name: name, host: host, ledger: ledger, result: result, random: rand.New(rand.NewPCG(seed, 0)),
		served: make([]uint32, len(ledger.places)), pulsed: make([]time.Time, len(ledger.parts)), licence: down,
	}
}

func (w *watch) run(ctx context.Context) {
	// The gaps are uneven, so that the nodes are not all asked at once.
	for sleep(ctx, lookupEvery/2+time.Duration(w.random.Int64N(int64(lookupEvery)))) == nil {
		w.look(ctx)
	}
}

func (w *watch) look(ctx context.Context) {
	ids := make([]uint64, 0, lookupRows)
	for _, p := range w.ledger.parts {
		ids = append(ids, w.ledger.id(p.pulse))
	}
	for len(ids) < lookupRows {
		ids = append(ids, w.ledger.id(uint32(w.random.IntN(len(w.served)))))
	}
	ctx, cancel := context.WithTimeout(ctx, mostLag)
	defer cancel()
	asked := time.Now()
	rows, err := w.host.Lookup(ctx, table, ids)
	took := time.Since(asked)

	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.noteFailure(err)
		return
	}
	lag := w.check(ids, rows, asked)
	w.answered = asked
	if lag > caughtUpLag {
		w.behind = time.Now()
	}
	if w.licence == cutOff {
		w.worstExcusedLag = max(w.worstExcusedLag, lag)
	}
	if w.licence == none {
		w.result.noteLookup(took, lag)
		if lag >= mostLag {
			w.result.violate(fellBehind, w.name, "it returned a row %.1f s after a newer one was committed", lag.Seconds())
		}
	}
}

func (w *watch) noteFailure(err error) {
	w.behind = time.Now()
	if _, isRefusal := errors.AsType[*client.NotReadyError](err); isRefusal && w.licence != down {
		w.result.violate(refused, w.name, "%v", err)
	} else if silent := time.Since(w.answered); silent >= mostLag && w.licence == none {
		w.result.violate(fellBehind, w.name, "it answered nothing for %.1f s: %v", silent.Seconds(), err)
	}
}

// check returns for how long the stalest of the rows had been superseded when they were asked for.
func (w *watch) check(ids []uint64, rows *client.Rows, asked time.Time) (lag time.Duration) {
	checker := w.ledger.checker()
	for i, id := range ids {
		var value []byte
		if rows.Found[i] {
			value = rows.Value(i)
		}
		row, err := checker.check(id, rows.Versions[i], value)
		if err != nil {
			w.result.violate(wrongInLookup, w.name, "%v", err)
			continue
		}
		if row.writes < w.served[row.number] {
			w.result.violate(wrongInLookup, w.name, "row %d went back from write %d to write %d", id, w.served[row.number], row.writes)
		}
		if !row.supersededAt.IsZero() {
			lag = max(lag, asked.Sub(row.supersededAt))
		}
		if i < len(w.pulsed) && (row.writes > w.served[row.number] || row.supersededAt.IsZero()) {
			w.longestStop, w.pulsed[i] = max(w.longestStop, asked.Sub(w.pulsed[i])), asked
		}
		w.served[row.number] = row.writes
	}
	w.result.checked.Add(int64(len(ids)))
	return lag
}

func (w *watch) lastAnswer() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered
}

func (w *watch) lastBehind() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.behind
}

func (w *watch) worstLag() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.worstExcusedLag
}

// takeLongestStop returns the longest that any partition has been seen to get no newer rows, since the last call.
func (w *watch) takeLongestStop() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	longest, w.longestStop = w.longestStop, 0
	for _, at := range w.pulsed {
		longest = max(longest, w.answered.Sub(at))
	}
	return longest
}
