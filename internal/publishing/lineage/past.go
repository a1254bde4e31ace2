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
	// runs is the newest versions, in rising order.
	runs []run
	tags versionTags
	// hash covers the term's entries that have taken a version. It is zero if this member has not followed the term from its start.
	hash history.Thrice[uint64]
	// damaged says that a check has failed; see damage.go.
	damaged bool
}

// run is some consecutive versions of one term, all of which were issued.
type run struct {
	first, last row.Version
	tag         halfTag
	sum         history.Sum
}

func newRun(first, last row.Version, tag halfTag) run {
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
		if !term.Continues(p.position.Term()) {
			p.tags.secondsLed = 0
		}
	}
	hash = nextHash(hash, version, entryHash)
	p.hash = history.Keep(hash)
	if hash != 0 {
		p.tags.list = append(p.tags.list, newTaggedVersion(version, versionTagOf(hash)))
	}
	if n := len(p.runs); n > 0 && !beginsTerm {
		if newest := p.run(n - 1); newest.last+1 == version {
			p.runs[n-1] = newRun(newest.first, version, newest.tag)
			return
		}
	}
	p.runs = append(p.runs[max(0, len(p.runs)+1-maxRuns):], newRun(version, version, runTagOf(hash)))
	if !p.beginsSecond(len(p.runs) - 1) {
		return
	}
	if p.tags.secondsLed = min(p.tags.secondsLed+1, recentSeconds); p.tags.secondsLed == recentSeconds {
		p.tags.recentFrom = p.startOfRecentSeconds()
	}
}

// beginsSecond reports whether a run is the first of its second. A load and a recall each begin a further one.
func (p *past) beginsSecond(i int) bool {
	return i == 0 || p.run(i).first.Time().Unix() != p.run(i-1).last.Time().Unix()
}

func (p *past) startOfRecentSeconds() row.Version {
	at := len(p.runs)
	for seconds := 0; seconds < recentSeconds && at > 0; {
		if at--; p.beginsSecond(at) {
			seconds++
		}
	}
	return p.run(at).first
}

// find returns as much of a version's tag as is known. inGap says that the log has provably not issued it.
func (p *past) find(version row.Version) (tag Tag, inGap bool) {
	if len(p.runs) == 0 || version < p.run(0).first {
		return tagOf(0, p.tags.of(version)), false
	}
	at := len(p.runs) - 1
	if version < p.run(at).first {
		at = sort.Search(at, func(i int) bool { return p.run(i).last >= version })
	}
	if r := p.run(at); r.first <= version && version <= r.last {
		return tagOf(r.tag, p.tags.of(version)), false
	}
	return 0, true
}

// covers is history.Position.Covers for a mark, with its tag or zero. A mark's version was issued, so it cannot lie in a gap.
func (p *past) covers(mark history.Claim, theirs Tag) bool {
	return p.position.Covers(mark) && (mark.Version < p.position.Restamped || !p.contradicts(mark.Version, theirs))
}

func (p *past) contradicts(version row.Version, theirs Tag) bool {
	own, inGap := p.find(version)
	return inGap || own.differs(theirs)
}

// forgotten reports whether a version is from before the oldest term that the log remembers.
func (p *past) forgotten(version row.Version) bool {
	return len(p.position.Terms) > 0 && version <= p.position.Terms[0].After
}

// Saved is the part of Refusals that a group's image keeps.
type Saved struct {
	Witnesses []Witness `json:",omitempty"`
	// Runs has the first and the last version of each run, each less the number before it.
	Runs []uint64 `json:",omitempty"`
	// RunTags has one for each run. Older images have Tags, which are their high 16 bits, or neither.
	RunTags []uint32 `json:",omitempty"`
	Tags    []uint16 `json:",omitempty"`
	// VersionTags is from versionTags.encode, and RecentFrom is versionTags.recentFrom.
	VersionTags []byte      `json:",omitempty"`
	RecentFrom  row.Version `json:",omitempty"`
	// Hash is past.hash.
	Hash uint64 `json:",omitempty"`
	Keys []Key  `json:",omitempty"`
	// NoShortSeals says that none of the keys is from software that made short seals.
	NoShortSeals bool `json:",omitempty"`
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
	l.past.tags.trimIfDue(l.register)
	if terms.SharesMemory(l.past.position.History) {
		l.advance(version)
	} else {
		l.replace(history.Position{History: terms, Highest: version}, l.keys)
	}
	l.past.termEnded = false
	if l.start.endingTerm != 0 && l.past.position.Term().ID == l.start.endingTerm {
		l.start.state, l.start.endingTerm = Witnessed, 0
	}
}

// History returns the log's terms, its resumes and its last override.
func (l *Refusals) History() history.History {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.past.position.History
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
	saved.Hash, saved.NoShortSeals = l.past.hash.Get(), !l.takesShortSeals
	saved.VersionTags, saved.RecentFrom = l.past.tags.encode(), l.past.tags.recentFrom
	var previous row.Version
	for i := range l.past.runs {
		r := l.past.run(i)
		saved.Runs = append(saved.Runs, uint64(r.first-previous), uint64(r.last-r.first))
		saved.RunTags = append(saved.RunTags, uint32(r.tag))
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
	l.past, l.sealing, l.sum, l.newestSum, l.recorded = past{}, sealing{}, 0, 0, saved.Witnesses
	l.register, l.registrar = maps.Clone(saved.Register), registrar{}
	l.past.hash, l.takesShortSeals = history.Keep(saved.Hash), len(saved.Keys) > 0 && !saved.NoShortSeals
	l.past.tags = versionTags{list: decodeTags(saved.VersionTags), recentFrom: saved.RecentFrom}
	var previous row.Version
	for i := range len(saved.Runs) / 2 {
		first := previous + row.Version(saved.Runs[2*i])
		previous = first + row.Version(saved.Runs[2*i+1])
		var tag halfTag
		if i < len(saved.RunTags) {
			tag = halfTag(saved.RunTags[i])
		} else if i < len(saved.Tags) {
			tag = halfTag(saved.Tags[i]) << 16
		}
		l.past.runs = append(l.past.runs, newRun(first, previous, tag))
	}
	l.replace(position, saved.Keys)
}
