package group

// Raft keeps the members' logs alike, and checksums guard their files. Neither shows
// a member whose rows are wrong under good checksums, and as leader it would "repair"
// every region with them. So the leader has all members digest their rows through the
// log, and their answers carry the results. Each member judges only itself: if the other
// two agree against it, it quarantines its rows and rejoins.
//
// A comparison follows each load of a checkpoint or snapshot, which is how wrong rows
// get in, and comes before each audit of the regions. A member that has just copied
// its rows from another proves nothing by agreeing with it, so those two are no majority.
//
// A member's rows are unverified, and kept from regions and readers, from a load until another member has agreed
// with them, and while they are known to differ with no other on their side. It takes publishes meanwhile.

import (
	"fmt"
	"slices"
	"time"
)

const (
	// comparisonPause is the rest after a comparison, in which the members' digests arrive.
	comparisonPause = 2 * time.Second
	// disputePause is the rest while members differ. Publishes may have replaced the rows in question since.
	disputePause = 10 * time.Second
	// Each time that an audit needs another comparison it waits twice as long for slow members, by up to mostAuditPatience.
	mostAuditPatience = 10 * time.Minute
)

// Digest sums up a machine's state in one comparison. Comparison is zero if there has been none.
type Digest struct {
	Comparison uint64 `json:"Round"`
	Sum        uint64
}

// comparison is what a node knows of the comparisons of one group. It outlives a member.
type comparison struct {
	auditAt     time.Duration
	auditWanted bool
	// outvotedIn is the last comparison in which this node's rows were found wrong, and outvoted counts such comparisons.
	outvotedIn, outvoted uint64
	outvotedAt           time.Duration
	// reloads counts the times that the node found by itself that memory had damaged its rows.
	reloads    uint64
	reloadedAt time.Duration
	// disagreeing names the nodes whose last digests differ from this one's, with no majority to say who is right.
	disagreeing []string
}

// rowCheck is one member's part in the comparisons.
type rowCheck struct {
	member *member

	// copiedFrom is the node whose snapshot it loaded, until some other has agreed with its rows.
	copiedFrom string
	// loaded says that its rows came from a checkpoint or a snapshot, and that no other member has agreed with them since.
	loaded bool
}

// Audit compares the members of each group that this node leads. Where another
// member agrees with it, it then tells the machine to audit what it feeds.
func (n *Node) Audit() {
	for _, g := range n.groups {
		g.auditWanted = g.auditWanted || g.member != nil && g.member.leadership != nil
	}
}

// compare begins a comparison, if this member leads and one is due.
func (c *rowCheck) compare(now time.Duration) {
	m := c.member
	r := m.leadership
	if every := m.node.options.AuditEvery; every > 0 && now >= m.auditAt {
		m.auditAt, m.auditWanted = now+every, m.auditWanted || r != nil
	}
	switch {
	case r == nil || !r.leased:
	case m.condition.Digesting:
		r.compareAt, r.recompareAt = now+comparisonPause, now+disputePause
	case now >= r.compareAt && (c.auditNeedsComparison(now) || c.anyUncompared(now) || c.unverified() && now >= r.recompareAt):
		comparison := 1 + m.node.options.Random.Uint64N(1<<52)
		r.compareAt, r.recompareAt = now+comparisonPause, now+disputePause
		if m.auditWanted && r.auditAfter != 0 {
			r.auditPatience = min(2*r.auditPatience+disputePause, mostAuditPatience)
		}
		if m.auditWanted {
			r.auditAfter = comparison
		}
		var entry []byte
		m.onMachine(func(time.Duration) { entry = m.machine.BeginDigest(comparison) }, func(now time.Duration) {
			if m.leadership == r {
				_ = m.propose(now, entry, nil) // what called for the comparison will call for another
			}
		})
	}
}

// auditNeedsComparison gives slow members longer than comparisonPause to end an audit's comparison. Only their digests of the latest one count.
func (c *rowCheck) auditNeedsComparison(now time.Duration) bool {
	r := c.member.leadership
	return c.member.auditWanted && (r.auditAfter == 0 || now >= r.recompareAt+r.auditPatience)
}

// unverified reports whether nothing may be fed or read from the member's rows.
func (c *rowCheck) unverified() bool { return c.loaded || c.member.disagreeing != nil }

// tellUnverified follows the start of a leadership, and each change of mind.
func (c *rowCheck) tellUnverified() {
	unverified := c.unverified()
	c.member.onMachine(func(time.Duration) { c.member.machine.SetUnverified(unverified) }, nil)
}

// uncompared reports whether the member is up to date with rows that no comparison has covered.
// It says so in the middle of one too. A leader that is in that comparison takes no notice, and one that sat it out will never end it.
func (c *rowCheck) uncompared() bool {
	m := c.member
	return m.phase == running && m.confirmations.currentAsOf > 0 && m.condition.Digest.Comparison == 0
}

// aheadOfLeader reports whether the member's rows are unverified after a comparison that its leader has not ended, and may have sat out.
func (c *rowCheck) aheadOfLeader() bool {
	m := c.member
	if !c.loaded || m.phase != running || m.leader == 0 || m.leadership != nil {
		return false
	}
	node, _ := m.nodeOf(m.leader)
	leader, own := m.answers[node], m.condition.Digest.Comparison
	return own != 0 && !m.condition.Digesting && leader.Digest.Comparison != own
}

func (c *rowCheck) anyUncompared(now time.Duration) bool {
	m := c.member
	found := c.uncompared()
	for _, s := range m.known.Seats {
		found = found || m.seated(now, s.Node) && m.answers[s.Node].Uncompared
	}
	return found
}

// comparisonAwaited reports whether another member has finished no comparison since it started, and so may not be ready.
func (c *rowCheck) comparisonAwaited(now time.Duration) bool {
	m := c.member
	return slices.ContainsFunc(m.known.Seats[:], func(s seat) bool {
		return s.Node != m.name() && m.seated(now, s.Node) && m.answers[s.Node].Digest.Comparison == 0
	})
}

// digestVotes is how the other voters' digests stand to a member's.
type digestVotes struct {
	// vouched: one agrees, and neither has its rows from the other.
	vouched bool
	// agreed: one agrees, whether or not.
	agreed bool
	// awaited: one that is up has no digest of the comparison.
	awaited   bool
	differing []string
	// absent names those that differed when they were last up.
	absent []string
}

func (c *rowCheck) gatherDigestVotes(now time.Duration) (v digestVotes) {
	m := c.member
	own := m.condition.Digest
	for _, s := range m.known.Seats {
		switch a := m.answers[s.Node]; {
		case s.Voter && !m.up(now, s.Node) && slices.Contains(m.disagreeing, s.Node):
			v.absent = append(v.absent, s.Node)
		case !s.Voter || !m.up(now, s.Node) || a.ID != s.ID:
		case a.Digest.Comparison != own.Comparison:
			v.awaited = true
		case a.Digest != own:
			v.differing = append(v.differing, s.Node)
		case s.Node != c.copiedFrom:
			c.copiedFrom = ""
			v.agreed = true
			v.vouched = v.vouched || a.CopiedFrom != m.name()
		default:
			v.agreed = true
		}
	}
	return v
}

// majority reports whether two other nodes agree, each by itself.
func (c *rowCheck) majority(nodes []string) bool {
	if len(nodes) < 2 {
		return false
	}
	a, b := c.member.answers[nodes[0]], c.member.answers[nodes[1]]
	return a.Digest == b.Digest && a.CopiedFrom != nodes[1] && b.CopiedFrom != nodes[0]
}

// judge holds the member's last digest against those of the other voters.
func (c *rowCheck) judge(now time.Duration) {
	m := c.member
	comparison := m.condition.Digest.Comparison
	if comparison == 0 {
		return
	}
	wasUnverified := c.unverified()
	switch v := c.gatherDigestVotes(now); {
	case v.vouched:
		m.disagreeing, c.loaded = nil, false
		c.endAudit(comparison, m.machine.Audit)
	case c.majority(v.differing) && m.saving: // a later answer will call again
	case c.majority(v.differing):
		m.outvotedIn, m.outvoted, m.outvotedAt, m.disagreeing = comparison, m.outvoted+1, now, nil
		m.auditWanted = true // for when it leads again
		m.quarantine(fmt.Sprintf("its rows differ from those of %s, which agree", list(v.differing)), true, m.last.Index)
	case !v.awaited:
		if m.disagreeing == nil && v.differing != nil {
			m.log.Error("the members' rows differ, and there is no majority", "others", v.differing)
		}
		m.disagreeing = append(v.differing, v.absent...)
		// After an override the only other rows may be a copy of these, and nothing better is to be had.
		c.loaded = c.loaded && !(v.agreed && m.disagreeing == nil)
		c.endAudit(comparison, func() {})
	}
	if m.leadership != nil && c.unverified() != wasUnverified {
		c.tellUnverified()
	}
}

// endAudit runs outcome on the machine's lane, if an audit was waiting for this comparison.
func (c *rowCheck) endAudit(comparison uint64, outcome func()) {
	m := c.member
	if r := m.leadership; r != nil && r.auditAfter == comparison {
		r.auditAfter, r.auditPatience, m.auditWanted = 0, 0, false
		m.onMachine(func(time.Duration) { outcome() }, nil)
	}
}

// rememberOutvoted is how long a node warns that it gave up wrong rows.
const rememberOutvoted = time.Hour

// divergence says what the comparisons have found, or is empty.
func (g *group) divergence(now time.Duration) string {
	switch {
	case g.disagreeing != nil:
		return fmt.Sprintf("its rows differ from those of %s, and there is no majority, so it feeds no region and answers no read: "+
			"start any member that is down, or else publish the model again", list(g.disagreeing))
	case g.outvoted > 0 && now-g.outvotedAt < rememberOutvoted:
		return "its rows differed from the other two members' under good checksums, so it gave them up for theirs: check this machine's memory and disk"
	case g.reloads > 0 && now-g.reloadedAt < rememberOutvoted:
		return "it found damaged rows in memory, and loaded them from its disk again: check this machine's memory"
	}
	return ""
}
