//go:build linux

package main

import (
	"testing"
	"time"
)

// These records are made by hand. Each has a history that is allowed, and beside it the nearest ones that are not.

func TestALostDeleteMayComeBackOnlyOverAWriteThatMayBeOlder(t *testing.T) {
	const value, other = 3, 5
	write := func(at moment, hash, version uint64) *Batch {
		return &Batch{Writer: at.String(), Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: at, Done: at + second}
	}
	loaded, deleted := write(second, value, 10), write(22*second, 0, 20)
	for _, c := range []struct {
		name    string
		batches []*Batch
		raised  uint64 // What the origin has after the override, and before it answers "not found".
		allowed bool
	}{
		{"the same bytes were sent again, with no answer", []*Batch{loaded, deleted, write(26*second, value, 0)}, value, true},
		{"they were acknowledged again, and lost with the delete", []*Batch{loaded, deleted, write(26*second, value, 30)}, value, true},
		{"their first write may have been lost too", []*Batch{write(20*second, value, 10), deleted, write(26*second, value, 30)}, value, true},
		{"they were acknowledged again, and not lost", []*Batch{loaded, deleted, write(32*second, value, 30)}, value, false},
		{"they were that, and then sent with no answer", []*Batch{loaded, deleted, write(32*second, value, 30), write(36*second, value, 0)}, value, false},
		{"other bytes had replaced them for good", []*Batch{loaded, write(5*second, other, 15), deleted, write(26*second, value, 0)}, value, false},
		{"those may have been lost", []*Batch{loaded, write(20*second, other, 15), deleted, write(26*second, value, 0)}, value, true},
		{"a write with no answer may have followed those", []*Batch{loaded, write(5*second, other, 15), write(8*second, value, 0), deleted, write(26*second, value, 0)}, value, true},
		{"they were sent after the override", []*Batch{loaded, deleted, write(45*second, value, 0)}, value, false},
		{"other bytes were sent, and the origin has those", []*Batch{loaded, deleted, write(26*second, other, 0)}, other, false},
		{"the delete was not lost", []*Batch{loaded, write(10*second, 0, 20), write(26*second, value, 0)}, value, false},
		{"nothing was deleted", []*Batch{loaded, write(26*second, value, 0)}, value, false},
	} {
		r := &Record{Tables: []Table{{Name: "stepped", Rounded: true}}, Rows: []Row{{}}, Hosts: []Host{{}}, Batches: c.batches,
			Losses: []Span{{20 * second, 30 * second}}, Overrides: []moment{40 * second}}
		answer(r, origin, 50*second, Seen{0, era + 100, c.raised})
		answer(r, origin, 60*second, Seen{0, era + 200, 0})
		if v := check(r); (v.counts["absent"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["absent"])
		}
	}
}

func TestAReaderMayLackOnlyWhatEverySteadyHostRefusedItForAMoment(t *testing.T) {
	both := []Denial{{"a", []int{0, 1}}, {"b", []int{0, 1}}}
	for _, c := range []struct {
		name    string
		length  time.Duration
		denials []Denial
		text    string
		allowed bool
	}{
		{"both refused it", 400 * time.Millisecond, both, "", true},
		{"both named it in the error", 0, nil, "host a is not ready: partition 0 may be 30s stale; host b is not ready: partition 0 may be 30s stale", true},
		{"both refused it for 2 s", 2 * second, both, "", false},
		{"neither refused", 0, nil, "context deadline exceeded", false},
		{"one was not asked", 0, both[:1], "", false},
		{"both refused only the other partition", 0, []Denial{{"a", []int{1}}, {"b", []int{1}}}, "", false},
		{"both named the other in the error", 0, nil, "host a is not ready: partition 1 may be 30s stale; host b is not ready: partition 1 may be 30s stale", false},
		{"their answers expired", 0, nil, "host a is not ready: its answer took so long; host b is not ready: its answer took so long", false},
	} {
		r := &Record{Hosts: []Host{{}, {Name: "a", Region: "asia"}, {Name: "b", Region: "asia"}}}
		for at := moment(0); at < time.Minute; at += 700 * time.Millisecond { // Both serve partition 0, and neither serves 1.
			r.Answers = append(r.Answers, Answer{Host: 1, Sent: at, Got: at}, Answer{Host: 2, Sent: at, Got: at})
		}
		for at := 30 * second; at <= 30*second+c.length; at += 50 * time.Millisecond {
			r.Failures = append(r.Failures, Failure{"asia", at, at, []int{0, 1}, c.text, c.denials, false})
		}
		if v := check(r); (v.counts["partial"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["partial"])
		}
	}
}

func TestAReaderThatLeavesOutRowsIsCaughtThoughTheSweepsAreSlow(t *testing.T) {
	denied := []Denial{{"a", []int{0, 1}}}
	for _, c := range []struct {
		name             string
		from, length     time.Duration
		denials          []Denial
		silent, refusing Span
		allowed          bool
	}{
		{name: "the host did not refuse", from: 30 * second},
		{name: "it refused for a moment", from: 30 * second, length: second, denials: denied, allowed: true},
		{name: "it refused for 2 s, between two sweeps", from: 30500 * time.Millisecond, length: 2 * second, denials: denied, allowed: true},
		{name: "it refused for 2 s, and answered a sweep meanwhile", from: 29 * second, length: 2 * second, denials: denied},
		{name: "it had been silent for 2 s", from: 30 * second, silent: Span{27100 * time.Millisecond, 29100 * time.Millisecond}, allowed: true},
		{name: "it refused the next sweep", from: 30500 * time.Millisecond, refusing: Span{32 * second, 34 * second}, allowed: true},
	} {
		r := &Record{Hosts: []Host{{}, {Name: "a", Region: "asia"}}}
		for turn := range 240 { // A sweep takes 3 s to come round, and partition 1 is always refused.
			at, p := moment(turn)*250*time.Millisecond, turn%partitions
			if p == 1 || at > c.refusing.From && at < c.refusing.To {
				r.Refusals = append(r.Refusals, Refusal{1, p, at, true})
			} else if at <= c.silent.From || at >= c.silent.To {
				r.Answers = append(r.Answers, Answer{Host: 1, Partition: p, Sent: at, Got: at})
			}
		}
		for at := c.from; at <= c.from+c.length; at += 50 * time.Millisecond {
			r.Failures = append(r.Failures, Failure{"asia", at, at, []int{0, 1}, "", c.denials, true})
		}
		if v := check(r); (v.counts["partial"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["partial"])
		}
	}
}

func TestARelayThatHasMovedIsHeldToWhatItsOldProcessHadAnswered(t *testing.T) {
	const old, young = 1, 2
	for _, c := range []struct {
		name          string
		first, second int // The hosts that give the higher version, and then the lower.
		at            moment
		allowed       bool
	}{
		{"the old process gave it before the move", old, young, 10 * second, false},
		{"it gave it after the move", old, young, 30 * second, true},
		{"the old process is behind the new", young, old, 30 * second, true},
		{"the new process goes back", young, young, 30 * second, false},
	} {
		r := &Record{Tables: []Table{{}}, Rows: []Row{{}}, Hosts: []Host{{}, {}, {MovedFrom: old, MovedAt: 20 * second}}}
		answer(r, c.first, c.at, Seen{Version: 20})
		answer(r, c.second, 40*second, Seen{Version: 10})
		if v := check(r); (v.counts["forward"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["forward"])
		}
	}
}

func TestAValueThatWasOnlySeenMayBeLostIfAnyWriteThatCanHaveMadeItMayBe(t *testing.T) {
	const value, other = 3, 5
	write := func(at moment, hash, version uint64) *Batch {
		return &Batch{Writer: at.String(), Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: at, Done: at + second/2}
	}
	// What was sent from 20 s to 30 s may be lost. The override is at 40 s. None of these four was answered.
	before, during, after, overridden := write(10*second, other, 0), write(29*second, other, 0), write(31*second, other, 0), write(45*second, other, 0)
	fenced := write(29*second, other, 0)
	fenced.Writer = "replaced"
	for _, c := range []struct {
		name    string
		batches []*Batch
		seen    uint64 // The version under which a host serves the other bytes, which the origin lacks later.
		rounded bool
		allowed bool
	}{
		{"they were sent during the loss", []*Batch{during}, 20, true, true},
		{"they were sent during it, and again after it", []*Batch{during, after}, 20, true, true},
		{"they were sent only after it", []*Batch{after}, 20, true, false},
		{"they were sent before it and after it", []*Batch{before, after}, 20, true, false},
		{"what was sent during it was other bytes", []*Batch{write(29*second, 7, 0), after}, 20, true, false},
		{"what was sent during it had another version", []*Batch{write(29*second, other, 15), after}, 20, true, false},
		{"what was sent during it could not land", []*Batch{fenced, after}, 20, true, false},
		{"the write after it was acknowledged", []*Batch{during, write(31*second, other, 20)}, 20, true, false},
		{"they were seen with a version from after the override", []*Batch{during, overridden}, era + 20, true, false},
		{"the table is exact", []*Batch{during, after}, 20, false, false},
	} {
		r := &Record{Tables: []Table{{Name: "t", Rounded: c.rounded}}, Rows: []Row{{}}, Hosts: []Host{{}, {}}, Batches: append([]*Batch{write(second, value, 10)}, c.batches...),
			Opens: []Open{{Writer: "replaced", Epoch: 1, Done: 5 * second}}, Losses: []Span{{20 * second, 30 * second}}, Overrides: []moment{40 * second}}
		at, lacking := 32*second, Seen{0, 10, value}
		if c.seen >= era {
			at, lacking.Version = 46*second, era+10
		}
		answer(r, 1, at, Seen{0, c.seen, other})
		answer(r, origin, 50*second, lacking)
		if c.seen < era {
			answer(r, origin, 60*second, Seen{0, era + 100, value})
		}
		if v := check(r); (v.counts["durable"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["durable"])
		}
	}
}

func TestAWriteWithNoAnswerMayBeLostInASecondRestore(t *testing.T) {
	const value, other = 5, 6
	for sent, allowed := range map[moment]bool{69 * second: true, 71 * second: false} {
		r := &Record{Tables: []Table{{Name: "t"}}, Rows: []Row{{}}, Hosts: []Host{{}, {}},
			Losses: []Span{{20 * second, 30 * second}, {60 * second, 70 * second}}, Overrides: []moment{40 * second, 80 * second}}
		r.Batches = []*Batch{
			{Writer: "first", Rows: []int32{0}, Hashes: []uint64{value}, Versions: []uint64{era + 10}, Sent: 50 * second, Done: 51 * second},
			{Writer: "second", Rows: []int32{0}, Hashes: []uint64{other}, Sent: sent, Done: 75 * second},
		}
		answer(r, 1, 72*second, Seen{0, era + 20, other})
		answer(r, origin, 90*second, Seen{0, 2*era + 30, value})
		if v := check(r); (v.counts["durable"] == 0) != allowed {
			t.Errorf("sent at %v: allowed should be %v: %q", sent, allowed, v.breaches["durable"])
		}
	}
}
