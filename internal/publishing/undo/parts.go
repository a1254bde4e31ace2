package undo

// One request may delete gigabytes, so a page may end inside a version. Its records are then read in parts.
//
// Members record a version's rows in the same order, but differ in the records that have no value. So a place
// inside a version is a count of the records that have one, and only those decide where a part ends.
// All nodes therefore end it at the same place, and their pages can be compared.

import (
	"bufio"
	"cmp"
	"io"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	// partBytes is about how much of one version a page has at most. A part has at least one row, which may be a dense layer.
	partBytes = 4 << 20
	// mostBookmarks is how many readers can go through large versions side by side, and read no part twice.
	mostBookmarks = 16
)

// bookmark says where in a block a query's next part begins. Without one, the block is read from its start.
type bookmark struct {
	segment *segment
	block   location
	point   row.Version
	tables  []row.Table
	// The run at offset is of that version, which has so many values before it.
	offset  int64
	version row.Version
	values  uint64
}

// blockReader adds one block's records to a page.
type blockReader struct {
	query Query
	// after is the last version that the page had before this block.
	after  row.Version
	writer runWriter
	// version is that of the last record, of which values have been seen, and bytes taken.
	version row.Version
	values  uint64
	bytes   int
	// full says that the page ends inside that version.
	full bool
}

func (r *blockReader) take(record Record) {
	_, isWanted := slices.BinarySearch(r.query.Tables, record.Table)
	inSpan := record.Changed > r.after && record.Changed <= r.query.Through
	if r.full || !isWanted || !inSpan || record.Version >= r.query.Point {
		return
	}
	if record.Changed != r.version {
		r.version, r.values, r.bytes = record.Changed, 0, 0
	}
	var skipped uint64
	if r.version == r.query.After+1 {
		skipped = r.query.Part
	}
	if !record.Deleted() {
		if r.full = r.bytes >= partBytes; r.full {
			return
		}
		r.values++
	}
	if skipped > 0 && r.values <= skipped { // a part begins with a value, so the one before has the records between
		return
	}
	r.writer.add(record)
	if !record.Deleted() {
		r.bytes += rowHeadBytes + len(record.Value)
	}
}

// extend returns a page with those records of a block that a query asks for, as far as they fit. It holds one run at a time.
func (f *files) extend(page Page, s *segment, b location, query Query) (Page, error) {
	reader := blockReader{query: query, after: page.Through, writer: runWriter{data: page.Runs}}
	mark := f.bookmarkFor(s, b, query)
	reader.version, reader.values = mark.version, mark.values
	err := f.use(s, func(file disk.File) error {
		runs := bufio.NewReaderSize(io.NewSectionReader(file, b.offset+mark.offset, b.length-mark.offset), blockBytes)
		var run []byte
		for mark.offset < b.length {
			head, err := runs.Peek(runHeadBytes)
			if err != nil || int64(runBytes(head)) > b.length-mark.offset {
				return cmp.Or(err, disk.ErrDamaged)
			}
			run = slices.Grow(run[:0], runBytes(head))[:runBytes(head)]
			if _, err := io.ReadFull(runs, run); err != nil {
				return err
			}
			isTorn := false
			err = Decode(run, func(r Record) {
				isTorn = isTorn || r.Changed <= b.after || r.Changed > b.through // the run is of the block that this one was to replace; see reuse.go
				reader.take(r)
			})
			if err != nil || isTorn {
				return disk.ErrDamaged
			}
			if reader.full {
				return nil
			}
			mark.offset, mark.version, mark.values = mark.offset+int64(len(run)), reader.version, reader.values
		}
		return nil
	})
	if err != nil {
		return page, err
	}
	reader.writer.endRun()
	if !reader.full {
		return Page{Runs: reader.writer.data, Through: min(b.through, query.Through)}, nil
	}
	if mark.version == reader.version {
		f.bookmarks = append(f.bookmarks[max(len(f.bookmarks)-mostBookmarks+1, 0):], mark)
	}
	return Page{Runs: reader.writer.data, Through: reader.version - 1, Part: reader.values}, nil
}

// bookmarkFor returns the last known place in a block that is not beyond the query's.
func (f *files) bookmarkFor(s *segment, b location, query Query) bookmark {
	best := bookmark{segment: s, block: b, point: query.Point, tables: query.Tables}
	for _, m := range f.bookmarks {
		sameRecords := m.segment == s && m.block == b && m.point == query.Point && slices.Equal(m.tables, query.Tables)
		if sameRecords && query.Part > 0 && m.version == query.After+1 && m.values <= query.Part && m.offset > best.offset {
			best = m
		}
	}
	return best
}
