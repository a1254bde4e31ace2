package ledger

// A log alone does not say what was published. Whether a stamped publish took effect depends on its writer's earlier
// entries, and its version on all of them. So the rows of an orphan are a guess: each has the last value that the log
// may have given it, under a version that is only a time. A rescue leaves them all to the operator.

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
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

func nameOf(p entry.Publish) guessedPublish {
	return guessedPublish{guessedEpoch{string(p.Writer), p.Epoch}, p.Sequence, p.Fingerprint}
}

// admits passes over a fenced publish, and a retry. But one that overtook an earlier publish took effect only when it was sent again.
func (g guessedWriters) admits(p publish) bool {
	sent := nameOf(p.Publish)
	epoch := sent.guessedEpoch
	if p.Epoch < g.opened[epoch.writer] || g.seen[sent] && p.Sequence <= g.last[epoch] {
		return false
	}
	g.seen[sent], g.last[epoch] = true, p.Sequence
	return true
}

// guesser reads one orphan into a ledger.
type guesser struct {
	*Ledger
	now time.Duration
	// whole is group.Orphan.Whole. Otherwise an open or a Stop may be one that a lost frame replaced.
	whole   bool
	writers guessedWriters
	// known names the tables' releases, and stops has each release's last Stop, of which only ID, Resumed and Steps count.
	known *catalog.Catalog
	stops map[string]Stop
	guessedTickets
}

// guess replaces the ledger's rows by those of an orphan.
func (l *Ledger) guess(now time.Duration, orphan *group.Orphan) (Provenance, error) {
	l.Reset(now)
	l.followModels(now, l.node.Catalog())
	from := Provenance{Orphan: orphan.Terms}
	writers := guessedWriters{map[string]uint64{}, map[guessedEpoch]uint64{}, map[guessedPublish]bool{}}
	g := &guesser{l, now, orphan.Whole, writers, l.node.Catalog(), map[string]Stop{}, newGuessedTickets()}
	for data, err := range entry.Unmerged(orphan.Entries) {
		if err != nil {
			return from, err
		}
		g.take(data)
	}
	return from, nil
}

// take lists every kind by which Apply changes or refuses rows. An entry that is malformed or of an unknown kind changed none,
// since the folder's format keeps a later version's log out.
func (g *guesser) take(data []byte) {
	switch kind, body := data[0], data[1:]; kind {
	case entry.KindPublish, entry.KindFlaggedPublish, entry.KindTicketedPublish, entry.KindOpen, entry.KindExpire:
		if p, err := parsePublish(data, byClient); err == nil {
			g.takeRows(p)
		}
	case entry.KindClaim:
		g.takeClaim(data)
	case entry.KindDrop, entry.KindDropTables:
		g.takeDrop(data)
	case entry.KindRestore:
		g.takeRestore(body)
	case entry.KindStop:
		var stop Stop
		if json.Unmarshal(body, &stop) == nil && stop.ID > g.stops[stop.Release].ID {
			g.stops[stop.Release] = stop
		}
	case entry.KindCatalog:
		g.followUncommitted(g.now, data)
		for _, logged := range CatalogsIn([][]byte{data}) {
			g.known = g.known.Merge(logged)
		}
	}
}

// takeRestore passes over an entry that another of its rollback, or a later Stop, has superseded.
func (g *guesser) takeRestore(body []byte) {
	step, publishes, err := parseRestore(body)
	stop := g.stops[step.Release]
	if err != nil || step.ID < stop.ID || step.ID == stop.ID && step.Steps < stop.Steps {
		return
	}
	g.stops[step.Release] = Stop{ID: step.ID, Steps: step.Steps + 1}
	for _, part := range publishes {
		if p, err := parsePublish(part, byRollback); err == nil {
			g.takeRows(p)
		}
	}
}

// isStopped is checkNotStopped for a log that may have lost the Stop that let the writers go on. A later epoch shows that there was one.
func (g *guesser) isStopped(p publish) bool {
	for release, stop := range g.stops {
		if p.by == byRollback || g.known == nil || !slices.Contains(slices.Collect(maps.Values(g.known.TablesOf(release))), p.Table) {
			continue
		}
		return len(p.Writer) > 0 && p.Epoch <= stop.ID || !stop.Resumed && g.whole
	}
	return false
}

// nextVersion rounds up, so that the group's row supersedes a guess only if it is later for sure.
func (g *guesser) nextVersion(second int64) row.Version {
	return g.version.Next(time.Unix(second+1, 0))
}

func (g *guesser) takeDrop(data []byte) {
	second, tables, err := parseDrop(data)
	if err != nil {
		return
	}
	g.setVersion(g.nextVersion(second))
	for _, held := range g.copies {
		held.CommitDrop(g.now, g.version, tables...)
	}
}

func (g *guesser) takeRows(p publish) {
	version, stamped := g.nextVersion(p.Second), len(p.Writer) > 0
	memory, err := g.takeWrites(&p)
	defer memory.Free()
	switch {
	case p.Kind == entry.KindOpen:
		if g.whole {
			g.writers.opened[string(p.Writer)] = max(g.writers.opened[string(p.Writer)], p.Epoch)
		}
		return
	case err == nil && !g.isStopped(p) && (!stamped || g.writers.admits(p)):
		if stamped {
			g.leaveOutBeaten(p, version)
		}
		for i, held := range g.copies {
			if p.Kind == entry.KindExpire { // a row that this log has written may have been too young by then
				g.writes[i] = slices.DeleteFunc(g.writes[i], func(write exporter.Write) (written bool) {
					held.Read(p.Table, write.Key, func(r row.Row) { written = !r.Deleted() })
					return written
				})
			}
			held.Commit(g.now, version, g.writes[i])
		}
	}
	g.clearWrites()
	g.setVersion(version)
}
