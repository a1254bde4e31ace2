package simulation

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	terms "github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// origin is what Raft guarantees to the copies above it.
type origin struct {
	log     []entry
	version row.Version
	// issued has every version that a member has applied, even if an override has lost it since.
	issued map[row.Version]bool
	// terms is the log's. elected says that the next version begins another.
	terms   terms.History
	elected bool
	// leader is the member that a quorum follows, or nil.
	leader *node
	// wallClock is the leader's, which may jump.
	wallClock time.Time
}

// entry is a publish, a drop, an override, a catalog, an election, a witness, a key, or a note for one partition.
type entry struct {
	version  row.Version
	terms    terms.History
	writes   [partitions][]exporter.Write
	drop     row.Table
	override bool
	election bool
	catalog  *catalog.Catalog
	note     []byte
	noteFor  partition.ID
	witness  *lineage.Witness
	key      *lineage.Key
	// transitions is not nil in an entry for the register, which may have a version too.
	transitions []lineage.Transition
}

// member is one origin node's place in the log.
type member struct {
	applied int
	// isolated: it hears nothing of the log, and if it led, believes that it still does.
	isolated  bool
	nextAudit time.Duration
	lineage   *lineage.Refusals
	// memberClocks is nil unless the test may freeze an origin node.
	memberClocks    *freeze.Members
	compareClocksAt time.Duration
	// leads is what lineage was last told.
	leads bool
}

func (n *node) following() bool { return n.running() && !n.isolated }

func (w *world) maybeAudit(n *node) {
	if n.Role == replica.Origin && w.auditEvery > 0 && w.clock(n) >= n.nextAudit {
		n.nextAudit = w.clock(n) + w.auditEvery
		n.audit()
	}
}

func (n *node) audit() {
	for _, p := range partition.All(partitions) {
		n.exporter.Copy(n.copyID(p)).Audit()
	}
}

func (w *world) stepOrigin() {
	w.wallClock = w.wallClock.Add(step)
	members := w.withRole(replica.Origin)
	if w.leader != nil && !w.leader.following() {
		w.leader = nil
	}
	if candidate := pick(w.random, members...); w.leader == nil && candidate.following() && w.chance(0.2) {
		w.elect(candidate)
	}
	for _, n := range members {
		if n.following() && (n == w.leader || w.chance(0.5)) {
			w.follow(n)
		}
	}
}

func (w *world) elect(n *node) {
	w.logf("%s leads", n.Name)
	if w.logsElections {
		w.log = append(w.log, entry{election: true})
	}
	w.applyLog(n, len(w.log))
	w.leader, w.elected = n, true
}

// issue moves the log on to a version.
func (w *world) issue(version row.Version) {
	if w.elected {
		w.terms, w.elected = w.terms.Begin(terms.Term{ID: uint64(w.now) + 1, After: w.version}), false
	}
	w.version = version
}

func (w *world) follow(n *node) {
	now := w.clock(n)
	if n.memberClocks != nil && now >= n.compareClocksAt {
		w.compareMembersClocks(n)
	}
	for _, p := range partition.All(partitions) {
		held := n.exporter.Copy(n.copyID(p))
		held.SetLeading(n == w.leader)
		if w.leader != nil {
			held.Confirm(w.version, now)
		}
		if note := held.TakeNote(); note != nil && n == w.leader && w.chance(0.98) {
			w.log = append(w.log, entry{note: note, noteFor: p})
		}
	}
	w.applyLog(n, len(w.log))
	if w.leader != nil {
		w.reviewClaims(n)
	}
}

func (w *world) applyLog(n *node, end int) {
	for ; n.applied < min(end, len(w.log)); n.applied++ {
		e := &w.log[n.applied]
		if e.catalog != nil {
			n.replica.Learn(e.catalog)
			continue
		}
		if e.election {
			continue // package group keeps Raft's empty entries from the copies
		}
		if e.note != nil {
			n.exporter.Copy(n.copyID(e.noteFor)).ApplyNote(w.clock(n), e.note)
			continue
		}
		if e.key != nil {
			n.lineage.AddKey(*e.key)
			continue
		}
		if e.witness != nil {
			n.lineage.Record(*e.witness)
			continue
		}
		if e.transitions != nil && e.version == 0 {
			n.register(e.transitions)
			continue
		}
		if e.override {
			n.lineage.Forget()
		}
		n.lineage.Issue(e.terms, e.version, 0)
		w.issued[e.version] = true
		for p, writes := range e.writes {
			n.exporter.Copy(n.copyID(partition.ID(p))).SetHistory(e.terms, false)
			if e.override {
				n.exporter.Copy(n.copyID(partition.ID(p))).CommitOverride(e.version)
			}
			if e.drop != 0 {
				n.exporter.Copy(n.copyID(partition.ID(p))).CommitDrop(w.clock(n), e.version, e.drop)
			}
			n.exporter.Copy(n.copyID(partition.ID(p))).Commit(w.clock(n), e.version, writes)
		}
		if e.transitions != nil {
			n.register(e.transitions)
		}
	}
}

// publish commits the next state of each of some rows.
func (w *world) publish(rows []*history) {
	if w.leader == nil || w.cold {
		return
	}
	w.issue(w.version.Next(w.wallClock))
	e := entry{version: w.version, terms: w.terms}
	for _, h := range rows {
		if h.newest().version != w.version {
			value := h.change(w.random, w.grid, w.version, w.now)
			e.writes[h.partition] = append(e.writes[h.partition], exporter.Write{Table: h.table, Key: h.key, Value: value})
		}
	}
	w.log = append(w.log, e)
}

// train publishes a few rows, mostly hot ones, and now and then a burst.
func (w *world) train() {
	count := w.random.IntN(5)
	if w.chance(0.005) {
		count = len(w.rows)
	}
	rows := make([]*history, count)
	for i := range rows {
		rows[i] = w.rows[w.random.IntN(1+w.random.IntN(len(w.rows)))]
	}
	w.publish(rows)
}
