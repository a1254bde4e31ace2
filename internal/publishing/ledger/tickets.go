package ledger

// The ledger's part in ordering the writers that share a row; see package overtaking.
//
// A publish with beaten changes takes two versions. The first is its answer. Under the second, each beaten row is *put back*: it gets
// its present bytes, or its tombstone, again. So the change counts as written and replaced at once. Hosts reach the answer's
// version, no version names two values, and a retry needs no record. No copy's frontier is ever at the first of the two.
//
// The ranks alone decide how many versions an entry takes. A member that replays it over an image that
// ran ahead agrees on the rows too: either its row is as the others saw it, or a later entry has the last word.

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

// losses has the positions of a publish's beaten changes, and of those among them whose winner had NoNewRows.
type losses struct{ beaten, toFull positionSet }

// applyClaim returns the ticket.
func (l *Ledger) applyClaim(now time.Duration, data []byte) (uint64, error) {
	p, err := entry.ParseClaim(data)
	if err != nil {
		return 0, err
	}
	ticket := l.version.Next(time.Unix(p.Second, 0))
	if !l.issueForRows(ticket) {
		return 0, group.ErrNotLeader
	}
	for position := range p.Len() {
		l.ranks.Claim(p.Table, p.Key(position), ticket, overtaking.Holder{})
	}
	l.ranks.Limit()
	if _, err := entry.ParseClaim(data); err != nil { // the ranks' checksums take over from this one
		l.MarkDamaged()
		return 0, group.ErrNotLeader
	}
	l.noteDate(ticket, p.Second)
	l.commitNoRows(now, ticket)
	return uint64(ticket), nil
}

func (l *Ledger) applyLapse(data []byte) error {
	floor, err := entry.ParseLapse(data)
	if err == nil {
		l.ranks.Lapse(min(floor, l.version+1))
	}
	return err
}

// endTickets is for a new leader, which knows none of them.
func (l *Ledger) endTickets() { l.ranks.Lapse(l.version + 1) }

// contest ranks the changes of a publish that takes some version. Deletes count, and so do writes that change nothing.
// Only writers are ranked. An expiry goes by the rows' versions, and a rollback or a rescue has fenced every writer first.
func (l *Ledger) contest(p publish, version row.Version) (lost losses) {
	if l.ranks.Len() == 0 || len(p.Writer) == 0 {
		return lost
	}
	by := overtaking.HolderOf(p.Publish, version)
	for _, writes := range l.writes {
		for _, write := range writes {
			winner, isBeaten := l.ranks.Contest(write.Table, write.Key, by)
			if isBeaten {
				lost.beaten = lost.beaten.with(write.Position)
			}
			if winner.WasFull {
				lost.toFull = lost.toFull.with(write.Position)
			}
		}
	}
	return lost
}

// removeBeaten takes the beaten changes out of a locked copy's writes, and returns the put-backs of their rows.
// One that would leave its row as it is stays, and so is spared in a rounded table.
func (l *Ledger) removeBeaten(at int, lost losses, version row.Version) (putBacks []exporter.Write) {
	rows := l.copies[at].Partition.Rows
	l.writes[at] = slices.DeleteFunc(l.writes[at], func(write exporter.Write) bool {
		if !lost.beaten.has(write.Position) {
			return false
		}
		present := storedRow(rows, write.Table, write.Key)
		switch {
		case bytes.Equal(present.Value, write.Value):
			return false
		case present.Deleted() && present.Version < version && lost.toFull.has(write.Position):
			// The winner may have been refused for want of room, which it would not have been after this write.
			l.noteUnchanged(write.Position, batch.Refused)
			return true
		}
		putBack := exporter.Write{Table: write.Table, Key: write.Key}
		if !present.Deleted() {
			putBack.Value = bytes.Clone(present.Value)
		}
		putBack.Protect()
		if !bytes.Equal(storedRow(rows, write.Table, write.Key).Value, putBack.Value) { // the row's own checksum is checked again
			rows.MarkDamaged()
		}
		putBacks = append(putBacks, putBack)
		return true
	})
	return putBacks
}
