package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// kindDropTables is followed by 8 bytes each: the wall clock in seconds, and the tables. Older logs have a kindDrop for each table.
const kindDropTables = 72

// DropEntry returns the entry that deletes all of some tables' rows in a group. Each such
// entry ends the sessions that feed their model, so a release's tables should go in one.
func DropEntry(wall time.Time, tables ...row.Table) ([]byte, error) {
	return binary.Append(binary.LittleEndian.AppendUint64([]byte{kindDropTables}, uint64(wall.Unix())), binary.LittleEndian, tables)
}

func parseDrop(entry []byte) (second int64, tables []row.Table, _ error) {
	if body := entry[1:]; entry[0] == kindDrop {
		p, err := parsePublish(body)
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
		return 0, nil, errMalformed
	}
	return second, tables, nil
}

func (l *Ledger) applyDrop(now time.Duration, entry []byte) (uint64, error) {
	second, tables, err := parseDrop(entry)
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
