package main

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// record is a ledger, and beside it a plain list of all that it has written.
type record struct {
	*ledger
	version uint64
	writes  map[uint64][]write
}

type write struct {
	version uint64
	value   []byte
}

func newRecord() *record {
	v := new(values)
	random := rand.NewChaCha8([32]byte{})
	for walk := range 100 {
		for step := range v[walk] {
			_, _ = random.Read(v[walk][step][:])
		}
	}
	return &record{ledger: newLedger(v, 5, 100, 2, func(id uint64) int { return int(id >> 63) }), writes: map[uint64][]write{}}
}

// commit writes up to seven rows of each partition, so many times. It uses only even versions.
func (r *record) commit(times int) {
	for range times {
		for _, p := range r.parts {
			r.version += 2
			b := batch{ids: make([]uint64, min(7, p.mostInCommit())), values: make([]byte, 7*rowBytes)}
			r.next(p, r.version, b)
			for i, id := range b.ids {
				r.writes[id] = append(r.writes[id], write{r.version, b.value(i)})
			}
		}
	}
}

// asOf returns a row's last write up to a version.
func (r *record) asOf(id, version uint64) (last write, count int) {
	for _, w := range r.writes[id] {
		if w.version <= version {
			last, count = w, count+1
		}
	}
	return last, count
}

func TestTheLedgerKnowsEveryRowAtEveryVersion(t *testing.T) {
	r := newRecord()
	r.commit(40)
	if len(r.writes) != 100 || !r.loaded() {
		t.Fatalf("%d rows were written", len(r.writes))
	}
	checker := r.checker()
	for id, writes := range r.writes {
		for version := range writes[len(writes)-1].version + 1 {
			last, count := r.asOf(id, version)
			row, err := checker.check(id, version, last.value)
			if err != nil || int(row.writes) != count || row.supersededAt.IsZero() != (count == len(writes)) {
				t.Fatalf("row %d at version %d, after %d of %d writes: %+v, %v", id, version, count, len(writes), row, err)
			}
		}
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	r := newRecord()
	r.commit(40)
	id, other := r.id(3), r.id(4)
	first, second := r.writes[id][0], r.writes[id][1]
	flipped := bytes.Clone(second.value)
	flipped[rowBytes-1] ^= 0x80
	for name, wrong := range map[string]write{
		"a flipped bit":             {second.version, flipped},
		"an old value as new":       {second.version, first.value},
		"a new value too early":     {second.version - 1, second.value},
		"another row's value":       {second.version, r.writes[other][1].value},
		"not found":                 {second.version, nil},
		"found before its write":    {first.version - 1, first.value},
		"a version not yet reached": {r.version + 1, r.writes[id][len(r.writes[id])-1].value},
	} {
		if _, err := r.checker().check(id, wrong.version, wrong.value); err == nil {
			t.Errorf("%s passes", name)
		}
	}
	if _, err := r.checker().check(r.id(100), first.version, first.value); err == nil {
		t.Error("a row that was never written passes")
	}
}

// fakeNode answers from a record, as of a version.
type fakeNode struct {
	*record
	frontier uint64
	flips    bool
	err      error
}

func (n *fakeNode) Lookup(_ context.Context, _ string, ids []uint64) (*client.Rows, error) {
	rows := &client.Rows{Table: client.Table{Format: client.FP16, Dimension: dimension}, IDs: ids}
	for _, id := range ids {
		last, _ := n.asOf(id, n.frontier)
		rows.Values, rows.Versions, rows.Found = append(rows.Values, last.value...), append(rows.Versions, last.version), append(rows.Found, true)
	}
	if n.flips {
		rows.Values[len(rows.Values)-1] ^= 1
	}
	return rows, n.err
}

func TestAWatchJudgesANodeByItsLicence(t *testing.T) {
	lag := func(n *fakeNode, _ *watch) {
		n.commit(1)
		for _, p := range n.parts {
			p.commits[len(p.commits)-1].at = time.Now().Add(-mostLag)
		}
	}
	refuse := func(n *fakeNode, _ *watch) { n.err = &client.NotReadyError{} }
	hang := func(n *fakeNode, w *watch) { n.err, w.answered = errors.New("timeout"), time.Now().Add(-mostLag) }
	for name, c := range map[string]struct {
		licence licence
		fault   func(*fakeNode, *watch)
		want    []violation
		behind  bool
	}{
		"healthy":          {none, func(*fakeNode, *watch) {}, nil, false},
		"behind":           {none, lag, []violation{fellBehind}, true},
		"behind, cut off":  {cutOff, lag, nil, true},
		"silent":           {none, hang, []violation{fellBehind}, true},
		"unready, cut off": {cutOff, refuse, []violation{refused}, true},
		"unready, down":    {down, refuse, nil, true},
		"wrong":            {down, func(n *fakeNode, _ *watch) { n.flips = true }, []violation{wrongInLookup}, false},
		"going backward":   {down, func(n *fakeNode, _ *watch) { n.frontier -= 4 }, []violation{wrongInLookup}, false},
	} {
		n, result := &fakeNode{record: newRecord()}, newResult()
		n.commit(40)
		n.frontier = n.version
		w := newWatch("node", n, n.ledger, result, 1)
		w.licence = c.licence
		w.look(t.Context())
		c.fault(n, w)
		w.look(t.Context())
		if got := slices.Sorted(maps.Keys(result.violations)); !slices.Equal(got, c.want) || c.behind && w.lastBehind().IsZero() {
			t.Errorf("%s: %v, and last behind at %v", name, got, w.lastBehind())
		}
	}
}
