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
type past struct {
	position history.Position
	// termEnded says that a later term than the position's has begun, and has issued no version yet.
	termEnded bool
	// live says that a version was issued after this member had been confirmed, and so was not replayed from its disk.
	live bool
	// runs is the newest versions, in rising order.
	runs []run
	// damaged says that a check has failed; see damage.go.
	damaged bool
}

// run is some consecutive versions, all of which were issued.
type run struct {
	first, last row.Version
	sum         history.Sum
}

func newRun(first, last row.Version) run {
	return run{first, last, history.Sum(0).With(uint64(first), uint64(last))}
}

// run is the only way to read one. There are too many to check them all on each use.
func (p *past) run(i int) run {
	r := p.runs[i]
	p.damaged = p.damaged || r != newRun(r.first, r.last)
	return r
}

func (p *past) addToRuns(version row.Version) {
	if n := len(p.runs); n > 0 {
		if newest := p.run(n - 1); newest.last+1 == version {
			p.runs[n-1] = newRun(newest.first, version)
			return
		}
	}
	p.runs = append(p.runs[max(0, len(p.runs)+1-maxRuns):], newRun(version, version))
}

// covers is history.Position.Covers for a mark. A mark's version was issued, so it cannot lie in a gap.
func (p *past) covers(mark history.Claim) bool {
	if !p.position.Covers(mark) {
		return false
	}
	if mark.Version < p.position.Restamped || len(p.runs) == 0 || mark.Version < p.run(0).first {
		return true
	}
	at := sort.Search(len(p.runs), func(i int) bool { return p.run(i).last >= mark.Version })
	return at < len(p.runs) && p.run(at).first <= mark.Version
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
	Keys []Key    `json:",omitempty"`
	// Register is nil if the log has had no entry for it.
	Register map[string]Registration `json:",omitzero"`
}

// Issue follows each version that the log issues. It must come before any copy takes that version.
func (l *Refusals) Issue(terms history.History, version row.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replace(history.Position{History: terms, Highest: version}, l.keys)
	l.past.addToRuns(version)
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
	var previous row.Version
	for i := range l.past.runs {
		r := l.past.run(i)
		saved.Runs = append(saved.Runs, uint64(r.first-previous), uint64(r.last-r.first))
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
	l.replace(position, saved.Keys)
	var previous row.Version
	for rest := saved.Runs; len(rest) >= 2; rest = rest[2:] {
		first := previous + row.Version(rest[0])
		previous = first + row.Version(rest[1])
		l.past.runs = append(l.past.runs, newRun(first, previous))
	}
}
