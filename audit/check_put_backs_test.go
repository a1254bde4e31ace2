//go:build linux

package main

import "testing"

func TestAValueMayComeBackOnlyJustAfterAWriteThatOverlappedItsOwn(t *testing.T) {
	const won, lost, third = 3, 5, 7
	write := func(writer string, from, to moment, hash, version uint64) *Batch {
		return &Batch{Writer: writer, Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: from * second, Done: to * second}
	}
	winner, deleter, loser := write("near", 11, 12, won, 10), write("near", 11, 12, 0, 10), write("far", 10, 14, lost, 20)
	for _, c := range []struct {
		name    string
		batches []*Batch
		answers []Seen
		allowed bool
	}{
		{"it is put back", []*Batch{winner, loser}, []Seen{{0, 21, won}}, true},
		{"the loser had no answer", []*Batch{winner, write("far", 10, 14, lost, 0)}, []Seen{{0, 21, won}}, true},
		{"the loser had no answer, and loses twice", []*Batch{winner, write("far", 10, 14, lost, 0)}, []Seen{{0, 21, won}, {0, 31, won}}, false},
		{"the loser had no answer, and is served later", []*Batch{winner, write("far", 10, 14, lost, 0)}, []Seen{{0, 21, won}, {0, 30, lost}}, false},
		{"two losers had no answer", []*Batch{winner, write("far", 10, 14, lost, 0), write("other", 10, 14, third, 0)}, []Seen{{0, 21, won}, {0, 31, won}}, true},
		{"the winner had none", []*Batch{write("near", 11, 12, won, 0), loser}, []Seen{{0, 21, won}}, true},
		{"two lost to it", []*Batch{winner, write("other", 10, 14, third, 15), loser}, []Seen{{0, 21, won}}, true},
		{"a delete is put back", []*Batch{deleter, loser}, []Seen{{0, 25, 0}}, true},
		{"it comes back two versions later", []*Batch{winner, loser}, []Seen{{0, 22, won}}, false},
		{"it comes back under the loser's version", []*Batch{winner, loser}, []Seen{{0, 20, won}}, false},
		{"it comes back with no loser", []*Batch{winner}, []Seen{{0, 11, won}}, false},
		{"the loser began after the winner had ended", []*Batch{winner, write("far", 13, 14, lost, 20)}, []Seen{{0, 21, won}}, false},
		{"both are of one writer", []*Batch{winner, write("near", 10, 14, lost, 20)}, []Seen{{0, 21, won}}, false},
		{"the loser's value was served", []*Batch{winner, loser}, []Seen{{0, 20, lost}, {0, 21, won}}, false},
		{"the loser's delete was served", []*Batch{winner, write("far", 10, 14, 0, 20)}, []Seen{{0, 20, 0}, {0, 21, won}}, false},
		{"a later write came between", []*Batch{winner, write("near", 13, 13, third, 15), loser}, []Seen{{0, 21, won}}, false},
		{"it is not found at the loser's version", []*Batch{deleter, loser}, []Seen{{0, 20, 0}}, false},
		{"the delete had ended before the loser began", []*Batch{deleter, write("far", 13, 14, lost, 20)}, []Seen{{0, 25, 0}}, false},
	} {
		r := &Record{Tables: []Table{{Name: "exact"}}, Rows: []Row{{}}, Hosts: []Host{{}}, Batches: c.batches}
		for i, s := range c.answers {
			answer(r, origin, moment(20+i)*second, s)
		}
		if v := check(r); (v.counts["published"]+v.counts["absent"]+v.counts["durable"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches)
		}
	}
}

func TestARescueMayLackAReceiptsValueOnlyIfThatWriteMayHaveLostItsRow(t *testing.T) {
	const won, lost, third = 3, 5, 7
	write := func(writer string, from, to moment, hash, version uint64) *Batch {
		return &Batch{Writer: writer, Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: from * second, Done: to * second}
	}
	winner, loser, receipt := write("near", 11, 12, won, 10), write("far", 10, 14, lost, 20), Seen{0, 20, lost}
	for _, c := range []struct {
		name    string
		batches []*Batch
		answers []Seen
		allowed bool
	}{
		{"it was seen to be put back", []*Batch{winner, loser}, []Seen{{0, 21, won}}, true},
		{"nobody read the row", []*Batch{winner, loser}, nil, true},
		{"the receipt's value was served", []*Batch{winner, loser}, []Seen{receipt}, false},
		{"the writes did not overlap", []*Batch{winner, write("far", 13, 14, lost, 20)}, nil, false},
		{"both are of one writer", []*Batch{winner, write("near", 10, 14, lost, 20)}, nil, false},
		{"a later write came between", []*Batch{winner, write("near", 13, 13, third, 15), loser}, nil, false},
	} {
		r := &Record{Tables: []Table{{Name: "exact"}}, Rows: []Row{{}}, Hosts: []Host{{}}, Batches: c.batches}
		for _, s := range c.answers {
			answer(r, origin, 20*second, s)
		}
		r.Rescues = []Rescue{{At: 30 * second, Kept: []Seen{receipt}, After: []Seen{{0, 99, won}}}}
		if v := check(r); (v.counts["rescued"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches)
		}
	}
}
