package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// DropEntry returns the entry that deletes all of some tables' rows in a group. Each such
// entry ends the sessions that feed their model, so a release's tables should go in one.
func DropEntry(wall time.Time, tables ...row.Table) ([]byte, error) {
	return binary.Append(binary.LittleEndian.AppendUint64([]byte{entry.KindDropTables}, uint64(wall.Unix())), binary.LittleEndian, tables)
}

func parseDrop(data []byte) (second int64, tables []row.Table, _ error) {
	if data[0] != entry.KindDrop {
		return parseTables(data[1:])
	}
	p, err := entry.Parse(data)
	if err == nil && !p.Table.Valid() {
		err = entry.ErrMalformed
	}
	return p.Second, []row.Table{p.Table}, err
}

// parseTables reads a body that has the wall clock in seconds, and then one or more tables.
func parseTables(body []byte) (second int64, tables []row.Table, _ error) {
	if len(body) <= 8 || len(body)%8 != 0 {
		return 0, nil, entry.ErrMalformed
	}
	for word := range slices.Chunk(body[8:], 8) {
		tables = append(tables, row.Table(binary.LittleEndian.Uint64(word)))
	}
	if slices.ContainsFunc(tables, func(table row.Table) bool { return !table.Valid() }) {
		return 0, nil, entry.ErrMalformed
	}
	return int64(binary.LittleEndian.Uint64(body)), tables, nil
}

func (l *Ledger) applyDrop(now time.Duration, data []byte) (uint64, error) {
	second, tables, err := parseDrop(data)
	if err != nil {
		return 0, err
	}
	for _, table := range tables {
		if err := l.checkNotRestoring(table); err != nil {
			return 0, err
		}
	}
	if !l.issue(l.version.Next(time.Unix(second, 0))) {
		return 0, group.ErrNotLeader
	}
	c := l.changes.afterDrop(l.version)
	c.Salvages = c.Salvages.afterDrop(tables)
	l.setChanges(c)
	l.catchUpDigest()
	for _, held := range l.copies {
		held.CommitDrop(now, l.version, tables...)
	}
	return uint64(l.version), nil
}
