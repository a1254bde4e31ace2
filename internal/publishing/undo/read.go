package undo

import (
	"errors"
	"slices"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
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
	// Part is how many values of the version that follows After the reader has already; see parts.go.
	Part uint64
	// Terms is the group's history, from After on. Blocks of any other history are passed over.
	Terms []history.Term
	// Tables is empty to ask only how far the log reaches, which reads no records.
	Tables []row.Table
}

// Page is the beginning of a query's answer.
type Page struct {
	// Runs has the records of the versions up to Through, in order, for Decode.
	Runs    []byte
	Through row.Version
	// Part, unless it is zero, says that Runs goes on into the next version, up to that many of its values.
	Part uint64
}

// Beyond returns the query for what follows one of its pages.
func (q Query) Beyond(page Page) Query {
	q.After, q.Part = page.Through, page.Part
	return q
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
		query = query.Beyond(page)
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
	for read := int64(0); page.Through < query.Through && read < pageBytes && page.Part == 0; {
		s, at := l.files.find(query, page.Through)
		if s == nil {
			break
		}
		found := s.blocks[at]
		if len(query.Tables) == 0 {
			page.Through = min(found.through, query.Through)
			continue
		}
		var err error
		if page, err = l.files.extend(page, s, found, query); err != nil {
			l.store.noteFailure(err)
			s.blocks = slices.Delete(s.blocks, at, at+1)
			continue
		}
		read += found.length
	}
	if page.Through == query.After && page.Part == 0 {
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
