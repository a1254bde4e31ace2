//go:build linux

package main

import "testing"

// oneRow returns a record of one row and its writes.
func oneRow(table Table, batches ...*Batch) *Record {
	return &Record{Tables: []Table{table}, Rows: []Row{{}}, Hosts: []Host{{}, {}}, Batches: batches}
}

// writeAt is a write of that row which takes a second. Version zero stands for no acknowledgement.
func writeAt(at moment, hash, version uint64) *Batch {
	return &Batch{Writer: "trainer", Sequence: int(at), Rows: []int32{0}, Hashes: []uint64{hash}, Versions: []uint64{version}, Sent: at, Done: at + second}
}

func TestARollbackGivesEachRowItsValueOfThatMoment(t *testing.T) {
	const absent, early, late, unanswered = 0, 3, 5, 7
	for _, c := range []struct {
		name     string
		at       moment
		accounts []uint64
		allowed  bool
	}{
		{"before the first write", 5 * second, []uint64{absent}, true},
		{"a new row is kept", 5 * second, []uint64{early}, false},
		{"between two writes", 15 * second, []uint64{early}, true},
		{"a later write is kept", 15 * second, []uint64{late}, false},
		{"a row is lost", 15 * second, []uint64{absent}, false},
		{"a write in flight is in", 20*second + second/2, []uint64{late, late}, true},
		{"a write in flight is out", 20*second + second/2, []uint64{early, early}, true},
		{"an export and a rollback differ on it", 20*second + second/2, []uint64{early, late}, false},
		{"too far back", 25 * second, []uint64{early}, false},
		{"a write with no answer, before it was sent", 25 * second, []uint64{unanswered}, false},
		{"the same afterwards", 35 * second, []uint64{unanswered}, true},
	} {
		r := oneRow(Table{}, writeAt(10*second, early, 10), writeAt(20*second, late, 20), writeAt(30*second, unanswered, 0))
		for _, hash := range c.accounts {
			r.Pasts = append(r.Pasts, Past{At: c.at, Rows: []Seen{{Hash: hash}}})
		}
		if v := check(r); (v.counts["past"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["past"])
		}
	}
}

func TestOnlyWritersFromAfterARollbackGoOn(t *testing.T) {
	for _, c := range []struct {
		name         string
		opened, sent moment
		allowed      bool
	}{
		{"before the rollback", second, 5 * second, true},
		{"while stopped", second, 15 * second, false},
		{"an old writer after the resume", second, 25 * second, false},
		{"one that restarted while stopped", 15 * second, 25 * second, false},
		{"a new one", 21 * second, 25 * second, true},
	} {
		r := oneRow(Table{}, writeAt(c.sent, 3, 10))
		r.Opens = []Open{{Writer: "trainer", Done: c.opened}}
		r.Rollbacks = []Rollback{{Done: 10 * second, ResumeBegan: 20 * second}}
		if v := check(r); (v.counts["fencing"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["fencing"])
		}
	}
}

func TestAGuardRefusesWildRequestsAndNoOthers(t *testing.T) {
	const refusal = "row 1 has a norm of 2000, over the table's max_norm of 1000"
	for _, c := range []struct {
		name         string
		wild, served bool
		version      uint64
		err          string
		allowed      bool
	}{
		{name: "refused", wild: true, err: refusal, allowed: true},
		{name: "acknowledged", wild: true, version: 10},
		{name: "refused, and served all the same", wild: true, err: refusal, served: true},
		{name: "healthy", version: 10, served: true, allowed: true},
		{name: "healthy, and refused", err: refusal},
	} {
		b := writeAt(second, 3, c.version)
		b.Err = c.err
		r := oneRow(Table{}, b)
		if c.wild {
			b.Forbidden = b.Rows
		}
		if c.served {
			r.Answers = []Answer{{Kind: lookup, Host: 1, Sent: 5 * second, Got: 5 * second, Rows: []Seen{{0, 10, 3}}}}
		}
		if v := check(r); (v.counts["refused"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["refused"])
		}
	}
}

func TestNoRowExpiresEarly(t *testing.T) {
	first := writeAt(second, 3, 10)
	for _, c := range []struct {
		name    string
		batches []*Batch
		pauses  []Span
		allowed bool
	}{
		{"after its ttl", []*Batch{first}, nil, true},
		{"published again", []*Batch{first, writeAt(15*second, 5, 20)}, nil, false},
		{"published again with the same bytes", []*Batch{first, writeAt(15*second, 3, 10)}, nil, false},
		{"published again after the delete", []*Batch{first, writeAt(25*second, 5, 40)}, nil, true},
		{"the trainer rested", []*Batch{first}, []Span{{5 * second, 25 * second}}, false},
	} {
		r := oneRow(Table{Rounded: true, TTL: 20 * second}, c.batches...)
		r.Pauses = c.pauses
		r.Answers = []Answer{{Kind: lookup, Host: 1, Sent: 30 * second, Got: 30 * second, Rows: []Seen{{Version: 30}}}}
		if v := check(r); (v.counts["expired"] == 0) != c.allowed {
			t.Errorf("%s: allowed should be %v: %q", c.name, c.allowed, v.breaches["expired"])
		}
	}
}

func TestEachModelIsHeldToItsOwnBound(t *testing.T) {
	for bound, allowed := range map[moment]bool{0: true, 15 * second: false} {
		r := oneRow(Table{Bound: bound}, writeAt(second, 3, 10), writeAt(5*second, 5, 20))
		r.Bound = 50 * second
		r.Answers = []Answer{{Kind: lookup, Host: 1, Sent: 30 * second, Got: 30 * second, Rows: []Seen{{0, 10, 3}}}}
		if v := check(r); (v.counts["fresh"] == 0) != allowed {
			t.Errorf("with a bound of %v, allowed should be %v: %q", bound, allowed, v.breaches["fresh"])
		}
	}
}
