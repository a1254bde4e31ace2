package ledger

import (
	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
)

// In a table that is rounded, a trainer often publishes the bytes that a row already has.
// Such a write changes nothing: the row keeps its version, and no feed hears of it.
//
// Every member must leave the same rows alone. So the entry itself says whether the rule
// applies, as the members' configurations may differ for a while, and the bytes are compared when
// the entry is applied. A member that replays the log over an image that ran ahead ends up with the
// same rows too. If its row is older than the entry, that is the state which the others compared
// with. If not, the write loses to the row's version, whatever the comparison would have said.
//
// Two writes are never left alone. One is a row's first after an expiry.Marker, or the row would expire while it is trained.
// The other is a row's first after an override, a salvage, or a restart, which may have been on a backup. The rows that the group went on without
// may yet come back, and only its version can show them that the row has been published since.

// Unchanged lists the changes of a publish that left their rows as they were.
type Unchanged struct {
	// Positions are among the publish's writes and then its deletes, in no particular order.
	Positions []uint32
	// Versions has the version that each of those rows keeps, the YieldsAbove of one that was yielded, or batch.Refused.
	Versions []uint64
}

// Unchanged describes the last publish or open that was applied. Call it from
// the function given to group.Node.Propose, which runs before the next entry is applied.
func (l *Ledger) Unchanged() Unchanged { return l.unchanged }

func (l *Ledger) noteUnchanged(position uint32, kept row.Version) {
	l.unchanged.Positions = append(l.unchanged.Positions, position)
	l.unchanged.Versions = append(l.unchanged.Versions, uint64(kept))
}

// renewUpTo returns the version up to which a publish writes rows even if they have its bytes.
func (l *Ledger) renewUpTo(p publish) row.Version {
	return max(l.changes.Rewritten, l.changes.BeforeRestart, l.changes.Salvages.Provisional, l.ExpiryClock(p.Table).RenewUpTo())
}

// answerRetry finds the rows that the original left alone, without any record of what it did: a row that is older than
// the original was left alone by it. A row that has been written since gets the publish's own version.
//
// It does so whatever the retry's flags, since the table's precision may have changed.
// And the original may have come before the last marker of expiry or the last restart, so a retry renews nothing.
func (l *Ledger) answerRetry(p publish, version row.Version) (err error) {
	by := l.writers.byName[string(p.Writer)]
	yieldedAbove := by.yieldOf(p.Sequence)
	refused, isIntact := l.refusedRows.of(by, version)
	if !isIntact {
		l.MarkDamaged()
		return errAnswerInDoubt
	}
	for at, held := range l.copies {
		l.removeRefused(at, refused)
		damaged := l.withCopy(at, func() {
			if yieldedAbove != 0 {
				l.removeYielded(at, by, yieldedAbove, version)
			}
			held.ReportSparedLocked(version, l.writes[at], exporter.Sparing{Spared: l.noteUnchanged, RenewUpTo: l.changes.Rewritten})
		})
		if damaged {
			err = errAnswerInDoubt
		}
	}
	return err
}
