package ledger

import (
	"encoding/binary"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// ResumeEntry returns the entry by which a group goes on from a cold start on an operator's word.
// It begins a term and an era, and changes no row; see history.Resumes. The id must be from TermID, for a term after a restart.
func ResumeEntry(wall time.Time, id uint64) []byte {
	data := binary.LittleEndian.AppendUint64([]byte{entry.KindResume}, uint64(wall.Unix()))
	return binary.LittleEndian.AppendUint64(data, id)
}

func (l *Ledger) resume(now time.Duration, body []byte) (uint64, error) {
	if len(body) != 16 {
		return 0, entry.ErrMalformed
	}
	if err := lineage.ForEntry.CheckRoom(l.version); err != nil {
		return 0, err
	}
	version := l.version.Resumed(time.Unix(int64(binary.LittleEndian.Uint64(body)), 0))
	// A publish that left an older row alone would be answered with a version that no host shows any more.
	c := l.changes
	c.BeforeRestart = version
	l.setChanges(c)
	h := l.history
	h.Resumes = h.Resumes.With(version)
	l.keepHistory(h, binary.LittleEndian.Uint64(body[8:]))
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	l.commitNoRows(now, version)
	return uint64(version), nil
}

// PointAt returns the restore point at a time, for a log that has reached newest. It may be called at any time.
func (l *Ledger) PointAt(at time.Time, newest row.Version) row.Version {
	return undo.PointAt(at, newest.InEra(l.refusals.History().EraAt(at, newest)))
}
