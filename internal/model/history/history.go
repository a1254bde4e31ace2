// Package history tells whether two copies have followed the same log.
//
// Versions cannot. They follow wall clocks, so a group that is restored from a backup may issue
// the very versions that it has lost. Nor can Raft's terms, whose numbers it uses again. So each
// leader's term gets a random id, like an entry of Couchbase's failover log:
//
//	the lost log:      a: 100 101 | b: 250 251       <- a region is here
//	the restored log:  a: 100 101 | c: 250 251 252
//
// A term issues one run of versions, on top of one past. So if two copies agree on
// which term issued the lower of their highest versions, then one is simply behind the other.
package history

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// MaxTerms is how many terms a history keeps. A copy that has missed more cannot be judged, and is not fed until an override.
const MaxTerms = 4096

// Term is a leader's term that has issued versions. An override, a resume or a receipt's point begins one too. The zero Term is an unknown one.
type Term struct {
	ID uint64
	// After is the group's last version before the term began.
	After row.Version
}

// History is the newest terms of a log. It is empty where the versions came from older software.
// It is a value: no method changes it.
type History struct {
	// Terms is in order, with none left out.
	Terms []Term `json:",omitempty"`
	// Restamped is the version of the log's last override, or zero.
	Restamped row.Version `json:",omitempty"`
	// Resumes outlast their terms.
	Resumes Resumes `json:",omitempty"`
}

// Begin returns the history with one more term.
func (h History) Begin(term Term) History {
	h.Terms = newest(slices.Concat(h.Terms, []Term{term}))
	return h
}

// Rename returns the history with another id for one of its terms.
func (h History) Rename(old, id uint64) History {
	h.Terms = slices.Clone(h.Terms)
	if at := slices.IndexFunc(h.Terms, func(term Term) bool { return term.ID == old }); at >= 0 {
		h.Terms[at].ID = id
	}
	return h
}

// Join returns a later part of a history, with as much of h as leads up to it.
func (h History) Join(later History) History {
	if len(later.Terms) > 0 {
		if at := slices.Index(h.Terms, later.Terms[0]); at > 0 {
			later.Terms = newest(slices.Concat(h.Terms[:at], later.Terms))
		}
	}
	later.Resumes = later.Resumes.withThoseBefore(later.Restamped, h.Resumes)
	return later
}

func newest(terms []Term) []Term { return terms[max(0, len(terms)-MaxTerms):] }

// begunBefore counts the terms that had begun when a version was issued.
func (h History) begunBefore(version row.Version) int {
	count := len(h.Terms)
	for count > 0 && h.Terms[count-1].After >= version {
		count--
	}
	return count
}

// TermOf returns the term that issued a version, if the history reaches back so far.
func (h History) TermOf(version row.Version) Term {
	if count := h.begunBefore(version); count > 0 {
		return h.Terms[count-1]
	}
	return Term{}
}

// Position is how far a copy has got, and by which history.
type Position struct {
	History
	// Highest is the highest version that the copy has had, in a row, a frontier or a mark.
	Highest row.Version
}

// At returns the position of a copy that has followed the history up to a version. It says nothing of later ones.
func (h History) At(highest row.Version) Position {
	h.Terms = h.Terms[:h.begunBefore(highest)]
	if h.Restamped > highest {
		h.Restamped = 0
	}
	return Position{History: h, Highest: highest}
}

// Term returns the term that issued the highest version.
func (p Position) Term() Term { return p.TermOf(p.Highest) }

// Since leaves out the terms that had ended before a version.
func (p Position) Since(version row.Version) Position {
	p.Terms = p.Terms[max(0, p.begunBefore(version)-1):]
	return p
}

// termsAcrossAnOverride is how far back a copy's fork with an overridden log is looked for.
const termsAcrossAnOverride = 16

// For is Since, for a copy that will join the terms to its own. If an override has come since that copy's
// highest version, it may be on a lost log, and only earlier terms can show where the two meet.
func (p Position) For(highest row.Version) Position {
	kept := len(p.Since(highest).Terms)
	if highest < p.Restamped {
		kept = min(kept+termsAcrossAnOverride, len(p.Terms))
	}
	p.Terms = p.Terms[len(p.Terms)-kept:]
	return p
}

// MayFeed reports whether a copy at p may feed, vouch for and audit another. It may unless they are
// known to have followed different logs, or p has forgotten the other's term. Even then it may if an override has put all of p's rows above the other's.
func (p Position) MayFeed(receiver Position) bool {
	shared := min(p.Highest, receiver.Highest)
	ours, theirs := p.TermOf(shared), receiver.TermOf(shared)
	// A history that is not full lacks only the terms of an older version of Freshet, or those that its reader had no need of.
	unrecorded := theirs == Term{} || ours == Term{} && len(p.Terms) < MaxTerms
	return ours == theirs || unrecorded || receiver.Highest < p.Restamped
}
