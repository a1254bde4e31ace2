package ledger

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// author says on whose behalf rows are written.
type author int

const (
	byClient author = iota
	byRollback
	byExpiry
)

// publish is a parsed entry, and its author.
type publish struct {
	entry.Publish
	by author
	// hasLapsed says that its ticket is no longer in force.
	hasLapsed bool
}

// parsePublish adds the flags that an entry's author implies.
func parsePublish(data []byte, by author) (publish, error) {
	p, err := entry.Parse(data)
	switch by {
	case byRollback:
		p.Flags |= entry.Bulk
	case byExpiry:
		p.Flags |= entry.Bulk | entry.SkipUnchanged
		if p.Writes > 0 {
			err = entry.ErrMalformed
		}
	}
	return publish{Publish: p, by: by}, err
}

// commit applies a publish or an opening. It is the one way by which clients, rollbacks and expiry write rows.
// It may be called with all the copies held, and so must reach them through withCopy; see commit.go.
func (l *Ledger) commit(now time.Duration, data []byte, by author) (version row.Version, err error) {
	p, err := parsePublish(data, by)
	if err != nil {
		return 0, err
	}
	defer l.clearWrites()
	l.unchanged = Unchanged{}
	memory, err := l.takeWrites(&p)
	defer func() {
		// A packed publish had its fingerprint on the leader. If a refusal may come of its loss here, the other members have not refused.
		if err != nil && p.IsPacked() && !p.HasFingerprint() {
			l.MarkDamaged()
			version, err = 0, group.ErrNotLeader // the entry will be applied after the reload
		}
		memory.Free()
	}()
	if err != nil {
		return 0, err
	}
	check := l.writers.checkFor(&p)
	if len(p.Writer) > 0 && !l.writers.passes(p.Writer, check) {
		l.MarkDamaged()
		return 0, group.ErrNotLeader // the entry will be applied after the reload
	}
	if l.closedTo(p) {
		return 0, ErrClosed
	}
	if err := l.checkNotStopped(p); err != nil {
		return 0, err
	}
	if p.Has(entry.Rescue) && max(l.changes.Written, l.changes.Salvages.Compared[p.Table]) > row.Version(p.After) {
		return 0, errOvertaken
	}
	p.hasLapsed = l.ranks.HasLapsed(p.Publish)
	next := l.version.Next(time.Unix(p.Second, 0))
	switch version = next; {
	case len(p.Writer) == 0:
	case p.Kind == entry.KindOpen:
		err = l.writers.open(p, next)
	default:
		version, err = l.writers.admit(p, next)
	}
	if len(p.Writer) > 0 && !l.writers.passes(p.Writer, check) { // a bit may have flipped meanwhile, or in a writer that was pushed out
		l.MarkDamaged()
		return 0, group.ErrNotLeader
	}
	if err != nil {
		return 0, err
	}
	if isRetry := version != next; isRetry {
		return version, l.answerRetry(p, version)
	}
	if p.by == byExpiry {
		l.removeUnexpired(p.Table)
	}
	lost := l.contest(p, next)
	if !l.issueForRows(next) || lost.beaten != nil && !l.issueForRows(next+1) {
		return 0, group.ErrNotLeader
	}
	l.setChanges(l.changes.afterPublish(l.version, p))
	l.noteDate(l.version, p.Second)
	return next, l.writeRows(now, p, next, lost)
}

// takeWrites expands p, and fills writes with its rows. They may lie in memory, which the caller must free even after an error.
func (l *Ledger) takeWrites(p *publish) (memory *entry.Expansion, err error) {
	if memory, err = p.Expand(); err == nil {
		err = l.sortWrites(*p)
	}
	// Not before: the rows' own checksums take over from this one.
	if err == nil && p.Kind != entry.KindOpen && !p.HasFingerprint() {
		err = batch.ErrDamaged
	}
	return memory, err
}

// sortWrites fills writes with the rows of p.
func (l *Ledger) sortWrites(p publish) error {
	width := len(p.Values) / max(int(p.Writes), 1)
	first := l.firstCopyOf(p.Table)
	for n := range p.Len() {
		key := p.Key(n)
		i, ok := l.copyFrom(first, partition.Of(key, l.shape.Partitions))
		if !ok {
			return entry.ErrMalformed
		}
		l.writes[i] = append(l.writes[i], exporter.Write{})
		write := &l.writes[i][len(l.writes[i])-1]
		write.Table, write.Key, write.Position = p.Table, key, uint32(n)
		if likely := l.located.ofPart; len(likely) == p.Len() {
			write.Located, write.Likely = true, likely[n]
		}
		if n < int(p.Writes) {
			write.Value = p.Values[n*width : (n+1)*width]
		}
		if n < int(p.Importances) {
			write.Importance = math.Float32frombits(binary.LittleEndian.Uint32(p.Importance[4*n:]))
		}
		if p.by == byRollback {
			write.Importance = priority.Undoing
		}
		write.Protect()
	}
	return nil
}

// clearWrites lets go of the entry, which may be a dense layer.
func (l *Ledger) clearWrites() {
	for i := range l.writes {
		clear(l.writes[i])
		l.writes[i] = l.writes[i][:0]
	}
}
