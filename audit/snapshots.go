//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/freshet/audit/lifecycle"
)

// readSnapshot reads the folder of an export or a salvage, as docs/snapshots.md describes it.
// A row that appears twice is returned twice. A version that the files do not give is zero.
func (r *run) readSnapshot(folder string) (rows []Seen) {
	for _, file := range get(filepath.Glob(filepath.Join(folder, "*.safetensors"))) {
		tensors := get(lifecycle.ReadTensors(file))
		for index, t := range r.model.tables {
			add := func(id, version uint64, value []byte) {
				if row, known := r.model.byID[index][id]; known {
					rows = append(rows, Seen{row, version, hash(value)})
				} else if index != ballastTable {
					rows = append(rows, Seen{int32(t.first), version, hash(nil)}) // The published check rejects its value.
				}
			}
			ids, versions := tensors[t.name+".ids"], tensors[t.name+".versions"]
			values := split(tensors[t.name+".weight"], nil, len(ids)/8)
			for i := range values {
				id := binary.LittleEndian.Uint64(ids[8*i:])
				if t.dimension == 0 {
					values[i] = tensors[t.name+"."+strconv.FormatUint(id, 10)]
				}
				add(id, binary.LittleEndian.Uint64(versions[8*i:]), values[i])
			}
		}
	}
	return rows
}

// export kills a first try at some moment, and then runs the command until it has finished. It returns nil if it never does.
func (r *run) export(folder string) []Seen {
	r.fault("export")
	a := Answer{Kind: export, Host: origin, Sent: r.now()}
	timeout := between(r.random, 0, 0.15)
	finished := r.await("an export finishes", "P45", limit, func() string {
		problem := r.command(timeout, "export", folder, "--file-size", "32KiB")
		if _, err := os.Stat(filepath.Join(folder, "manifest.json")); err == nil {
			return ""
		}
		timeout = limit
		return "no manifest: " + problem
	})
	if !finished {
		return nil
	}
	a.Got, a.Rows = r.now(), r.readSnapshot(folder)
	r.update(func(record *Record) { record.Answers = append(record.Answers, a) })
	return a.Rows
}

// rollBack imports an export, with the trainers stopped. Each try is in the record as a publish with no
// acknowledgement, of the files' rows and of a delete of all others. Then the origin must have just the files' rows.
func (r *run) rollBack(folder string, rows []Seen) {
	r.fault("import")
	r.stopWriters()
	defer r.startWriters()
	want := make([]uint64, len(r.model.rows))
	for _, s := range rows {
		want[s.Row] = s.Hash
	}
	r.awaitCensus() // Whatever the trainers left in flight has landed.
	timeout := between(r.random, 0, 0.3)
	r.await("an import finishes", "P46", limit, func() string {
		b := &Batch{Writer: fmt.Sprint("import at ", r.now()), Hashes: want, Sent: r.now(), Done: never, Impatient: true}
		for row := range want {
			b.Rows = append(b.Rows, int32(row))
		}
		r.update(func(record *Record) { record.Batches = append(record.Batches, b) })
		problem := r.command(timeout, "import", folder, "--exact")
		r.finish(b, nil, errors.New("an import gives no versions"))
		timeout = limit
		return problem
	})
	have := r.awaitCensus()
	r.await("the origin has just the files' rows", "P46", 0, func() string {
		wrong := slices.DeleteFunc(have, func(s Seen) bool { return s.Hash == want[s.Row] })
		if len(wrong) > 0 {
			return fmt.Sprintf("%d of %d rows differ, such as row %d, which is %v", len(wrong), len(want), wrong[0].Row, wrong[0])
		}
		return ""
	})
}

// awaitCensus returns every row of the origin, as read after this call began, or nil if the origin does not answer.
func (r *run) awaitCensus() []Seen { return r.awaitCensusFor(time.Minute) }

func (r *run) awaitCensusFor(limit time.Duration) (rows []Seen) {
	from := r.now()
	r.await("every row of the origin is read", "P14", limit, func() string {
		r.mu.Lock()
		defer r.mu.Unlock()
		swept := map[[2]int]bool{}
		for _, a := range slices.Backward(r.record.Answers) {
			if a.Got < from-time.Second {
				break
			} else if a.Host == origin && a.Kind == sweep && a.Sent > from {
				swept[[2]int{a.Table, a.Partition}] = true
			}
		}
		var unread []string
		for table, cells := range r.model.cells {
			for p, cell := range cells {
				if len(cell) > 0 && !swept[[2]int{table, p}] {
					unread = append(unread, fmt.Sprint(r.model.tables[table].name, "/", p))
				}
			}
		}
		if len(unread) == 0 {
			rows = slices.Clone(r.latest[origin])
		}
		return strings.Join(unread, " ")
	})
	return rows
}

// snapshots follows docs/snapshots.md: exports beside running trainers and rollbacks to them, while origin nodes fail.
func snapshots(r *run) {
	r.insist("P46", "release", "complete", baseRelease) // Otherwise an import asks before it deletes rows. See docs/tables.md.
	defer r.inBackground(func() {
		r.chaos(length, 3, []mischief{restart("origin"), badFolder("origin"), isolate("origin"), loseAcknowledgements}, []mischief{restart("host", "relay"), cutLink})
	})()
	for round, until := 0, time.Now().Add(length); time.Now().Before(until); round++ {
		folder := r.path(fmt.Sprint("export-", round))
		rows := r.export(folder)
		time.Sleep(between(r.random, 0, 8))
		if rows != nil && round%3 == 1 {
			r.rollBack(folder, rows)
		}
	}
}
