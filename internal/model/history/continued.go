package history

// A leader begins a further term for each point of a receipt, so that a copy's terms alone show that it has the receipt's rows.
// Such a term *continues* the one before it. The two share a part of their ids.

import "time"

const (
	// leaderBits are the shared part. The lowest bit is not among them, since it says whether a term follows a restart.
	leaderBits = 1<<24 - 2
	// spareTerms may begin in as many hours. Beyond those a term is continued once an hour, so a history still lasts for two months.
	spareTerms = MaxTerms / 2
)

// Continuation makes a random number into the id of a term that continues this one.
func (t Term) Continuation(random uint64) uint64 { return random&^leaderBits | t.ID&leaderBits | 1 }

// Continues reports whether a term was begun by the leader of the one before it.
func (t Term) Continues(before Term) bool { return areOfOneLeader(t, before) }

// areOfOneLeader reports whether two different terms lead back to one term through continuations.
func areOfOneLeader(a, b Term) bool {
	difference := a.ID ^ b.ID
	return difference&leaderBits == 0 && difference > leaderBits
}

// HasRoomToContinue reports whether the newest term may be continued. Without a limit, many loads would soon push out the term of a copy that is away.
func (p Position) HasRoomToContinue() bool {
	beganHoursAgo := func(terms int) bool {
		return p.Highest.Time().Sub(p.Terms[len(p.Terms)-terms].After.Time()) >= time.Duration(terms)*time.Hour
	}
	return len(p.Terms) < spareTerms || beganHoursAgo(spareTerms) || beganHoursAgo(1)
}
