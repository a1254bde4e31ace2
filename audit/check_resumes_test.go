//go:build linux

package main

import (
	"slices"
	"testing"
)

// A resume lets a row be shown under one more version, which is the lowest of the new era. It excuses nothing else.
func TestALossOrAStepBackwardIsCaughtAfterAResume(t *testing.T) {
	const host, old, value, newer = 1, 3, 5, 7
	const resumed = era + 100
	write := func(at moment, hash, version uint64) *Batch {
		return &Batch{Writer: "trainer", Sequence: int(at / second), Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: at, Done: at + second}
	}
	// What was sent from 20 s to 30 s may be lost. The resume is at 40 s, and any override at 60 s.
	loaded, safe, lost := write(second, old, 10), write(5*second, value, 20), write(22*second, value, 20)
	unanswered, later := write(35*second, value, 0), write(45*second, newer, era+200)
	for _, c := range []struct {
		name       string
		batches    []*Batch
		overridden bool
		answers    []Seen
		breach     string
	}{
		{"the last value is raised", []*Batch{loaded, safe}, false, []Seen{{0, 20, value}, {0, resumed, value}}, ""},
		{"a write with no answer is raised", []*Batch{loaded, unanswered, later}, false, []Seen{{0, resumed, value}, {0, era + 200, newer}}, ""},
		{"the resume has lost a write that was safe", []*Batch{loaded, safe}, false, []Seen{{0, resumed, old}}, "durable"},
		{"the host forgets the resume", []*Batch{loaded}, false, []Seen{{0, resumed, old}, {0, 10, old}}, "forward"},
		{"an old value comes back over a write since the resume", []*Batch{loaded, later}, false, []Seen{{0, era + 300, old}}, "published"},
		{"a write with no answer lands over its successor", []*Batch{loaded, unanswered, later}, false, []Seen{{0, era + 300, value}}, "order"},
		{"a row is raised twice", []*Batch{loaded}, false, []Seen{{0, resumed, old}, {0, resumed + 1, old}}, "published"},
		{"it is raised twice, and the higher is seen first", []*Batch{loaded}, false, []Seen{{0, resumed + 1, old}, {0, resumed, old}}, "published"},
		{"one resume raises a row by five eras", []*Batch{loaded}, false, []Seen{{0, 5*era + 100, old}}, "published"},
		{"one resume raises a row by two eras", []*Batch{loaded}, false, []Seen{{0, 2*era + 100, old}}, "published"},
		{"a salvage brings back what the resume had lost", []*Batch{loaded, lost}, true, []Seen{{0, resumed, old}, {0, 2 * era, value}}, ""},
		{"it does so over a write since the resume", []*Batch{loaded, lost, later}, true, []Seen{{0, resumed, old}, {0, 2 * era, value}}, "durable"},
		{"it does so over the old bytes, published again", []*Batch{loaded, lost, write(45*second, old, era+200)}, true, []Seen{{0, 2 * era, value}}, "durable"},
		{"the override goes back to before a write since the resume", []*Batch{loaded, lost, later}, true, []Seen{{0, 2 * era, old}}, "durable"},
	} {
		r := &Record{Tables: []Table{{Name: "t"}}, Rows: []Row{{}}, Hosts: []Host{{}, {Retired: true}}, Batches: c.batches, BoundSince: never,
			Losses: []Span{{20 * second, 30 * second}}, Overrides: []moment{40 * second}, Resumes: []moment{40 * second}}
		if c.overridden {
			r.Overrides = append(r.Overrides, 60*second)
		}
		for i, s := range c.answers {
			answer(r, host, moment(70+i)*second, s)
		}
		v := check(r)
		if c.breach != "" && v.counts[c.breach] == 0 {
			t.Errorf("%s: %s finds nothing", c.name, c.breach)
		}
		for _, checker := range []string{"published", "durable", "forward", "order"} {
			if c.breach == "" && v.counts[checker] > 0 {
				t.Errorf("%s: %q", c.name, v.breaches[checker])
			}
		}
	}
}

func TestOneCommandRaisesAFurtherEraOnlyInAGroupThatLostItsWord(t *testing.T) {
	one, two, three := []loggedResume{{0, 1}}, []loggedResume{{0, 2}}, []loggedResume{{0, 3}}
	twice := append(one, two...)
	for _, c := range []struct {
		name     string
		resumers []resumer
		eras     uint64
	}{
		{"nothing went wrong", []resumer{{during: one}, {}}, 1},
		{"one entry skipped an era", []resumer{{during: two}, {started: true}}, 1},
		{"one leader did it twice, for no reason", []resumer{{during: twice}, {}}, 1},
		{"it did so as another member restarted", []resumer{{during: twice}, {started: true}}, 2},
		{"two leaders did it", []resumer{{during: one, ended: true}, {during: two}}, 2},
		{"a leader died before it could log it", []resumer{{ended: true}, {during: two}}, 2},
		{"the next one skipped an era too", []resumer{{ended: true}, {during: three}}, 2},
		{"a node died that had not done it", []resumer{{before: one, ended: true}, {during: two}}, 1},
		{"two leaders did it in another group", []resumer{{during: []loggedResume{{0, 1}, {1, 1}}}, {during: []loggedResume{{1, 2}}}}, 1},
	} {
		for shown := uint64(1); shown <= 3; shown++ {
			r := &Record{Groups: 2, Tables: []Table{{}}, Rows: []Row{{Partition: 2}}, Hosts: []Host{{}, {Retired: true}}, BoundSince: never,
				Batches:   []*Batch{{Rows: []int32{0}, Hashes: []uint64{3}, Versions: []uint64{10}, Done: second}},
				Overrides: []moment{40 * second}, Resumes: []moment{40 * second}}
			for group := range r.Groups {
				for range furtherResumes(c.resumers, group) {
					r.FurtherResumes = append(r.FurtherResumes, FurtherResume{group, 40 * second})
				}
			}
			answer(r, 1, 70*second, Seen{0, shown*era + 100, 3})
			if v := check(r); (v.counts["published"] == 0) != (shown <= c.eras) {
				t.Errorf("%s: %d eras are allowed, and %d give %q", c.name, c.eras, shown, v.breaches["published"])
			}
		}
	}
}

func TestOneRestartExcusesNoLeaderThatResumesInALoop(t *testing.T) {
	loop := slices.Repeat([]loggedResume{{0, 1}}, 20)
	if further := furtherResumes([]resumer{{during: loop, elections: []int{0, 1}}, {started: true, starts: 1}, {}}, 0); further != 5 {
		t.Errorf("four lives and one election excuse %d further resumes", further)
	}
}
