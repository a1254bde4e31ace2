package fanout

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/row"
)

// This is a small model of a region, which the stories and the simulation share. It uses the log as package feed does.
// A row is only a key and a version, and a comparison is one message with all of the sender's rows.

type rows map[int]row.Version

// A bug is a way to misuse the log. The simulation must catch each.
type bug string

const (
	noBug               bug = ""
	noGap               bug = "rows that are in no block leave no gap"
	blindNames          bug = "a name does not depend on the rows that led to it"
	keepsBranch         bug = "a restarted relay has the branch of its last life"
	keepsLostPositions  bug = "a copy that loses rows keeps its positions"
	holdsWhileLacking   bug = "a receiver is given positions while it lacks other rows"
	holdsAfterFailure   bug = "a receiver takes positions from a run that has failed"
	holdsTheEnd         bug = "a block carries the positions of the log's end"
	resumesAtTheEnd     bug = "a receiver with any position resumes at the end"
	sparesAnEarlierLife bug = "a receiver is spared the blocks that it sent in an earlier session"
	promisesUnreceived  bug = "the frontier passes blocks that have no receipt"
)

type region struct {
	bug bug
	// published has every version of every row, in order, and version is the last.
	published map[int][]row.Version
	version   row.Version
	// named is the rows that each position stands for. It is the truth against which all claims are checked.
	named    map[Position]rows
	nodes    []*node
	sessions []*session
	seeds    uint64
	// say is given a line for each message, and broken each promise that is.
	say, broken func(format string, arguments ...any)
	// resumed, across and compared count sessions. Those across began at a relay that had not fed their receiver last.
	resumed, across, compared int
}

type node struct {
	name     string
	relay    bool
	rows     rows
	frontier row.Version
	log      Log[block]
	fedBy    *node
}

type block struct {
	rows rows
	// from is the session, if any, whose receiver sent the block.
	from *session
}

type session struct {
	from, to *node
	cursor   Cursor
	// lacks is the rows that are in no block, and that the receiver has yet to be sent. It can be promised no more than floor.
	lacks    rows
	floor    row.Version
	inFlight []message
	// The rest is the receiver's. names is those of the last block.
	names   Held
	applied uint64
	failed  bool
}

type message struct {
	rows     rows
	isBlock  bool
	offset   uint64
	label    Label
	frontier row.Version
}

func newRegion(planted bug, say, broken func(string, ...any)) *region {
	return &region{bug: planted, published: map[int][]row.Version{}, named: map[Position]rows{}, say: say, broken: broken}
}

func (r *region) add(name string, relay bool) *node {
	n := &node{name: name, relay: relay, rows: rows{}}
	r.nodes = append(r.nodes, n)
	r.branch(n)
	return n
}

func (r *region) branch(n *node) {
	if !n.relay {
		return
	}
	r.seeds++
	seed := r.seeds
	if r.bug == keepsBranch && n.log.last == nil {
		seed = uint64(slices.Index(r.nodes, n))
	}
	n.log.Branch(seed)
	r.name(n)
}

// name notes what a relay's own position stands for.
func (r *region) name(n *node) {
	for own := range n.log.last.All() {
		if earlier, known := r.named[own]; !known {
			r.named[own] = maps.Clone(n.rows)
		} else if !maps.Equal(earlier, n.rows) {
			r.broken("%s gives %s the name that %s has had", n.name, n.rows, earlier)
		}
	}
}

func (r *region) publish(keys ...int) {
	r.version++
	for _, key := range keys {
		r.published[key] = append(r.published[key], r.version)
	}
}

// fetch has a relay import the newest version of some rows, and then moves its frontier as far as it is true.
func (r *region) fetch(n *node, logged bool, keys ...int) {
	fetched := rows{}
	for _, key := range keys {
		if versions := r.published[key]; len(versions) > 0 {
			fetched[key] = versions[len(versions)-1]
		}
	}
	r.merge(n, block{rows: fetched}, logged, nil)
	n.frontier = max(n.frontier, r.trueFrontier(n))
}

func (r *region) trueFrontier(n *node) row.Version {
	upTo := r.version
	for key, versions := range r.published {
		if lacked, _ := slices.BinarySearch(versions, n.rows[key]+1); lacked < len(versions) {
			upTo = min(upTo, versions[lacked]-1)
		}
	}
	return upTo
}

// merge applies the rows that are new to a node. They go in its log, or else to each of its sessions.
func (r *region) merge(n *node, arrived block, logged bool, names Held) {
	fresh := maps.Clone(arrived.rows)
	maps.DeleteFunc(fresh, func(key int, version row.Version) bool { return version <= n.rows[key] })
	maps.Copy(n.rows, fresh)
	if len(fresh) == 0 || !n.relay {
		return
	}
	if logged {
		n.log.Append(Entry[block]{Block: block{fresh, arrived.from}, Digest: r.digest(fresh), Floor: frontier.NewFloor(n.frontier), Names: names}, Size{Rows: len(fresh)})
	} else if r.bug != noGap {
		n.log.Gap(r.digest(fresh))
	}
	r.name(n)
	for _, s := range r.sessions {
		if s.from == n && !logged {
			s.lack(fresh, n.frontier)
		}
	}
}

// digest hashes some rows, as a block's checksum does.
func (r *region) digest(changed rows) Digest {
	if r.bug == blindNames {
		return 0
	}
	var sum Digest
	for key, version := range changed {
		sum += Digest(xxh3.HashSeed([]byte{byte(key)}, uint64(version)))
	}
	return sum
}

func (s *session) lack(missing rows, floor row.Version) {
	if len(s.lacks) == 0 || floor < s.floor {
		s.floor = floor
	}
	maps.Copy(s.lacks, missing)
}

func (r *region) session(from, to *node) *session {
	if i := slices.IndexFunc(r.sessions, func(s *session) bool { return s.from == from && s.to == to }); i >= 0 {
		return r.sessions[i]
	}
	return nil
}

func (r *region) subscribe(from, to *node) (resumed bool) {
	r.cut(func(s *session) bool { return s.from == from && s.to == to })
	r.branch(to)
	s, theirs := &session{from: from, to: to, lacks: rows{}}, to.log.Held()
	s.cursor, resumed = from.log.Resume(theirs)
	if !resumed || r.bug == resumesAtTheEnd {
		s.cursor = from.log.Join()
	}
	if resumed {
		r.resumed++
	} else {
		r.compared++
		s.lack(from.rows, to.frontier)
	}
	if resumed && to.fedBy != from {
		r.across++
	}
	to.fedBy = from
	r.sessions = append(r.sessions, s)
	return resumed
}

func (r *region) cut(which func(*session) bool) { r.sessions = slices.DeleteFunc(r.sessions, which) }

func (r *region) isolate(n *node) { r.cut(func(s *session) bool { return s.from == n || s.to == n }) }

func (r *region) spare(s *session) {
	s.from.log.Spare(&s.cursor, func(b *block) bool {
		return b.from == s || r.bug == sparesAnEarlierLife && b.from != nil && b.from.to == s.to
	})
}

// sendBlock sends the next block, if there is one.
func (r *region) sendBlock(s *session) bool {
	log := &s.from.log
	if r.spare(s); s.cursor.Next == log.End() {
		return false
	}
	m := message{rows: log.At(s.cursor.Next).Block.rows, isBlock: true, offset: s.cursor.Next - s.cursor.Began}
	m.label = log.Take(&s.cursor, len(s.lacks) == 0 || r.bug == holdsWhileLacking, r.digest(m.rows))
	if m.label.Held != nil && r.bug == holdsTheEnd {
		m.label.Held = log.Held()
	}
	s.inFlight = append(s.inFlight, m)
	return true
}

// sendLacking sends the present version of each row that is in no block.
func (r *region) sendLacking(s *session) {
	if len(s.lacks) == 0 {
		return
	}
	for key := range s.lacks {
		s.lacks[key] = s.from.rows[key]
	}
	s.inFlight, s.lacks = append(s.inFlight, message{rows: s.lacks}), rows{}
}

func (r *region) sendProgress(s *session) {
	r.spare(s)
	log, m := &s.from.log, message{frontier: s.from.frontier}
	if r.bug != promisesUnreceived {
		m.frontier = log.Frontier(&s.cursor, m.frontier)
	}
	if len(s.lacks) > 0 {
		m.frontier = min(m.frontier, s.floor)
	} else if s.cursor.Unacknowledged == log.End() {
		m.label.Held = log.Held()
	}
	s.inFlight = append(s.inFlight, m)
}

// deliver hands over the oldest message. A block that is not decodable fails its run.
func (r *region) deliver(s *session, decodable bool) {
	m, n := s.inFlight[0], s.to
	s.inFlight = s.inFlight[1:]
	if m.isBlock {
		m.label = m.label.Whole(s.names, r.digest(m.rows))
		s.names = m.label.Names
	}
	switch {
	case !m.isBlock:
		n.log.Hold(m.label.Held)
		r.merge(n, block{m.rows, r.session(n, s.from)}, true, nil)
		n.frontier = max(n.frontier, m.frontier)
		if m.rows != nil {
			r.say("%s -> %s: compared, and sent %s", s.from.name, n.name, m.rows)
		}
	case s.failed:
		if r.bug == holdsAfterFailure {
			n.log.Hold(m.label.Held)
		}
	case n.log.Has(m.label.Names):
		n.log.Hold(m.label.Held)
		s.applied = m.offset + 1
		r.say("%s -> %s: %s, which it has had", s.from.name, n.name, m.rows)
	case !decodable:
		s.failed = true
	default:
		n.log.Hold(m.label.Held)
		r.merge(n, block{m.rows, r.session(n, s.from)}, true, m.label.Names)
		s.applied = m.offset + 1
		r.say("%s -> %s: %s", s.from.name, n.name, m.rows)
	}
}

func (r *region) acknowledge(s *session) {
	if !s.cursor.Acknowledge(s.applied) {
		r.broken("%s refuses a true receipt of %s", s.from.name, s.to.name)
	}
}

// drain runs a session until its receiver lacks nothing, and knows it.
func (r *region) drain(s *session) {
	r.sendLacking(s)
	for r.sendBlock(s) {
	}
	for range 2 {
		for len(s.inFlight) > 0 {
			r.deliver(s, true)
		}
		r.acknowledge(s)
		r.sendProgress(s)
	}
	r.deliver(s, true)
}

// trim leaves a log its last few entries, and ends the sessions that need others.
func (r *region) trim(n *node, kept int) {
	first := max(n.log.First()+uint64(kept), n.log.End()) - uint64(kept)
	r.cut(func(s *session) bool { return s.from == n && s.cursor.Unacknowledged < first })
	n.log.TrimTo(first)
}

// restart gives a node a new life, with the rows and the frontier of some earlier moment.
func (r *region) restart(n *node, disk *node) {
	r.isolate(n)
	n.rows, n.frontier, n.log = maps.Clone(disk.rows), disk.frontier, Log[block]{}
	r.branch(n)
}

// lose discards a row that memory has damaged.
func (r *region) lose(n *node, key int) {
	r.isolate(n)
	delete(n.rows, key)
	n.frontier = 0
	if r.bug != keepsLostPositions {
		n.log.Lose()
	}
	r.name(n)
}

// snapshot returns all of a node's memory.
func (n *node) snapshot() *node {
	copied := *n
	copied.rows, copied.log.entries = maps.Clone(n.rows), slices.Clone(n.log.entries)
	copied.log.trails = trails{}
	for branch, t := range n.log.trails {
		copied.log.trails[branch] = &trail{t.first, slices.Clone(t.sums)}
	}
	return &copied
}

// rollBack puts a node's memory back, which it does not notice. Until it next subscribes it goes on in the old
// branch, with whatever rows reach it: frames that were waiting in it, or those of a sender that was rolled back with it.
func (r *region) rollBack(n *node, to *node) {
	r.isolate(n)
	*n = *to.snapshot()
}

// check holds a node to its frontier, and to each position that it claims.
func (r *region) check(n *node) {
	if truth := r.trueFrontier(n); n.frontier > truth {
		r.broken("%s has a hole: its frontier is %d, but it lacks a row of version %d", n.name, n.frontier, truth+1)
	}
	for position := range n.log.Held().All() {
		for key, version := range r.named[position] {
			if n.rows[key] < version {
				r.broken("%s claims a position at which row %d had version %d, but has %d", n.name, key, version, n.rows[key])
			}
		}
	}
}

func (r rows) String() string {
	var listed []string
	for _, key := range slices.Sorted(maps.Keys(r)) {
		listed = append(listed, fmt.Sprintf("%d@%d", key, r[key]))
	}
	return fmt.Sprint(listed)
}
