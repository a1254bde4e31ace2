package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// record is all that was published and served.
type record struct {
	rows []*history
	// grid is what the trainer rounds to.
	grid grid.Grid
	// answers counts the rows that hosts served.
	answers int
	// unchecked is a node in which a test has planted wrong rows.
	unchecked *node
	// flipped is the rows in whose memory a test has flipped a bit. Only their lookups are checked.
	flipped map[heldRow]bool
}

// history is one row's published states. The first is its not existing yet.
type history struct {
	table     row.Table
	key       row.Key
	partition partition.ID
	weights   []float32
	states    []state
	// deletes is the chance that a change is a delete.
	deletes float64
	// served is the highest version that each host has answered with.
	served map[*node]row.Version
}

type state struct {
	version   row.Version
	value     []byte
	published time.Duration
}

func newRecord(random *rand.Rand) (r record) {
	deletes := pick(random, 0, 0.1, 0.5)
	add := func(table row.Table, rows, weights int) {
		for id := range rows {
			key := table.Key(uint64(id))
			r.rows = append(r.rows, &history{
				table: table, key: key, partition: partition.Of(key, partitions), deletes: deletes,
				weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
			})
		}
	}
	add(row.NewTable("items", row.FP16, 16), pick(random, 20, 200, 600), 16)
	add(row.NewTable("users", pick(random, row.FP32, row.BF16, row.Int8), 4), 20, 4)
	random.Shuffle(len(r.rows), func(i, j int) { r.rows[i], r.rows[j] = r.rows[j], r.rows[i] })
	add(row.NewTable("layers", row.FP32, 0), 2, pick(random, 8, 2000))
	return r
}

func (h *history) String() string { return fmt.Sprintf("row %d of %v", h.table.ID(h.key), h.table) }

func (h *history) newest() state { return h.states[len(h.states)-1] }

// at returns the position of the state that held at a version.
func (h *history) at(version row.Version) int {
	return sort.Search(len(h.states), func(i int) bool { return h.states[i].version > version }) - 1
}

func (h *history) change(random *rand.Rand, to grid.Grid, version row.Version, now time.Duration) []byte {
	next := state{version: version, published: now}
	if random.Float64() >= h.deletes {
		for i := range h.weights {
			h.weights[i] += float32(random.NormFloat64()) / float32(len(h.states)*len(h.states))
		}
		next.value = to.Pack(nil, h.table.Format(), h.table.ID(h.key), h.weights)
	}
	h.states = append(h.states, next)
	return next.value
}

// check looks at a few rows on every node.
func (w *world) check() {
	for _, n := range w.nodes {
		// The record has one history, and a restored origin's log has another in it.
		if !n.running() || n == w.unchecked || n.Role == replica.Origin && w.backedUp != 0 || slices.Contains(w.offRecord, n) {
			continue
		}
		copies := n.replica.Status(w.clock(n)).Copies
		w.checkLeaps(n, copies)
		for range 4 {
			h := pick(w.random, w.rows...)
			w.checkHeld(n, h, copies[h.partition].Frontier)
			w.checkAnswer(n, h)
		}
	}
}

// checkLeaps looks at every row when a frontier moves after standing still,
// as it does at the start of a session. A hole made then is soon filled, and a sample would miss it.
func (w *world) checkLeaps(n *node, copies []replica.CopyStatus) {
	if err := n.replica.Incidents(w.clock(n)); err != nil && strings.Contains(err.Error(), "publishes that the origin has lost") && !w.expectsAlarms() {
		w.fatalf("%s raises a false alarm: %v", n.Name, err)
	}
	for p, status := range copies {
		last := &n.frontiers[p]
		if status.Frontier == last.version {
			continue
		}
		// A copy at any other version may be taken to hold what the origin has lost.
		if !w.issued[status.Frontier] {
			w.fatalf("%s has frontier %d, which was never issued", n.Name, status.Frontier)
		}
		if w.now-last.since > 4*step {
			for _, h := range w.rows {
				if int(h.partition) == p {
					w.checkHeld(n, h, status.Frontier)
				}
			}
		}
		last.version, last.since = status.Frontier, w.now
	}
}

// read returns a node's state of a row, and its position in the history.
// It fails unless that state was published.
func (w *world) read(n *node, h *history) (held row.Row, position int) {
	n.replica.Copy(n.copyID(h.partition)).Read(h.table, h.key, func(r row.Row) {
		held, held.Value = r, slices.Clone(r.Value)
	})
	position = h.at(held.Version)
	published := h.states[position]
	newest := w.version
	if w.newer != nil {
		newest = max(newest, w.newer.version)
	}
	if held.Version > newest || !bytes.Equal(held.Value, published.value) || !held.Deleted() && held.Version != published.version {
		w.fatalf("%s has a value of %v at version %d that was never published (deleted: %v)", n.Name, h, held.Version, held.Deleted())
	}
	return held, position
}

// searchFindsDamage reports whether a copy does not find a row, and is Damaged afterwards. Nothing may use such a reading.
// It happens when the flipped key of another row, which has the same prefix, leads the search astray.
func (w *world) searchFindsDamage(n *node, h *history) bool {
	held, absent := n.replica.Copy(partition.BaseModel.Copy(h.partition)), false
	held.Read(h.table, h.key, func(r row.Row) { absent = r.Deleted() })
	return absent && held.Damaged()
}

// checkHeld holds every role to its frontier, which finds a hole long before a client could.
func (w *world) checkHeld(n *node, h *history, frontier row.Version) {
	if w.flipped[heldRow{n, h}] || len(w.flipped) > 0 && w.searchFindsDamage(n, h) {
		return
	}
	if held, position := w.read(n, h); position < h.at(frontier) {
		w.fatalf("%s claims frontier %d, but has %v at %d and lacks %d", n.Name, frontier, h, held.Version, h.states[position+1].version)
	}
}

func (w *world) checkServed(n *node, h *history) {
	clock := func() time.Duration { return w.clockForRow(n, h) }
	var shown row.Version
	if n.serving.NewReader().Lookup(clock, n.copyID(h.partition).Model, h.table, []row.Key{h.key}, func(_ int, r row.Row) { shown = r.Version }) != nil {
		return
	}
	if held, _ := w.read(n, h); shown != w.shownVersion(n, h, held) {
		w.fatalf("%s shows version %d of %v as %d", n.Name, held.Version, h, shown)
	}
	w.answers++
	w.checkPromises(n, h)
}

// checkAnswer looks a row up on a host. A relay serves too, and is held to what it would answer.
// It is sent no lookup, since that would count as demand for the row.
func (w *world) checkAnswer(n *node, h *history) {
	switch {
	case n.Role == replica.Host:
		w.checkServed(n, h)
	case n.onlyFeeds:
	case w.flipped[heldRow{n, h}]: // only a lookup would notice the damage, and refuse
	case n.Role == replica.Relay && n.serving.Copy(n.copyID(h.partition)).Ready(w.clockForRow(n, h)) == nil:
		w.checkPromises(n, h)
	}
}

// shownVersion returns the version under which a node would serve a row that it holds.
func (w *world) shownVersion(n *node, h *history, held row.Row) row.Version {
	rows := n.replica.Copy(n.copyID(h.partition)).Partition.Rows
	return max(held.Version, rows.History.Resumes.Floor(rows.Frontier))
}

// checkPromises takes the row that a node holds for its answer.
func (w *world) checkPromises(n *node, h *history) {
	held, position := w.read(n, h)
	held.Version = w.shownVersion(n, h, held)
	if held.Version < h.served[n] {
		w.fatalf("%s went back from version %d to %d of %v", n.Name, h.served[n], held.Version, h)
	}
	h.served[n] = held.Version
	if position+1 < len(h.states) && w.now-h.states[position+1].published > w.boundOf(n, h) && n.Site != w.unaware {
		w.fatalf("%s served %v when it was %v stale", n.Name, h, w.now-h.states[position+1].published)
	}
}

// serveAll has a host or a relay answer for every row, so that any step back will show.
func (w *world) serveAll(n *node) {
	for _, h := range w.rows {
		w.checkAnswer(n, h)
	}
}

// unconverged says what keeps the cluster from being level and ready, or "".
func (w *world) unconverged() string {
	for _, n := range w.nodes {
		if m := w.membership; m != nil && n.Role == replica.Relay && m.decided.IsRemoved(n.Site, n.Name) && !m.file.Relays[n.Site].Has(n.Name) {
			continue // the operator has removed it, so nobody feeds it
		}
		if n.Role != replica.Origin {
			if err := n.serving.Ready(w.clock(n)); err != nil {
				return fmt.Sprintf("%s: %v", n.Name, err)
			}
		}
		for _, h := range w.rows {
			if held, position := w.read(n, h); position != len(h.states)-1 {
				return fmt.Sprintf("%s has %v at %d, not %d", n.Name, h, held.Version, h.newest().version)
			}
		}
	}
	return ""
}

func (w *world) converge() {
	for deadline := w.now + 20*bound; w.unconverged() != ""; w.run(10 * step) {
		if w.now > deadline {
			w.fatalf("no convergence: %s", w.unconverged())
		}
	}
}
