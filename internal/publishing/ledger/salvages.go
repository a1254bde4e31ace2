package ledger

// A row does not say who wrote it. But when a second salvage meets a row that has changed since the fork, that decides
// all: a trainer's write should stand, and the first salvage's may be out of date. So the group remembers which
// versions salvages took, and how far each salvage went. Neither record grows with the rows.

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// mostSalvagedSpans are remembered. A salvage takes one, and one more each time that a trainer publishes meanwhile.
	mostSalvagedSpans = 4096
	mostSalvages      = 8
	// mostSalvagedTerms is how many terms a salvage may be beyond another, or beyond a receipt, and still be known to be of its history.
	mostSalvagedTerms = history.MaxTerms
)

// salvages is a value, like the changes that it is part of. Its slices and maps are only ever replaced.
type salvages struct {
	// Spans are in order. In each, only salvages changed rows. They may also have changed any up to UnknownUpTo.
	Spans       []versionSpan `json:",omitempty"`
	UnknownUpTo row.Version   `json:",omitempty"`
	// DeletedByOthers is the last version that deleted a row, and was no salvage's.
	DeletedByOthers row.Version `json:",omitempty"`
	Imported        []imported  `json:",omitempty"`
	// Provisional is the last version at which a salvage wrote rows that their next write must renew; see unchanged.go.
	Provisional row.Version `json:",omitempty"`
	// Compared has the version of each table's last comparison; see comparisons.go.
	Compared map[row.Table]row.Version `json:",omitempty"`
	// NotesBegan says that comparisons are known to be noted. Unnoted is the group's last use before then, which may have compared any table.
	NotesBegan bool        `json:",omitempty"`
	Unnoted    row.Version `json:",omitempty"`
}

type versionSpan struct{ First, Last row.Version }

// imported is a salvage of which whole tables have been judged.
type imported struct {
	ID       uint64
	Position history.Position
	// Frontiers has, for each of those tables, the version up to which the salvage had every change.
	Frontiers map[row.Table]row.Version
}

// afterRescue takes in a version at which a salvage has changed rows. previous is the last that changed any.
func (s salvages) afterRescue(previous, version row.Version) salvages {
	span, earlier := versionSpan{version, version}, s.Spans
	if last := len(earlier) - 1; last >= 0 && earlier[last].Last == previous && previous.Era() == version.Era() {
		span.First = earlier[last].First
		earlier = earlier[:last]
	}
	if len(earlier) == mostSalvagedSpans {
		s.UnknownUpTo = earlier[0].Last
		earlier = earlier[1:]
	}
	s.Spans = append(slices.Clone(earlier), span)
	return s
}

// took reports whether a version is known to be a salvage's.
func (s salvages) took(version row.Version) bool {
	_, found := slices.BinarySearchFunc(s.Spans, version, func(span versionSpan, version row.Version) int {
		switch {
		case span.Last < version:
			return -1
		case span.First > version:
			return 1
		}
		return 0
	})
	return found
}

func (s salvages) afterImport(from Salvage, table row.Table, frontier row.Version) salvages {
	next := imported{ID: from.ID, Position: from.Position, Frontiers: map[row.Table]row.Version{}}
	var others []imported
	for _, earlier := range s.Imported {
		if earlier.ID != from.ID {
			others = append(others, earlier)
			continue
		}
		next.Frontiers = maps.Clone(earlier.Frontiers)
		if earlier.Position.Highest > next.Position.Highest {
			next.Position = earlier.Position
		}
	}
	next.Frontiers[table] = frontier
	s.Imported = slices.Concat(others[max(0, len(others)+1-mostSalvages):], []imported{next})
	return s
}

// coveredByOthers returns a version up to which another salvage had every change that one's history made to a table.
func (s salvages) coveredByOthers(from Salvage, table row.Table) (upTo row.Version) {
	for _, other := range s.Imported {
		if other.ID != from.ID {
			upTo = max(upTo, min(other.Frontiers[table], history.LastShared(other.Position, from.Position)))
		}
	}
	return upTo
}
