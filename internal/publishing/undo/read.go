package undo

import (
	"errors"
	"slices"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// pageBytes is about how much of the disk is read for one page.
const pageBytes = 1 << 20

// ErrGap says that a log lacks the version that a query begins with.
var ErrGap = errors.New("the history has a gap")

// Query asks for the rows that some versions have replaced, as they were at a restore point.
type Query struct {
	Point row.Version
	// The versions are those above After, up to and including Through. A reader begins with After at Point-1.
	After, Through row.Version
	// Terms is the group's history, from After on. Blocks of any other history are passed over.
	Terms []history.Term
	// Tables is empty to ask only how far the log reaches, which reads no records.
	Tables []row.Table
}

// Page is the beginning of a query's answer.
type Page struct {
	// Runs has the records of the versions up to Through, in order, for Decode. Through is above the query's After.
	Runs    []byte
	Through row.Version
}

// Split cuts a page that begins after some version into pieces of about so many bytes. Only the last claims to complete any version.
func (p Page) Split(after row.Version, bytes int) (pieces []Page) {
	for end := 0; end+runHeadBytes <= len(p.Runs); end += runBytes(p.Runs[end:]) {
		if end >= bytes {
			pieces = append(pieces, Page{Runs: p.Runs[:end], Through: after})
			p.Runs, end = p.Runs[end:], 0
		}
	}
	return append(pieces, p)
}

// A Source answers queries about one group, from one node's log or from several.
type Source func(Query) (Page, error)

// Each calls found with every record of a query's answer. After an error none of them may be used.
func (source Source) Each(query Query, found func(Record)) error {
	for query.After < query.Through {
		page, err := source(query)
		if err != nil {
			return err
		}
		if err := Decode(page.Runs, found); err != nil {
			return err
		}
		query.After = page.Through
	}
	return nil
}

// Read is a Source. Its only error is ErrGap: a block that cannot be read counts as missing.
func (l *Log) Read(query Query) (Page, error) {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.mu.Lock()
	needsNewest := l.head.after < query.Through
	l.mu.Unlock()
	l.flush(needsNewest)

	query.Tables = slices.Sorted(slices.Values(query.Tables))
	page := Page{Through: query.After}
	for read := int64(0); page.Through < query.Through && read < pageBytes; {
		s, at := l.files.find(query, page.Through)
		if s == nil {
			break
		}
		found := s.blocks[at]
		if len(query.Tables) > 0 {
			runs, err := l.files.appendRecords(page.Runs, s, found, query, page.Through)
			if err != nil {
				l.store.noteFailure(err)
				s.blocks = slices.Delete(s.blocks, at, at+1)
				continue
			}
			page.Runs = runs
			read += found.length
		}
		page.Through = min(found.through, query.Through)
	}
	if page.Through == query.After {
		return Page{}, ErrGap
	}
	return page, nil
}

// find returns a block that has the version which follows after, or no segment. A replay may have recorded it twice.
func (f *files) find(query Query, after row.Version) (_ *segment, at int) {
	terms := history.History{Terms: query.Terms}
	serves := func(b location) bool {
		if after < b.after || after >= b.through {
			return false
		}
		return terms.TermOf(b.through).ID == b.term && pointBefore(query.Point, b.period) == query.Point
	}
	for _, s := range f.segments {
		if !s.end.After(after.Time()) || f.index(s) != nil {
			continue
		}
		if at := slices.IndexFunc(s.blocks, serves); at >= 0 {
			return s, at
		}
	}
	return nil, 0
}

// appendRecords appends those of a block that a query asks for, and that came after a version.
func (f *files) appendRecords(runs []byte, s *segment, b location, query Query, after row.Version) ([]byte, error) {
	stored := make([]byte, b.length)
	err := f.use(s, func(file disk.File) (err error) {
		if len(stored) > 0 {
			_, err = file.ReadAt(stored, b.offset)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	writer, isTorn := runWriter{data: runs}, false
	err = Decode(stored, func(r Record) {
		isTorn = isTorn || r.Changed <= b.after || r.Changed > b.through // the run is of the block that this one was to replace; see reuse.go
		_, isWanted := slices.BinarySearch(query.Tables, r.Table)
		inSpan := r.Changed > after && r.Changed <= query.Through
		if isWanted && inSpan && r.Version < query.Point {
			writer.add(r)
		}
	})
	if isTorn {
		return nil, disk.ErrDamaged
	}
	writer.endRun()
	return writer.data, err
}
