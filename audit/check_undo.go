//go:build linux

package main

import (
	"slices"
	"time"
)

// This file has the checkers of rollbacks, guards and expiry.

// stoppedAt returns from when a rollback keeps a writer's epoch from publishing.
func (v *findings) stoppedAt(open Open) moment {
	for _, rollback := range v.Rollbacks {
		if open.Done < rollback.ResumeBegan {
			return rollback.Done
		}
	}
	return never
}

// checkPasts holds each row of a rollback or export to what clients had published by its moment.
// A publish that was in flight just then may be in or out, but all accounts of one moment must agree on it.
func (v *findings) checkPasts() {
	firstAccounts := map[moment]Past{}
	for _, past := range v.Pasts {
		if _, found := firstAccounts[past.At]; !found {
			firstAccounts[past.At] = past
		}
		first := firstAccounts[past.At]
		for _, s := range past.Rows {
			last := v.lastKnownBy(s.Row, past.At)
			if !v.mayHaveHeld(s, last, past.At) {
				v.breach("past", "%s gave %v for %s as of %s, but it had been %v since %s",
					past.Source, s, v.name(s.Row), seconds(past.At), last.Seen, seconds(last.known))
			} else if first.Rows[s.Row].Hash != s.Hash {
				v.breach("past", "%s gave %v for %s as of %s, but %s gave %v",
					past.Source, s, v.name(s.Row), seconds(past.At), first.Source, first.Rows[s.Row])
			}
		}
	}
}

// lastKnownBy returns a row's latest state that had certainly been published by some moment. With none, the row was absent.
func (v *findings) lastKnownBy(row int32, at moment) (last fact) {
	for _, f := range v.facts[row] {
		if f.known < at {
			last = f
		}
	}
	return last
}

// mayHaveHeld says whether a state is the last one known at some moment, or can have replaced that by then.
func (v *findings) mayHaveHeld(s Seen, last fact, at moment) bool {
	if i, found := v.find(s.Row, s.Version); found && v.facts[s.Row][i].Hash != s.Hash {
		return false
	}
	if s.Hash == last.Hash || v.mayHaveBeenPutBack(last.Seen, s.Hash) {
		return true
	}
	if s.Hash == 0 && v.ttl(s.Row) > 0 && v.untrainedFor(last, at) >= v.ttl(s.Row) {
		return true
	}
	return slices.ContainsFunc(v.writes[s.Row], func(w write) bool {
		mayBeLater := w.version > last.Version || w.version == 0 && w.fencedAt >= last.sent
		return w.hash == s.Hash && w.Sent <= min(at, w.fencedAt) && mayBeLater
	})
}

// checkGuards checks that no row of a request that breaks a limit is acknowledged or seen, and that no other batch is refused.
func (v *findings) checkGuards() {
	for _, b := range v.Batches {
		if b.Forbidden == nil && isGuardRefusal(b.Err) {
			v.breach("refused", "%s's batch at %s kept the limits, but failed: %s", b.Writer, seconds(b.Sent), b.Err)
		}
		for _, row := range b.Forbidden {
			value := b.Hashes[slices.Index(b.Rows, row)]
			for _, f := range v.facts[row] {
				if f.Hash == value {
					v.breach("refused", "%s's request at %s broke a limit, but its %v for %s was acknowledged or served by %s",
						b.Writer, seconds(b.Sent), f.Seen, v.name(row), seconds(f.known))
				}
			}
		}
	}
}

func (v *findings) ttl(row int32) time.Duration { return v.Tables[v.Rows[row].Table].TTL }

// checkExpiry checks that a row which has gone, though nobody deleted it, can have outlived its ttl.
func (v *findings) checkExpiry(a Answer, last fact) {
	age := v.untrainedFor(last, a.Got)
	if age < v.ttl(last.Row) {
		v.breach("expired", "%s lacked %s at %s, though %v was published at most %s of training before",
			v.Hosts[a.Host].Name, v.name(last.Row), seconds(a.Got), last.Seen, seconds(age))
	}
}

// untrainedFor returns the most that a table's clock can have run between a state's last publish and some moment.
func (v *findings) untrainedFor(last fact, until moment) time.Duration {
	published := last.sent
	for _, w := range v.writes[last.Row] {
		// A publish of the same bytes keeps the version, and counts.
		if w.acked && w.version == last.Version {
			published = max(published, w.Sent)
		}
	}
	age := until - published
	longestCounted := max(v.ttl(last.Row)/10, 3*time.Second)
	for _, pause := range v.Pauses {
		overlap := min(pause.To, until) - max(pause.From, published)
		age -= max(overlap-longestCounted, 0)
	}
	return age
}
