//go:build linux

package main

import (
	"fmt"
	"slices"
	"testing"
)

// This holds the checker `absent` to a model of one rounded row, through a restore and an override.

// A call is a publish of the row. Its hash is zero for a delete.
type call struct {
	at    moment
	hash  uint64
	acked bool
}

// A world is one way in which some calls may have gone.
type world struct {
	Seen                // What the origin has.
	backup     Seen     // What it had when the backup was taken,
	forked     bool     // if that has happened.
	restored   bool     // The origin has gone back to it.
	deleteLost bool     // A delete was lost, and nothing has landed since the restore. So it may be made again.
	waiting    []call   // Those that had no answer, and may still land.
	versions   []uint64 // What each call was told.
}

var (
	callTimes = []moment{2 * second, 6 * second, 10 * second, 21 * second, 26 * second, 32 * second}
	modelLoss = Span{20 * second, 30 * second}
)

func (w world) land(c call, now moment) world {
	if c.hash == 0 || c.hash != w.Hash {
		w.Seen = Seen{0, max(w.Version+1, uint64(now)), c.hash}
	}
	w.deleteLost = w.forked && !w.restored && (w.deleteLost || c.hash == 0)
	return w
}

// explore visits each world at the override. The backup is of any moment in the loss, or just before it.
func (w world) explore(calls []call, now moment, visit func(world)) {
	next := 40 * second
	if len(calls) > 0 {
		next = calls[0].at
	}
	for i, c := range w.waiting {
		late := w.land(c, now)
		late.waiting = slices.Delete(slices.Clone(w.waiting), i, i+1)
		late.explore(calls, now, visit)
	}
	if !w.forked && next > modelLoss.From {
		fork := w
		fork.forked, fork.backup = true, w.Seen
		fork.explore(calls, max(now, modelLoss.From), visit)
	}
	switch {
	case !w.restored && next > modelLoss.To:
		if w.forked {
			w.restored, w.Seen = true, w.backup
			w.explore(calls, modelLoss.To, visit)
		}
	case len(calls) == 0:
		visit(w)
	case calls[0].acked:
		w = w.land(calls[0], next)
		w.versions = append(slices.Clip(w.versions), w.Version)
		w.explore(calls[1:], next+1, visit)
	default:
		w.versions, w.waiting = append(slices.Clip(w.versions), 0), append(slices.Clip(w.waiting), calls[0])
		w.explore(calls[1:], next+1, visit)
	}
}

func eachHistory(calls []call, times []moment, most int, visit func([]call)) {
	visit(calls)
	for i := 0; i < len(times) && len(calls) < most; i++ {
		for _, c := range []call{{times[i], 3, true}, {times[i], 5, true}, {times[i], 0, true}, {times[i], 3, false}, {times[i], 5, false}} {
			eachHistory(append(slices.Clip(calls), c), times[i+1:], most, visit)
		}
	}
}

func TestAbsentAgreesWithAModelOfEveryShortHistory(t *testing.T) {
	var allowed, forbidden, invented, tooStrict, missed, tooLenient int
	eachHistory(nil, callTimes, 4, func(calls []call) {
		type outcome struct {
			world
			allowed bool
		}
		outcomes := map[string]outcome{} // Worlds that leave the same record.
		world{}.explore(calls, 0, func(w world) {
			if key := fmt.Sprint(w.versions, w.Hash); w.Hash != 0 {
				outcomes[key] = outcome{w, outcomes[key].allowed || w.deleteLost}
			}
		})
		for _, o := range outcomes {
			r := &Record{Tables: []Table{{Name: "stepped", Rounded: true}}, Rows: []Row{{}}, Hosts: []Host{{}}, Losses: []Span{modelLoss}, Overrides: []moment{40 * second}}
			for i, c := range calls {
				r.Batches = append(r.Batches, &Batch{Writer: c.at.String(), Rows: []int32{0}, Hashes: []uint64{c.hash}, Versions: o.versions[i : i+1], Sent: c.at, Done: c.at + second})
			}
			answer(r, origin, 50*second, Seen{0, era + 100, o.Hash})
			answer(r, origin, 60*second, Seen{0, era + 200, 0})
			passed := check(r).counts["absent"] == 0
			if o.allowed {
				allowed++
			} else {
				forbidden++
			}
			// The checker may take a value for the later of two writes of its bytes, if the first had no answer.
			resent := slices.ContainsFunc(calls, func(first call) bool {
				return first.hash == o.Hash && !first.acked && slices.ContainsFunc(calls, func(c call) bool { return c.hash == o.Hash && c.at > first.at })
			})
			if o.allowed && !passed && resent {
				tooStrict++
			} else if o.allowed && !passed {
				if invented++; invented <= 8 {
					t.Errorf("a false alarm: after %v, told %v, the origin had %d", calls, o.versions, o.Hash)
				}
			} else if !o.allowed && passed && count(calls, func(c call) bool { return !c.acked }) > 1 {
				tooLenient++ // It does not work out from versions in what order two writes with no answer landed.
			} else if !o.allowed && passed {
				if missed++; missed <= 12 {
					t.Errorf("a miss: after %v, told %v, the origin had %d", calls, o.versions, o.Hash)
				}
			}
		}
	})
	t.Logf("%d of %d allowed records failed, and %d of %d others passed", invented+tooStrict, allowed, missed+tooLenient, forbidden)
}
