//go:build linux

package main

import "slices"

// Of two calls that overlap, either may win a row. If the loser lands second, at version v, the row is put back at v+1 with the
// winner's value, and nobody ever sees the loser's (docs/guarantees.md, "Writers that share a row").
// This file says when that can explain an answer. Nothing else lets a value come back under a later version.

// noteSightings records which versions of each row some answer had, with which value or as "not found".
func (v *findings) noteSightings() {
	v.sighted = map[Seen]bool{}
	for _, a := range v.Answers {
		for _, s := range a.Rows {
			if s.Version != 0 {
				v.sighted[s] = true
			}
		}
	}
}

// mayLoseTo says whether a write may have lost its row to one with another value.
// The winner must be another writer's, must have landed first, and must not have ended before the loser began.
func (v *findings) mayLoseTo(loser *write, row int32, value uint64) bool {
	if loser.hash == value || v.sighted[Seen{row, loser.version, loser.hash}] {
		return false
	}
	return slices.ContainsFunc(v.writes[row], func(winner write) bool {
		isOthers := winner.Writer != loser.Writer || winner.Epoch != loser.Epoch
		overlaps := winner.Done >= loser.Sent && (winner.Sent <= loser.Done || !loser.acked)
		mayBeFirst := winner.version < loser.version || loser.version == 0 || v.mayBeLost(winner.Sent, winner.Done)
		return winner.hash == value && isOthers && overlaps && mayBeFirst && winner.Sent <= winner.fencedAt
	})
}

// mayBeBeaten says whether a fact is only the acknowledgement of a write that may have lost its row to a value.
func (v *findings) mayBeBeaten(f fact, value uint64) bool {
	return slices.ContainsFunc(v.writes[f.Row], func(w write) bool {
		return w.acked && w.version == f.Version && v.mayLoseTo(&w, f.Row, value)
	})
}

// mayStillHave says whether a row may have had a value just before a version, if the writes that can have lost to that value did.
func (v *findings) mayStillHave(row int32, value, version uint64) bool {
	i, _ := v.find(row, version)
	for i--; i >= 0 && v.facts[row][i].Hash != value; i-- {
		if f := v.facts[row][i]; !f.unsure && !v.mayBeBeaten(f, value) {
			// Only a write whose version is not known can have come after that one.
			return slices.ContainsFunc(v.writes[row], func(w write) bool {
				return w.hash == value && v.mayHaveAnyVersion(&w, row) && w.fencedAt >= f.sent
			})
		}
	}
	return true
}

// mayHaveBeenPutBack says whether a receipt may be of a write that lost its row to a value, which the row then kept.
func (v *findings) mayHaveBeenPutBack(receipt Seen, value uint64) bool {
	return v.mayBeBeaten(fact{Seen: receipt}, value) && v.mayStillHave(receipt.Row, value, receipt.Version)
}

// loserBefore returns the write, if any, whose put-back an answer can be. It prefers one that was acknowledged at the version before.
func (v *findings) loserBefore(a Answer, s Seen) *write {
	losers := v.losersBefore(a, s)
	if len(losers) == 0 || !v.mayStillHave(s.Row, s.Hash, s.Version) {
		return nil
	}
	for _, w := range slices.Backward(losers) {
		if w.acked {
			return w
		}
	}
	return losers[0]
}

// losersBefore returns all the writes that may have lost to an answer's value, at the version before the answer's.
func (v *findings) losersBefore(a Answer, s Seen) (losers []*write) {
	i, isTaken := v.find(s.Row, s.Version-1)
	for j := range v.writes[s.Row] {
		w := &v.writes[s.Row][j]
		fits := w.acked && w.version == s.Version-1
		if !fits && (!isTaken || v.facts[s.Row][i].unsure) {
			fits = v.mayHaveAnyVersion(w, s.Row) && w.Sent <= w.fencedAt
		}
		if fits && w.Sent <= a.Got && v.mayLoseTo(w, s.Row, s.Hash) {
			losers = append(losers, w)
		}
	}
	return losers
}

// learnPutBack makes a fact of an answer that is a put-back. It was published no earlier than the loser, and the first write of its value.
func (v *findings) learnPutBack(a Answer, s Seen, loser *write) {
	first := never
	for _, w := range v.writes[s.Row] {
		if w.hash == s.Hash {
			first = min(first, w.Sent)
		}
	}
	if first > a.Got {
		v.breach("published", "%s answered %v for %s at %s, before it was sent", v.Hosts[a.Host].Name, s, v.name(s.Row), seconds(a.Got))
	}
	// A write with no answer lands once. If no other can be the loser, it can neither lose again nor be served.
	if loser.version == 0 && !v.rounded(s.Row) && len(v.losersBefore(a, s)) == 1 {
		loser.version = s.Version - 1
	}
	i, _ := v.find(s.Row, s.Version)
	v.facts[s.Row] = slices.Insert(v.facts[s.Row], i, fact{Seen: s, sent: first, known: a.Got, unsure: v.mayBeLost(min(first, loser.Sent), a.Got)})
	v.putBacks++
}
