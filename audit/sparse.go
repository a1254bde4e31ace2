//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Sparse tables have fewer rows than there are partitions, and those are absent half of the time. So a copy meets a table
// for the first time in mid-session, and a table that is empty at a sender may have rows at its receiver.

func sparseTables(count int) (tables []table) {
	for i := range count {
		t := table{name: fmt.Sprint("sparse", i), format: "fp32", precision: "exact", dimension: 4, rows: 8, sparse: true}
		if i%3 == 2 {
			t.dimension = 0
		}
		tables = append(tables, t)
	}
	return tables
}

// sparseChange writes a row of a sparse table, or deletes one or all. It returns false if none is listed yet.
func (r *run) sparseChange(random *rand.Rand) (change, bool) {
	first := len(r.model.tables) - r.layout.sparse
	listed := int(r.model.listed.Load()) - first
	if listed == 0 {
		return change{}, false
	}
	c := change{table: first + random.IntN(listed)}
	t := r.model.tables[c.table]
	row := []int32{int32(t.first + random.IntN(t.rows))}
	switch choice := random.IntN(10); {
	case choice < 6:
		c.writes = row
	case choice < 9 || t.dimension == 0:
		c.deletes = row
	default:
		for i := range t.rows {
			c.deletes = append(c.deletes, int32(t.first+i))
		}
	}
	return c, true
}

// newTables follows docs/tables.md, for one sparse table after another.
func newTables(r *run) {
	defer r.inBackground(func() {
		r.chaos(length*5/4, 3, []mischief{tangle, tangle, loseBothRelays, restartRegion}, []mischief{island, cutSiblings, cutRelayLink, splitRelays},
			[]mischief{badFolder("relay", "host"), restart("host"), freeze("relay", "host"), restart("origin"), badFolder("origin")})
	})()
	for range r.layout.sparse {
		time.Sleep(between(r.random, 1, 15))
		r.fault("new-table", r.model.listed.Add(1))
		r.configure(r.find(anySite)...)
	}
}
