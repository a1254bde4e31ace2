// Package loan lets a relay spend the budget of a sibling that cannot.
//
// Each of a region's relays owns a share of the links out of it, and has
// one possible borrower: the relay that takes over its partitions. Two relays alone cannot tell a
// dead sibling from one that is cut off and still sending, so the origin node that
// leads group 0 is a witness. It and the borrower are the share's two voters:
//
//   - the owner may spend its share while the witness or its borrower backs it;
//   - the borrower may spend it while the witness and the borrower itself both back that.
//
// A voter never backs both at once, and each pair of those conditions has a
// voter in common. So a share has at most one spender, whatever is cut or paused.
//
// Backing answers a ping, and lasts for a [Term] from when that was sent, on the
// pinger's clock. The voter counts from when it arrived, which is later.
package loan

import "time"

const (
	// Term spans a long round trip, and the waits for a ping and for its answer.
	Term = 2 * time.Second
	// Bond is how long a voter is held to its word, with a margin for the clocks' rates.
	Bond = Term + Term/100

	// Kept is the part of its share that a relay needs no backing for, and never
	// lends. It is enough to acknowledge a little more than its share of the link the other way.
	Kept = 1.0 / 10
)

type party uint8

const (
	unknown party = iota
	owner
	borrower
)

// Vote is one voter's word on one share.
type Vote struct {
	backed party
	until  time.Duration
	// wanted is when the owner last asked.
	wanted time.Duration
}

// NewVote returns the vote of a node that became a voter at some time. It backs
// nobody until all that an earlier voter, or its own last life, promised has lapsed.
func NewVote(since time.Duration) *Vote { return &Vote{until: since + Bond, wanted: since} }

// ForOwner reports whether the voter backs a request that came from the owner at some time.
func (v *Vote) ForOwner(asked time.Duration) bool {
	v.wanted = max(v.wanted, asked)
	return v.back(owner, asked)
}

// ForBorrower is the same for the borrower, which comes second.
func (v *Vote) ForBorrower(asked time.Duration) bool {
	return asked >= v.wanted+Bond && v.back(borrower, asked)
}

func (v *Vote) back(asker party, asked time.Duration) bool {
	if v.backed != asker && asked < v.until {
		return false
	}
	v.backed, v.until = asker, max(v.until, asked+Bond)
	return true
}
