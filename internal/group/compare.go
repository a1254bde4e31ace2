package group

// Raft keeps the members' logs alike, and checksums guard their files. Neither shows
// a member whose rows are wrong under good checksums, and as leader it would "mend"
// every region with them. So the leader has all members digest their rows through the
// log, and their answers carry the results. Each member judges only itself: if the other
// two agree against it, it gives up its data, as it would a damaged disk.
//
// A round follows each load of a checkpoint or snapshot, which is how wrong rows
// get in, and comes before each audit of the regions.

import (
	"fmt"
	"time"
)

// roundPause is the rest after a round, in which the members' digests arrive.
const roundPause = 2 * time.Second

// Digest sums up a machine's state in one round. Round is zero if there has been none.
type Digest struct{ Round, Sum uint64 }

// comparison is what a node knows of the comparisons of one group. It outlives a member.
type comparison struct {
	auditAt     time.Duration
	auditWanted bool
	// outvotedIn is the last round in which this node's rows were found wrong, and outvoted counts such rounds.
	outvotedIn, outvoted uint64
	outvotedAt           time.Duration
	// disagreeing names the nodes whose last digests differ from this one's, with no majority to say who is right.
	disagreeing []string
}

// Audit compares the members of each group that this node leads. Where another
// member agrees with it, it then tells the machine to audit what it feeds.
func (n *Node) Audit() {
	for _, g := range n.groups {
		g.auditWanted = g.auditWanted || g.member != nil && g.member.reign != nil
	}
}

// compare begins a round, if this member leads and one is due.
func (m *member) compare(now time.Duration) {
	r := m.reign
	if every := m.node.options.AuditEvery; every > 0 && now >= m.auditAt {
		m.auditAt, m.auditWanted = now+every, m.auditWanted || r != nil
	}
	switch {
	case r == nil || !r.leased:
	case m.condition.Digesting:
		r.compareAt = now + roundPause
	case now >= r.compareAt && (m.auditWanted || m.anyUncompared(now)):
		round := 1 + m.node.options.Random.Uint64N(1<<52)
		if r.compareAt = now + roundPause; m.auditWanted {
			r.auditAfter = round
		}
		var entry []byte
		m.onMachine(func(time.Duration) { entry = m.machine.BeginDigest(round) }, func(now time.Duration) {
			if m.reign == r {
				_ = m.propose(now, entry, nil) // what called for the round will call for another
			}
		})
	}
}

// uncompared reports whether the member is up to date with rows that no round has covered.
func (m *member) uncompared() bool {
	return m.raft != nil && m.currentAsOf > 0 && m.condition.Digest.Round == 0 && !m.condition.Digesting
}

func (m *member) anyUncompared(now time.Duration) bool {
	found := m.uncompared()
	for _, s := range m.known.Seats {
		found = found || m.seated(now, s.Node) && m.answers[s.Node].Uncompared
	}
	return found
}

// judge holds the member's last digest against those of the other voters.
func (m *member) judge(now time.Duration) {
	own := m.condition.Digest
	if own.Round == 0 {
		return
	}
	var agreeing, awaited int
	var others []string
	var sums []uint64
	for _, s := range m.known.Seats {
		switch a := m.answers[s.Node]; {
		case !s.Voter || !m.up(now, s.Node) || a.ID != s.ID:
		case a.Digest.Round != own.Round:
			awaited++
		case a.Digest == own:
			agreeing++
		default:
			others, sums = append(others, s.Node), append(sums, a.Digest.Sum)
		}
	}
	switch {
	case agreeing > 0:
		m.disagreeing = nil
		m.endAudit(own.Round, m.machine.Audit)
	case len(sums) == 2 && sums[0] == sums[1]:
		m.outvotedIn, m.outvoted, m.outvotedAt, m.disagreeing = own.Round, m.outvoted+1, now, nil
		m.auditWanted = true // for when it leads again
		m.vacate(fmt.Sprintf("its rows differ from those of %s, which agree", list(others)))
	case len(others) > 0 && awaited == 0:
		if m.disagreeing == nil {
			m.log.Error("the members' rows differ, and no two agree", "others", others)
		}
		m.disagreeing = others
		m.endAudit(own.Round, func() {})
	}
}

// endAudit runs outcome on the machine's lane, if an audit was waiting for this round.
func (m *member) endAudit(round uint64, outcome func()) {
	if r := m.reign; r != nil && r.auditAfter == round {
		r.auditAfter, m.auditWanted = 0, false
		m.onMachine(func(time.Duration) { outcome() }, nil)
	}
}

// rememberOutvoted is how long a node warns that it gave up wrong rows.
const rememberOutvoted = time.Hour

// divergence says what the comparisons have found, or is empty.
func (g *group) divergence(now time.Duration) string {
	switch {
	case g.disagreeing != nil:
		return fmt.Sprintf("its rows differ from those of %s, and no two members agree, so the regions are not audited: "+
			"start any member that is down, or else publish the model again", list(g.disagreeing))
	case g.outvoted > 0 && now-g.outvotedAt < rememberOutvoted:
		return "its rows differed from the other two members' under good checksums, so it gave them up for theirs: check this machine's memory and disk"
	}
	return ""
}
