package history

import "github.com/larkfeed/freshet/internal/model/row"

// Claim says that a term once issued a version. It is all that a node must remember, or
// tell another, to show later that a log has lost something. The zero Claim says nothing.
type Claim struct {
	// Term is the term's id, or zero if the version came from older software.
	Term    uint64
	Version row.Version
}

// Seal is a claim in the origin's own words. Only a member of the group can make its MAC, or check it.
type Seal struct {
	Claim
	// Tag tells two futures of the term apart; see package lineage. The MAC covers it. It is zero in older seals.
	Tag uint64 `json:",omitempty"`
	// MAC is zero if the group had no key yet.
	MAC uint64
}

// Seals is what a relay has been told of one group: by an origin node itself, and by other relays, which may lie.
type Seals struct {
	Direct, PassedOn Seal
	// Unsealed says that the relay may have versions above Direct that came without a seal. Only an older folder sets it.
	Unsealed bool `json:",omitempty"`
}

// ClaimOf returns the claim that this history issued a version.
func (h History) ClaimOf(version row.Version) Claim {
	return Claim{Term: h.TermOf(version).ID, Version: version}
}

// Covers reports whether a copy at p has come as far as a claim by the same log, or has passed an override above it.
// So a claim that shows a loss is settled by either remedy: the origin's newer folders, or an override.
func (p Position) Covers(claim Claim) bool {
	switch {
	case claim.Version == 0 || claim.Version < p.Restamped:
		return true
	case claim.Version > p.Highest:
		return false
	case claim.Term == 0 || p.TermOf(claim.Version) == Term{} && len(p.Terms) < MaxTerms:
		return true // an older version of Freshet did not record that term
	}
	return p.TermOf(claim.Version).ID == claim.Term
}
