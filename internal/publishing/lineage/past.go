package lineage

import (
	"maps"
	"slices"
	"sort"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// maxRuns is how many runs of versions a group remembers. A busy group begins one each second, so that is 18 hours.
const maxRuns = 1 << 16

// past is what a group's log has issued.
//
// Terms tell two logs apart only if the second began with an election. Machines that are rolled back while
// they run go on in the same term. But a version begins with the second in which it was issued, so
// the restored log has a gap where the lost one had versions. That is why the runs are kept.
// If the clocks went back too there is no gap, but the runs' tags differ; see futures.go.
type past struct {
	position history.Position
	// termEnded says that a later term than the position's has begun, and has issued no version yet.
	termEnded bool
	// live says that a version was issued after this member had been confirmed, and so was not replayed from its disk.
	live bool
	// runs is the newest versions, in rising order.
	runs []run
	// recent has the fine tags of the very newest.
	recent recent
	// hash covers the term's entries that have taken a version. It is zero if this member has not followed the term from its start.
	hash history.Thrice[uint64]
	// damaged says that a check has failed; see damage.go.
	damaged bool
}

// run is some consecutive versions of one term, all of which were issued.
type run struct {
	first, last row.Version
	tag         Tag
	sum         history.Sum
}

func newRun(first, last row.Version, tag Tag) run {
	return run{first, last, tag, history.Sum(tag).With(uint64(first), uint64(last))}
}

// run is the only way to read one. There are too many to check them all on each use.
func (p *past) run(i int) run {
	r := p.runs[i]
	p.damaged = p.damaged || r != newRun(r.first, r.last, r.tag)
	return r
}

// add records a version, which an entry with some hash has taken.
func (p *past) add(term history.Term, beginsTerm bool, version row.Version, entryHash uint64) {
	hash := p.hash.Get()
	if beginsTerm {
		hash = term.ID
	}
	hash = nextHash(hash, version, entryHash)
	p.hash = history.Keep(hash)
	p.recent = p.recent.with(version, hash)
	if n := len(p.runs); n > 0 && !beginsTerm {
		if newest := p.run(n - 1); newest.last+1 == version {
			p.runs[n-1] = newRun(newest.first, version, newest.tag)
			return
		}
	}
	p.runs = append(p.runs[max(0, len(p.runs)+1-maxRuns):], newRun(version, version, tagOf(hash)))
}

// find returns the tag of a version, or zero if that is not known. inGap says that the log has provably not issued it.
func (p *past) find(version row.Version) (tag Tag, inGap bool) {
	if len(p.runs) == 0 || version < p.run(0).first {
		return 0, false
	}
	at := len(p.runs) - 1
	if version < p.run(at).first {
		at = sort.Search(at, func(i int) bool { return p.run(i).last >= version })
	}
	if r := p.run(at); r.first <= version && version <= r.last {
		return r.tag, false
	}
	return 0, true
}

// covers is history.Position.Covers for a mark, with its tags or zeros. A mark's version was issued, so it cannot lie in a gap.
func (p *past) covers(mark history.Claim, theirs tags) bool {
	return p.position.Covers(mark) && (mark.Version < p.position.Restamped || !p.contradicts(mark.Version, theirs))
}

func (p *past) contradicts(version row.Version, theirs tags) bool {
	own, inGap := p.find(version)
	return inGap || differ(own, theirs.run) || differ(p.recent.tagOf(version), theirs.fine)
}

// differ reports whether two tags are both known, and not the same.
func differ[T Tag | fineTag](a, b T) bool { return a != 0 && b != 0 && a != b }

// forgotten reports whether a version is from before the oldest term that the log remembers.
func (p *past) forgotten(version row.Version) bool {
	return len(p.position.Terms) > 0 && version <= p.position.Terms[0].After
}

// Saved is the part of Refusals that a group's image keeps.
type Saved struct {
	Witnesses []Witness `json:",omitempty"`
	// Runs has the first and the last version of each run, each less the number before it.
	Runs []uint64 `json:",omitempty"`
	// Tags has one for each run, and Hash is past.hash. Older images have neither.
	Tags []Tag  `json:",omitempty"`
	Hash uint64 `json:",omitempty"`
	Keys []Key  `json:",omitempty"`
	// Register is nil if the log has had no entry for it.
	Register map[string]Registration `json:",omitzero"`
}

// Issue follows each version that the log issues. It must come before any copy takes that version.
// entryHash is of the entry that takes it, and must be the same on every member.
func (l *Refusals) Issue(terms history.History, version row.Version, entryHash uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	term := terms.TermOf(version)
	beginsTerm := term.ID != 0 && term.After == l.past.position.Highest
	l.past.add(term, beginsTerm, version, entryHash)
	l.replace(history.Position{History: terms, Highest: version}, l.keys)
	l.past.termEnded = false
	l.past.live = l.past.live || l.confirmed.Get() != 0
	if l.start.overrideTerm != 0 && l.past.position.Term().ID == l.start.overrideTerm {
		l.start.state, l.start.overrideTerm = Witnessed, 0
	}
}

// EndTerm follows the entry with which a new leader names its term.
func (l *Refusals) EndTerm() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.past.termEnded = true
}

// Save returns what Load needs. Ask Damaged afterwards.
func (l *Refusals) Save() Saved {
	l.mu.Lock()
	defer l.mu.Unlock()
	saved := Saved{Witnesses: slices.Clone(l.recorded), Keys: slices.Clone(l.keys), Runs: make([]uint64, 0, 2*len(l.past.runs))}
	saved.Register = maps.Clone(l.register)
	saved.Hash = l.past.hash.Get()
	var previous row.Version
	for i := range l.past.runs {
		r := l.past.run(i)
		saved.Runs = append(saved.Runs, uint64(r.first-previous), uint64(r.last-r.first))
		saved.Tags = append(saved.Tags, r.tag)
		previous = r.last
	}
	return saved
}

// Load begins again, with a log that is at some position.
func (l *Refusals) Load(position history.Position, saved Saved) {
	l.Forget()
	l.SetLeading(false)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.past, l.sealing, l.sum, l.recorded = past{}, sealing{}, 0, saved.Witnesses
	l.register, l.registrar = maps.Clone(saved.Register), registrar{}
	l.past.hash = history.Keep(saved.Hash)
	var previous row.Version
	for i := range len(saved.Runs) / 2 {
		first := previous + row.Version(saved.Runs[2*i])
		previous = first + row.Version(saved.Runs[2*i+1])
		var tag Tag
		if i < len(saved.Tags) {
			tag = saved.Tags[i]
		}
		l.past.runs = append(l.past.runs, newRun(first, previous, tag))
	}
	l.replace(position, saved.Keys)
}
