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
	if body := data[1:]; data[0] == entry.KindDrop {
		p, err := entry.Parse(data)
		if err != nil {
			return 0, nil, err
		}
		second, tables = p.Second, []row.Table{p.Table}
	} else if len(body) > 8 && len(body)%8 == 0 {
		second = int64(binary.LittleEndian.Uint64(body))
		for word := range slices.Chunk(body[8:], 8) {
			tables = append(tables, row.Table(binary.LittleEndian.Uint64(word)))
		}
	}
	if len(tables) == 0 || slices.ContainsFunc(tables, func(table row.Table) bool { return !table.Valid() }) {
		return 0, nil, entry.ErrMalformed
	}
	return second, tables, nil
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
	l.setChanges(l.changes.afterDrop(l.version))
	l.catchUpDigest()
	for _, held := range l.copies {
		held.CommitDrop(now, l.version, tables...)
	}
	return uint64(l.version), nil
}
