package ledger

// An import, a mirror and a rollback compare the group's rows with what they want, and leave alone those that they find right.
// Such a row is theirs from then on, though its version is old. So an old version proves that nobody has chosen a row since
// the fork only if nobody has compared its table since. The group therefore keeps the version of each table's last comparison.
//
// Earlier versions of Freshet noted none, so any use of the group before its upgrade counts as a comparison of every table.

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// ComparisonEntry returns the entry which says that a writer has compared some tables' rows with its own.
func ComparisonEntry(wall time.Time, tables []row.Table) []byte {
	data := binary.LittleEndian.AppendUint64([]byte{entry.KindComparison}, uint64(wall.Unix()))
	for _, table := range tables {
		data = binary.LittleEndian.AppendUint64(data, uint64(table))
	}
	return data
}

func (l *Ledger) applyComparison(now time.Duration, body []byte) (uint64, error) {
	second, tables, err := parseTables(body)
	if err != nil {
		return 0, err
	}
	if l.changes.ClosedAt != 0 {
		return 0, ErrClosed // the override has fenced that writer, and it must not put the salvage in doubt
	}
	version := l.version.Next(time.Unix(second, 0))
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	c := l.changes
	c.Use.ByOthers = version
	c.Salvages = c.Salvages.afterComparison(version, tables)
	l.setChanges(c)
	for _, held := range l.copies {
		held.Commit(now, version, nil)
	}
	return uint64(version), nil
}

func (s salvages) afterComparison(version row.Version, tables []row.Table) salvages {
	compared := make(map[row.Table]row.Version, len(s.Compared)+len(tables))
	maps.Copy(compared, s.Compared)
	for _, table := range tables {
		compared[table] = version
	}
	s.Compared = compared
	return s
}

// afterNotesBegin takes in a term or an override of software that notes comparisons. Only the first changes anything.
func (c changes) afterNotesBegin() changes {
	if !c.Salvages.NotesBegan {
		c.Salvages.NotesBegan, c.Salvages.Unnoted = true, c.Use.ByOthers
	}
	return c
}

// afterDrop forgets the comparisons of tables whose rows are gone.
func (s salvages) afterDrop(tables []row.Table) salvages {
	s.Compared = maps.Clone(s.Compared)
	for _, table := range tables {
		delete(s.Compared, table)
	}
	return s
}

// lastComparison returns the version at which a table was last compared, or its release was rolled back. It may be called at any time.
func (l *Ledger) lastComparison(table row.Table) row.Version {
	stop, _ := l.stopOf(table)
	noted := l.currentChanges().Salvages
	return max(noted.Compared[table], noted.Unnoted, stop.At)
}
