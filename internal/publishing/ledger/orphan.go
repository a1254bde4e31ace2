package ledger

// A log alone does not say what was published. Whether a stamped publish took effect depends on its writer's earlier
// entries, and its version on all of them. So the rows of an orphan are a guess: each has the last value that the log
// may have given it, under a version that is only a time. A rescue leaves them all to the operator.

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// guessedWriters leaves out the publishes that an orphan itself shows to have changed nothing.
type guessedWriters struct {
	// opened has the highest epoch of each writer's opens, and last the sequence that each epoch last applied.
	opened map[string]uint64
	last   map[guessedEpoch]uint64
	seen   map[guessedPublish]bool
}

type guessedEpoch struct {
	writer string
	epoch  uint64
}

type guessedPublish struct {
	guessedEpoch
	sequence, fingerprint uint64
}

// admits passes over a fenced publish, and a retry. But one that overtook an earlier publish took effect only when it was sent again.
func (g guessedWriters) admits(p publish) bool {
	epoch := guessedEpoch{string(p.writer), p.Epoch}
	sent := guessedPublish{epoch, p.Sequence, p.Fingerprint}
	if p.Epoch < g.opened[epoch.writer] || g.seen[sent] && p.Sequence <= g.last[epoch] {
		return false
	}
	g.seen[sent], g.last[epoch] = true, p.Sequence
	return true
}

// guess replaces the ledger's rows by those of an orphan.
func (l *Ledger) guess(now time.Duration, orphan *group.Orphan) (Provenance, error) {
	l.Reset(now)
	l.followModels(now, l.node.Catalog())
	from := Provenance{Orphan: orphan.Terms}
	writers := guessedWriters{map[string]uint64{}, map[guessedEpoch]uint64{}, map[guessedPublish]bool{}}
	for entry, err := range unmerged(orphan.Entries) {
		if err != nil {
			return from, err
		}
		kind, p := entry[0], publish{}
		switch kind {
		case kindPublish, kindOpen, kindDrop:
			p, err = parsePublish(entry[1:])
		case kindFlaggedPublish:
			p, err = parseFlaggedPublish(entry[1:])
		default:
			l.followUncommitted(now, entry)
			continue
		}
		// Rounded up, so that the group's row supersedes a guess only if it is later for sure.
		version, stamped := l.version.Next(time.Unix(p.Second+1, 0)), len(p.writer) > 0
		switch {
		case err != nil:
			continue
		case kind == kindOpen:
			if orphan.Whole { // or else the open may be one that a lost frame replaced
				writers.opened[string(p.writer)] = max(writers.opened[string(p.writer)], p.Epoch)
			}
			continue
		case kind == kindDrop && p.Table.Valid():
			for _, held := range l.copies {
				held.CommitDrop(now, version, p.Table)
			}
		case kind != kindDrop && xxh3.Hash(p.rows) == p.Fingerprint && (!stamped || writers.admits(p)) && l.sortWrites(p) == nil:
			for i, held := range l.copies {
				held.Commit(now, version, l.writes[i])
			}
		}
		l.clearWrites()
		l.setVersion(version)
	}
	return from, nil
}
