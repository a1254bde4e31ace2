package group

import "time"

// A former leader's kernel may go on sending for some seconds, and its successor must leave
// room for that on the links; see package budget. So a leader needs to know how many came just before it.

// successionMemory outlasts a lease, and the time for which a kernel resends.
const successionMemory = 10 * time.Second

// succession is when a member learnt of each recent term, oldest first.
type succession []termStart

type termStart struct {
	term uint64
	at   time.Duration
}

func (s *succession) note(now time.Duration, term uint64) {
	if n := len(*s); n == 0 || (*s)[n-1].term != term {
		*s = append(*s, termStart{term, now})
	}
	for len(*s) > 1 && (*s)[1].at <= now-successionMemory {
		*s = (*s)[1:]
	}
}

// before bounds how many of some candidates have lately led, before the leader of some term. A term has one
// leader at most. A member that learnt of a term late, or has only just started, counts too many and never too few.
func (s succession) before(now time.Duration, term uint64, candidates int) int {
	oldest := founding.Term + 1
	for _, start := range s {
		if start.at <= now-successionMemory {
			oldest = max(oldest, start.term)
		}
	}
	return int(min(term-min(oldest, term), uint64(candidates)))
}

// otherRecentVoters bounds how many other nodes can lately have led: the other voters, and one that has left. See moveHeldUp.
func (e *election) otherRecentVoters(now time.Duration) int {
	if e.departureAt > 0 && now-e.departureAt < successionMemory {
		return seats
	}
	return seats - 1
}

// FormerLeaders returns the most other nodes that may lately have led any one of the groups which this node leads.
func (n *Node) FormerLeaders(now time.Duration) (most int) {
	for _, g := range n.groups {
		if m := g.member; m != nil && m.leadership != nil {
			most = max(most, m.election.succession.before(now, m.leadership.term, m.election.otherRecentVoters(now)))
		}
	}
	return most
}
