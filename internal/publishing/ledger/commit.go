package ledger

// A copy's lock is also held by the senders that code its rows, for most of the time if a region is behind. A publish needs
// every copy of its group. With four that are each free a third of the time, a lane that asked again every few
// microseconds would hardly run. So it locks each copy once for a publish, and once for all the parts of a merged entry.

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// errAnswerInDoubt is for a publish whose rows were compared with damaged ones, so that our answer could differ from what the other
// members did. The entry has still been applied, so that later ones get the right versions. The trainer's retry is answered after a reload.
var errAnswerInDoubt = group.ErrNotLeader

// writeRows gives each copy its part of writes, under a version that has just been issued. If some are beaten, so has the next.
func (l *Ledger) writeRows(now time.Duration, p publish, version row.Version, lost losses) (err error) {
	var picked []int
	if !p.Has(entry.NoNewRows) {
		picked = l.pickSamples(p, int(p.Writes), int(p.Deletes))
	}
	var sparing exporter.Sparing
	if p.Has(entry.SkipUnchanged) {
		sparing = exporter.Sparing{Spared: l.noteUnchanged, RenewUpTo: l.renewUpTo(p)}
	}
	for at, held := range l.copies {
		l.keepingDigest(at, func() {
			damaged := l.withCopy(at, func() {
				if p.YieldsAbove != 0 {
					l.removeYielded(at, l.writers.byName[string(p.Writer)], p.YieldsAbove, version)
				}
				if p.Has(entry.NoNewRows) {
					l.removeNew(at, version)
					picked = l.pickAmongTaken(at, p)
				}
				var putBacks []exporter.Write
				if lost.beaten != nil {
					putBacks = l.removeBeaten(at, lost, version)
				}
				l.sample(now, at, p, picked)
				held.SetUndoLog(l.undo)
				if lost.beaten != nil {
					held.CommitPairLocked(now, version, l.writes[at], sparing, putBacks)
				} else {
					held.CommitLocked(now, version, l.writes[at], sparing)
				}
			})
			if damaged && (p.Has(entry.SkipUnchanged|entry.NoNewRows) || p.YieldsAbove != 0 || lost.toFull != nil) {
				err = errAnswerInDoubt
			}
		})
	}
	if p.Has(entry.NoNewRows) || lost.toFull != nil {
		l.recordRefused(p, version, err == nil)
	}
	return err
}

// commitNoRows gives every copy a version that has just been issued, and that changes no row.
func (l *Ledger) commitNoRows(now time.Duration, version row.Version) {
	for at, held := range l.copies {
		l.withCopy(at, func() { held.CommitLocked(now, version, nil, exporter.Sparing{}) })
	}
}

// withCopy calls use with a copy locked, and reports whether its rows are damaged afterwards.
func (l *Ledger) withCopy(at int, use func()) (damaged bool) {
	held := l.copies[at]
	if !l.holdsCopies {
		held.Lock()
		defer held.Unlock()
	}
	use()
	return held.Partition.Rows.Damaged()
}

// holdCopies locks or unlocks all the copies, unless that has been done.
func (l *Ledger) holdCopies(hold bool) {
	if hold == l.holdsCopies {
		return
	}
	l.holdsCopies = hold
	l.located.forget()
	for _, held := range l.copies {
		if hold {
			held.Lock()
		} else {
			held.Unlock()
		}
	}
}

// mayHoldCopies reports whether applying an entry would reach the copies only through withCopy.
// A term's first version also gives them its history, and a ledger that is behind digests rows.
func (l *Ledger) mayHoldCopies(data []byte) bool {
	return isOnRowsPath(data[0]) && l.nextTerm == 0 && !l.behind()
}

// isOnRowsPath reports whether clients' requests become entries of a kind.
func isOnRowsPath(kind byte) bool {
	switch kind {
	case entry.KindPublish, entry.KindFlaggedPublish, entry.KindTicketedPublish, entry.KindOpen, entry.KindClaim, entry.KindLapse:
		return true
	}
	return false
}
