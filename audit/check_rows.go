//go:build linux

package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// era is what each override or resume adds to the versions, or a multiple of it.
const era = 10_000_000_000_000_000

// handOver is the time allowed between a Reader accepting an answer and the audit noting it.
const handOver = 500 * time.Millisecond

// A write is one row of a batch.
type write struct {
	*Batch
	hash     uint64
	version  uint64 // Zero while unknown: there was no acknowledgement, and no reader has seen it.
	acked    bool
	fencedAt moment // From when its epoch was replaced, or stopped by a rollback, so that it can no longer land.
}

// A fact is that a row had some value, or was deleted, at some version.
type fact struct {
	Seen
	sent    moment // It was not published before this.
	known   moment // It had been published by this: it was acknowledged, or seen.
	unsure  bool   // It may have been lost, with every copy that the origin had.
	resumed bool   // Nothing but a resume can have given the value this version.
}

func (v *findings) mayBeLost(from, to moment) bool {
	return slices.ContainsFunc(v.Losses, func(loss Span) bool { return to >= loss.From && from <= loss.To })
}

// find returns the place of the first fact whose version is at least the given one.
func (v *findings) find(row int32, version uint64) (int, bool) {
	return slices.BinarySearchFunc(v.facts[row], version, func(f fact, version uint64) int { return cmp.Compare(f.Version, version) })
}

func (v *findings) rounded(row int32) bool { return v.Tables[v.Rows[row].Table].Rounded }

// learnFromWriters makes a fact of each acknowledgement.
func (v *findings) learnFromWriters() {
	v.writes, v.facts = make([][]write, len(v.Rows)), make([][]fact, len(v.Rows))
	for _, b := range v.Batches {
		fencedAt := never
		for _, open := range v.Opens {
			// An override or a restore can lose an epoch, which the documents say.
			if open.Writer == b.Writer && open.Epoch > b.Epoch && !v.mayBeLost(open.Done-time.Second, open.Done) {
				fencedAt = min(fencedAt, open.Done)
			}
			if open.Writer == b.Writer && open.Epoch == b.Epoch {
				fencedAt = min(fencedAt, v.stoppedAt(open))
			}
		}
		for i, row := range b.Rows {
			w := write{Batch: b, hash: b.Hashes[i], fencedAt: fencedAt}
			if i < len(b.Versions) && b.Versions[i] != 0 {
				w.version, w.acked = b.Versions[i], true
				v.acknowledged++
				if b.Sent > fencedAt {
					v.breach("fencing", "%s was replaced or stopped at %s, but its publish of %s at %s was acknowledged", b.Writer, seconds(fencedAt), v.name(row), seconds(b.Sent))
				}
				v.learn(fact{Seen: Seen{row, w.version, w.hash}, sent: b.Sent, known: b.Done, unsure: v.mayBeLost(b.Sent, b.Done)})
			}
			v.writes[row] = append(v.writes[row], w)
		}
	}
}

func (v *findings) learn(f fact) {
	i, found := v.find(f.Row, f.Version)
	if !found {
		v.facts[f.Row] = slices.Insert(v.facts[f.Row], i, f)
		return
	}
	old := &v.facts[f.Row][i]
	if old.Hash != f.Hash || !v.rounded(f.Row) {
		v.breach("order", "two writes of %s were acknowledged under one version: %v and %v", v.name(f.Row), old.Seen, f.Seen)
	}
	old.sent, old.known, old.unsure = min(old.sent, f.sent), min(old.known, f.known), old.unsure || f.unsure
}

// learnFromReaders checks that each value that was seen had been published, with that version.
// A value with no acknowledgement must be from a publish whose outcome was unknown, or have its version from an override or a put-back.
func (v *findings) learnFromReaders() {
	for _, a := range v.Answers {
		for _, s := range a.Rows {
			if s.Hash == 0 {
				continue
			}
			i, found := v.find(s.Row, s.Version)
			if !found {
				v.explain(a, s)
			} else if f := &v.facts[s.Row][i]; f.Hash != s.Hash {
				v.breach("published", "%s answered %v for %s at %s, but that version is %v", v.Hosts[a.Host].Name, s, v.name(s.Row), seconds(a.Got), f.Seen)
			} else if f.sent > a.Got && !(v.rounded(s.Row) && (v.origin(a, s) != nil || v.loserBefore(a, s) != nil)) {
				v.breach("published", "%s answered %v for %s at %s, before it was sent", v.Hosts[a.Host].Name, s, v.name(s.Row), seconds(a.Got))
			} else {
				f.known = min(f.known, a.Got)
			}
		}
	}
	v.checkResumedVersions()
}

// checkResumedVersions checks that each version from a resume is still the row's first of its era, now that all answers are known.
func (v *findings) checkResumedVersions() {
	for row, facts := range v.facts {
		for i, f := range facts {
			if f.resumed && !v.isFirstOfEra(f.Seen) {
				v.breach("published", "%s was answered as %v, which only a resume explains, but that era had begun with %v", v.name(int32(row)), f.Seen, facts[i-1].Seen)
			}
		}
	}
}

func (v *findings) isFirstOfEra(s Seen) bool {
	i, _ := v.find(s.Row, s.Version)
	return i == 0 || v.facts[s.Row][i-1].Version/era < s.Version/era
}

// overriddenSince says whether an override, as opposed to a resume, came after a write.
func (v *findings) overriddenSince(w *write) bool {
	return slices.ContainsFunc(v.Overrides, func(end moment) bool { return w.Sent < end && !slices.Contains(v.Resumes, end) })
}

// mayBeRaised says whether an override or a resume that came after a write can have given its value the version of an answer.
// Each resume adds one era, and gives only the first version of that. After an override, a salvage may bring a value back under any.
func (v *findings) mayBeRaised(w *write, s Seen) bool {
	var resumes uint64
	for _, end := range v.Resumes {
		if w.Sent < end {
			resumes++
		}
	}
	for _, further := range v.FurtherResumes {
		if w.Sent < further.End && further.Group == v.Rows[s.Row].Partition%v.Groups {
			resumes++
		}
	}
	inReach := w.version == 0 || s.Version/era <= w.version/era+resumes
	return v.overriddenSince(w) || resumes > 0 && inReach && v.isFirstOfEra(s)
}

// mayHaveAnyVersion says whether a write may have landed under a version that nothing has told.
// A retry after a loss is a new publish. In a rounded table, one write may be known under two versions.
func (v *findings) mayHaveAnyVersion(w *write, row int32) bool {
	return w.version == 0 || v.mayBeLost(w.Sent, w.Done) || !w.acked && v.rounded(row)
}

// origin returns the write, if any, that a value with no acknowledged version came from.
func (v *findings) origin(a Answer, s Seen) *write {
	restamped := func(w *write) bool {
		return w.version/era < s.Version/era && v.mayBeRaised(w, s)
	}
	var best *write
	for i := range v.writes[s.Row] {
		if w := &v.writes[s.Row][i]; w.hash == s.Hash && w.Sent <= a.Got && (restamped(w) || v.mayHaveAnyVersion(w, s.Row)) {
			if best == nil || w.Sent <= w.fencedAt {
				best = w
			}
		}
	}
	return best
}

func (v *findings) explain(a Answer, s Seen) {
	w, loser := v.origin(a, s), v.loserBefore(a, s)
	if loser != nil && (w == nil || loser.acked && loser.version == s.Version-1) {
		v.learnPutBack(a, s, loser)
		return
	}
	if w == nil {
		v.breach("published", "%s answered %v for %s at %s, which was never published so", v.Hosts[a.Host].Name, s, v.name(s.Row), seconds(a.Got))
		return
	}
	if w.Sent > w.fencedAt {
		v.breach("fencing", "%s was replaced or stopped at %s, but %s served its write of %s from %s", w.Writer, seconds(w.fencedAt), v.Hosts[a.Host].Name, v.name(s.Row), seconds(w.Sent))
	}
	resumed := !slices.ContainsFunc(v.writes[s.Row], func(w write) bool {
		return w.hash == s.Hash && w.Sent <= a.Got && (v.mayHaveAnyVersion(&w, s.Row) || v.overriddenSince(&w))
	})
	overridden := v.mayBeRaised(w, s) && s.Version >= era && !v.eraHadBegun(s, w.Sent)
	if overridden && w.acked {
		// An override may bring back an older value only in place of ones that were lost.
		for _, f := range v.facts[s.Row] {
			if f.Version > w.version && f.Version/era < s.Version/era && f.Hash != s.Hash && !f.unsure && !v.rewritten(s, f) && !v.resumedWithout(w, f) && !v.mayBeBeaten(f, s.Hash) {
				v.breach("durable", "after an override %s answered %v for %s, which was published as %d, though %v was safe by %s",
					v.Hosts[a.Host].Name, s, v.name(s.Row), w.version, f.Seen, seconds(f.known))
			}
		}
	}
	if w.version == 0 && !overridden && !v.rounded(s.Row) && loser == nil {
		w.version = s.Version
	}
	i, _ := v.find(s.Row, s.Version)
	unsure := v.mayBeLost(w.Sent, a.Got) || v.sentDuringLoss(a, s)
	if overridden { // Only a later loss can take it.
		unsure = slices.ContainsFunc(v.Losses, func(loss Span) bool { return loss.To > a.Got })
	}
	sent := w.Sent
	if overridden && (!w.acked || v.mayBeLost(w.Sent, w.Done)) {
		// A rounded row may be sent the same bytes twice. The override may have raised not this write,
		// but the last such one that was safe or, if none was, the first.
		first := true
		for _, f := range v.facts[s.Row][:i] {
			if f.Hash == s.Hash && f.Version/era < s.Version/era && (first || !f.unsure) {
				sent, first = min(w.Sent, f.sent), false
			}
		}
		sent = max(sent, v.sinceReplaced(s, w))
	}
	if overridden {
		sent = max(sent, v.lastSafe(s))
	}
	v.facts[s.Row] = slices.Insert(v.facts[s.Row], i, fact{s, sent, a.Got, unsure, resumed})
}

// resumedWithout says whether a fact is only an older value under the version of a resume that had lost a write. A salvage may bring that write back.
func (v *findings) resumedWithout(lost *write, f fact) bool {
	resumed := v.mayBeLost(lost.Sent, lost.Done) && slices.ContainsFunc(v.Resumes, func(end moment) bool { return lost.Sent < end })
	written := slices.ContainsFunc(v.writes[f.Row], func(w write) bool { return w.acked && w.version == f.Version })
	return resumed && !written && slices.ContainsFunc(v.facts[f.Row], func(older fact) bool {
		return older.Hash == f.Hash && older.Version < lost.version && older.Version/era < f.Version/era
	})
}

// eraHadBegun says whether, by some moment, an earlier override had given a row the era of a version. No later one can then have raised it to that version.
func (v *findings) eraHadBegun(s Seen, by moment) bool {
	return slices.ContainsFunc(v.Overrides, func(end moment) bool { return end < by }) &&
		slices.ContainsFunc(v.facts[s.Row], func(f fact) bool { return f.Version/era == s.Version/era && f.known < by })
}

// sentDuringLoss says whether a value that was seen before any override may be from a write with no answer that may be lost.
// A rounded row may be sent the same bytes twice, and then either write may be the one that was seen.
func (v *findings) sentDuringLoss(a Answer, s Seen) bool {
	return v.rounded(s.Row) && s.Version < era && slices.ContainsFunc(v.writes[s.Row], func(w write) bool {
		return w.hash == s.Hash && !w.acked && w.Sent <= min(a.Got, w.fencedAt) && v.mayBeLost(w.Sent, w.Sent)
	})
}

// sinceReplaced returns how early a value that an override has raised can have been sent, if other bytes were safe before that override.
// It is then w, or came after those, or is a write that had no answer and may have landed at any time.
func (v *findings) sinceReplaced(s Seen, w *write) (earliest moment) {
	for _, f := range v.facts[s.Row] {
		if f.Version/era >= s.Version/era {
			break
		} else if f.Hash == s.Hash {
			earliest = min(earliest, f.sent)
		} else if !f.unsure {
			earliest = w.Sent
		}
	}
	for _, other := range v.writes[s.Row] {
		if other.hash == s.Hash && !other.acked {
			earliest = min(earliest, other.Sent)
		}
	}
	return earliest
}

// lastSafe returns when the last write was sent that was safe before an override raised a row.
// The raised value landed no earlier than that write, even if it is from one that had no answer and was sent long before.
func (v *findings) lastSafe(s Seen) (last moment) {
	for _, w := range v.writes[s.Row] {
		if w.acked && w.version/era < s.Version/era && !v.mayBeLost(w.Sent, w.Done) {
			last = max(last, w.Sent)
		}
	}
	return last
}

// rewritten says whether a value may have been written again after a fact, as happens in rounded tables.
func (v *findings) rewritten(s Seen, after fact) bool {
	return slices.ContainsFunc(v.writes[s.Row], func(w write) bool { return w.hash == s.Hash && (w.version == 0 || w.version > after.Version) })
}

// checkOrder checks that a row's versions follow each writer's order, and the order in time of all publishes.
func (v *findings) checkOrder() {
	for row, all := range v.writes {
		writes := slices.DeleteFunc(slices.Clone(all), func(w write) bool { return w.version == 0 || v.mayBeLost(w.Sent, w.Done) })
		compare := func(earlier, later write, how string) {
			if later.version < earlier.version {
				v.breach("order", "%s: %s's batch %d, sent at %s, got version %d, below the %d of %s's batch %d, which was %s",
					v.name(int32(row)), later.Writer, later.Sequence, seconds(later.Sent), later.version, earlier.version, earlier.Writer, earlier.Sequence, how)
			}
		}
		slices.SortFunc(writes, func(a, b write) int {
			return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
		})
		for i := 1; i < len(writes); i++ {
			if writes[i-1].Writer == writes[i].Writer {
				compare(writes[i-1], writes[i], "submitted before it, or in an earlier epoch")
			}
		}
		done := slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return !w.acked })
		slices.SortFunc(done, func(a, b write) int { return cmp.Compare(a.Done, b.Done) })
		slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(a.Sent, b.Sent) })
		var highest write
		for _, w := range writes {
			for ; len(done) > 0 && done[0].Done < w.Sent; done = done[1:] {
				if done[0].version > highest.version {
					highest = done[0]
				}
			}
			compare(highest, w, "acknowledged before that")
		}
	}
}

// checkAbsence checks that a row did not exist at the version given with "not found".
func (v *findings) checkAbsence(a Answer, s Seen) {
	i, _ := v.find(s.Row, s.Version+1)
	for i--; i >= 0 && v.facts[s.Row][i].Hash != 0; i-- {
		f := v.facts[s.Row][i]
		if f.unsure || f.Version < s.Version && v.mayBeBeaten(f, 0) {
			continue
		}
		mayHaveDeleted := func(w write) bool {
			return w.hash == 0 && (!w.acked || v.mayBeLost(w.Sent, w.Done) && w.Done >= f.sent) && w.Sent <= a.Got && w.fencedAt >= f.sent
		}
		if slices.ContainsFunc(v.writes[s.Row], mayHaveDeleted) {
			return
		}
		if v.ttl(s.Row) > 0 {
			v.checkExpiry(a, f)
		} else {
			v.breach("absent", "%s answered %v for %s at %s, but it was then %v, known since %s", v.Hosts[a.Host].Name, s, v.name(s.Row), seconds(a.Got), f.Seen, seconds(f.known))
		}
		return
	}
}

// superseded returns the first change to be known that an answer lacks.
func (v *findings) superseded(s Seen) fact {
	first := fact{known: never}
	i, _ := v.find(s.Row, s.Version+1)
	for _, f := range v.facts[s.Row][i:] {
		if !f.unsure && f.Hash != s.Hash && f.known < first.known {
			first = f
		} else if f.sent > first.known+10*time.Second {
			break // Stopping early can only make an answer seem fresher.
		}
	}
	return first
}

// A view is what one host has answered so far.
type view struct {
	current []Seen   // By row, the last sweep's answer,
	lacks   []fact   // and the first change that it lacks.
	highest []Seen   // By row, the highest answer that has come back,
	when    []moment // and when.
	pending []Answer // Sent, but not back yet; in the order of their return.
	swept   map[[2]int]moment
}

// inherit holds a relay that has moved to all that its old process had answered by then, as if it had restarted.
func (v *findings) inherit(h *view, host Host) {
	for _, a := range v.Answers {
		if a.Host != host.MovedFrom || a.Got >= host.MovedAt {
			continue
		}
		for _, s := range a.Rows {
			if s.Version > h.highest[s.Row].Version {
				h.highest[s.Row], h.when[s.Row] = s, a.Got
			}
		}
	}
}

// checkHosts plays back the answers in the order in which they were asked for.
func (v *findings) checkHosts() {
	cells := map[[2]int][]int32{}
	for number, row := range v.Rows {
		cell := [2]int{row.Table, row.Partition}
		cells[cell] = append(cells[cell], int32(number))
	}
	views := make([]view, len(v.Hosts))
	for i := range views {
		n := len(v.Rows)
		views[i] = view{make([]Seen, n), make([]fact, n), make([]Seen, n), make([]moment, n), nil, map[[2]int]moment{}}
		for row := range n {
			views[i].current[row].Row = int32(row)
			views[i].lacks[row] = v.superseded(Seen{Row: int32(row)})
		}
		if v.Hosts[i].MovedFrom != 0 {
			v.inherit(&views[i], v.Hosts[i])
		}
	}
	for _, a := range v.Answers {
		h := &views[a.Host]
		for ; len(h.pending) > 0 && h.pending[0].Got < a.Sent; h.pending = h.pending[1:] {
			for _, s := range h.pending[0].Rows {
				if s.Version > h.highest[s.Row].Version || a.Host == origin {
					h.highest[s.Row], h.when[s.Row] = s, h.pending[0].Got
				}
			}
		}
		h.pending = slices.Insert(h.pending, sort.Search(len(h.pending), func(i int) bool { return h.pending[i].Got > a.Got }), a)

		for _, s := range a.Rows {
			if s.Hash == 0 {
				v.checkAbsence(a, s)
			}
			if a.Kind == sweep {
				h.current[s.Row], h.lacks[s.Row] = s, v.superseded(s)
			} else {
				v.checkAnswer(&a, h, s, v.superseded(s))
			}
		}
		if cell := [2]int{a.Table, a.Partition}; a.Kind == sweep {
			h.swept[cell] = a.Sent
			var age time.Duration
			for _, row := range cells[cell] {
				v.checkAnswer(&a, h, h.current[row], h.lacks[row])
				age = max(age, a.Sent-h.lacks[row].known)
			}
			v.noteAge(&a, age)
		} else if a.Kind == scan {
			v.checkScan(a, h)
		} else if a.Kind == export {
			v.checkExport(a)
		}
	}

	for host, h := range views {
		for cell, rows := range cells {
			if v.Hosts[host].Retired || !slices.Contains(v.Hosts[host].Partitions, cell[1]) {
				continue
			}
			if h.swept[cell] < v.Settled {
				v.breach("converge", "%s did not answer for partition %d at the end", v.Hosts[host].Name, cell[1])
				continue
			}
			for _, row := range rows {
				if want := views[origin].current[row]; !alike(h.current[row], want) {
					v.breach("converge", "%s ended with %v for %s, and the origin with %v", v.Hosts[host].Name, h.current[row], v.name(row), want)
				}
			}
		}
	}
}

func (v *findings) checkAnswer(a *Answer, h *view, s Seen, lacks fact) {
	v.checked++
	host, age := v.Hosts[a.Host].Name, a.Sent-lacks.known
	if a.Host == origin {
		if age > 0 {
			v.breach("durable", "the origin answered %v for %s at %s, but %v was acknowledged or served by %s", s, v.name(s.Row), seconds(a.Sent), lacks.Seen, seconds(lacks.known))
		}
		return
	}
	if highest := h.highest[s.Row]; s.Version < highest.Version && !v.Hosts[a.Host].Amnesiac {
		v.breach("forward", "%s answered %v for %s at %s, after %v at %s", host, s, v.name(s.Row), seconds(a.Sent), highest, seconds(h.when[s.Row]))
	}
	if a.Sent < v.BoundSince {
		return
	}
	bound := cmp.Or(v.Tables[v.Rows[s.Row].Table].Bound, v.Bound)
	if v.stalest = max(v.stalest, age); age > bound {
		checker := "fresh"
		if lacks.Hash == 0 {
			checker = "deleted"
		}
		v.breach(checker, "%s answered %v for %s at %s, %s after %v was published", host, s, v.name(s.Row), seconds(a.Sent), seconds(age), lacks.Seen)
	} else if arrived := a.Got - lacks.known; a.Kind == lookup && arrived > bound+v.Lateness+handOver {
		v.breach("late", "a Reader returned %s's answer %v for %s at %s, %s after %v was published", host, s, v.name(s.Row), seconds(a.Got), seconds(arrived), lacks.Seen)
	}
}

// checkScan checks that no row appears twice, and that none is missing which the host had, and which nobody has deleted since.
func (v *findings) checkScan(a Answer, h *view) {
	seen := make([]bool, len(v.Rows))
	for _, s := range a.Rows {
		if seen[s.Row] {
			v.breach("scan", "%s's scan at %s had %s twice", v.Hosts[a.Host].Name, seconds(a.Sent), v.name(s.Row))
		}
		seen[s.Row] = true
	}
	for row, had := range h.highest {
		if had.Hash == 0 || seen[row] || v.Rows[row].Table != a.Table || v.mayBeLost(0, a.Got) {
			continue
		}
		if !slices.ContainsFunc(v.writes[row], func(w write) bool { return w.hash == 0 && w.Sent < a.Got && (!w.acked || w.version > had.Version) }) {
			v.breach("scan", "%s's scan at %s lacked %s, which it had as %v", v.Hosts[a.Host].Name, seconds(a.Sent), v.name(int32(row)), had)
		}
	}
}
