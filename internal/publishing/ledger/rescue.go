package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A rescue brings back rows that were salvaged from a history which this group has lost. It must not
// undo anything that the group has published since, and versions alone cannot tell: two histories
// issue the same ones, and an override raises every row above them all.
//
// So each row is judged from the fork, the last version that both histories share. If the group has
// not touched a row since the fork, then a salvaged state from after the fork is the newer one, whatever
// the clocks said. If the group cannot prove which is newer, the row is in doubt, and the operator chooses.
//
// The leader judges, and then proposes a publish that fails if any row was written in between.

// Verdict says how a salvaged row compares with the group's.
type Verdict int

const (
	// Same: the group has those very bytes.
	Same Verdict = iota
	// Lost: the salvaged row is newer than what the group has.
	Lost
	// Superseded: the group has written or deleted the row since.
	Superseded
	// Doubtful: both histories may have changed the row after the fork, and the salvaged change may be the later.
	Doubtful
)

// Judgement is a verdict, and whether the group has a value for the row.
type Judgement struct {
	Verdict Verdict
	Exists  bool
	// ChangedBack says that the row is the Same only because the lost history changed it back, or added and deleted it.
	// It must be published all the same, or an older copy of that history would find it untouched, and overwrite it.
	ChangedBack bool
	// MayBeFenced says that a writer has been replaced since the fork, with no override. A Lost or ChangedBack row that is
	// not known to have been published may be that writer's, and must not come back unasked.
	MayBeFenced bool
	// FencedBeforeOverride says that a writer was replaced between the fork and an override, which does not undo that.
	FencedBeforeOverride bool
	// ChangedSinceFork says that the group has changed a Lost row after the fork, in what may be a deposed leader's tail.
	ChangedSinceFork bool
	// MayBeInherited says that the lost history may have learned of a delete of the row, which the group has from after the fork.
	MayBeInherited bool
}

// OfAbsence returns the judgement of a row that the salvaged copies merely lack, and have no tombstone for.
// That shows a delete only if they once had the row, and they never had what the group wrote after the fork.
func (j Judgement) OfAbsence() Judgement {
	if j.Verdict == Lost && j.ChangedSinceFork || j.Verdict == Superseded && j.MayBeInherited {
		j.Verdict = Doubtful
	}
	return j
}

// errOvertaken has the caller judge again.
var errOvertaken = fmt.Errorf("rows were published after the salvaged ones were compared: %w", group.ErrBusy)

// maxRescueSpans bounds changes.Rescues. Past it the oldest two are joined, which only puts more rows in doubt.
const maxRescueSpans = 256

// changes is what a group remembers of its writes, beyond the versions in its rows.
// It is a value: its slices are replaced, and never edited.
type changes struct {
	// Written is the last version that wrote or deleted a row, and Deleted the last that deleted one.
	Written, Deleted row.Version
	// These are what they were at the last override, which raised the versions of the rows, and the horizon.
	WrittenBeforeOverride, DeletedBeforeOverride row.Version `json:",omitempty"`
	// CommittedBeforeOverride is the last write that the last override's author knew to be committed, or zero.
	CommittedBeforeOverride row.Version `json:",omitempty"`
	// Rewritten is the last override since which no publish has left alone a row that still has the override's version.
	Rewritten row.Version `json:",omitempty"`
	// Rescues covers the versions that rescues gave. Such a version says when a row came back, and not how new it is.
	Rescues []versionSpan `json:",omitempty"`
	// Imported is the version at which the last import began, and Fenced the last at which a writer was replaced.
	Imported, Fenced row.Version `json:",omitempty"`
	// FencedBeforeOverride is what Fenced was at the last override.
	FencedBeforeOverride row.Version `json:",omitempty"`
	// Overrides is the last overrides in order, with none left out. Since the first, every row that was published has taken a version.
	// If nothing but rescues came just before the first, it begins with their BeforeRescues.
	Overrides []pastOverride `json:",omitempty"`
	// BeforeRescues is how things stood just before the last span of Rescues, or zero if that is not known.
	BeforeRescues pastOverride `json:",omitzero"`
}

// pastOverride is an override's version, and what changes.Written was then.
type pastOverride struct{ Version, Written row.Version }

// ImportMark is a writer that never publishes. An import of anything but a salvage opens it in every group before it compares.
const ImportMark = "freshet-import-began"

type versionSpan struct{ First, Last row.Version }

// unknownChanges assumes the worst of an image from a release that did not record them.
func unknownChanges(version row.Version) changes {
	return changes{Written: version, Deleted: version, WrittenBeforeOverride: version, DeletedBeforeOverride: version}
}

func (c changes) afterPublish(version row.Version, p publish) changes {
	if p.rescue {
		c.Rescues = slices.Clone(c.Rescues)
		if last := len(c.Rescues) - 1; last >= 0 && c.Rescues[last].Last == c.Written {
			c.Rescues[last].Last = version
		} else {
			c.Rescues, c.BeforeRescues = append(c.Rescues, versionSpan{version, version}), pastOverride{version - 1, c.Written}
		}
		if len(c.Rescues) > maxRescueSpans {
			c.Rescues[1].First = c.Rescues[0].First
			c.Rescues = c.Rescues[1:]
		}
	}
	if p.Deletes > 0 {
		return c.afterDelete(version)
	}
	if p.Writes > 0 {
		c.Written = version
	}
	return c
}

func (c changes) afterOpen(version row.Version, writer []byte, replaced bool) changes {
	if string(writer) == ImportMark {
		c.Imported = version
	} else if replaced {
		c.Fenced = version
	}
	return c
}

func (c changes) afterDelete(version row.Version) changes {
	c.Written, c.Deleted = version, version
	return c
}

// afterOverride takes the versions of the override and of the one before it, and whether it has the flag rewritesRows.
func (c changes) afterOverride(version, previous row.Version, rewrites bool) changes {
	if len(c.Overrides) == 0 && previous != 0 && c.Rewritten == previous {
		c.Overrides = []pastOverride{{previous, c.WrittenBeforeOverride}} // an earlier release applied it
	}
	if len(c.Overrides) == 0 && c.BeforeRescues.Version > previous && c.Rescues[len(c.Rescues)-1].Last == c.Written {
		c.Overrides = []pastOverride{c.BeforeRescues} // a rescue leaves no row alone
	}
	if rewrites {
		c.Rewritten, c.Overrides = version, slices.Concat(c.Overrides, []pastOverride{{version, c.Written}})
	} else {
		c.Overrides = nil
	}
	c.WrittenBeforeOverride, c.DeletedBeforeOverride, c.FencedBeforeOverride = c.Written, c.Deleted, c.Fenced
	return c
}

// beneathOverrides is touched.narrow for a row that has a value. It goes by the version that the store has kept beneath
// those that overrides gave it. That is an override's own if the row was loaded from an image that had no other.
func (c changes) beneathOverrides(table *rowset.Table, key row.Key, atMost row.Version) (version row.Version, exact bool) {
	slot, present := table.Find(key)
	if !present || len(c.Overrides) == 0 {
		return atMost, false
	}
	written := table.Written(slot)
	for i, override := range c.Overrides {
		if written == override.Version || i == 0 && written < override.Version {
			return min(atMost, override.Written), false
		}
	}
	return written, true
}

func (c changes) cameFromRescue(version row.Version) bool {
	return slices.ContainsFunc(c.Rescues, func(s versionSpan) bool { return s.First <= version && version <= s.Last })
}

func (l *Ledger) currentChanges() changes {
	l.changesMu.Lock()
	defer l.changesMu.Unlock()
	return l.changes
}

// setChanges must come before the copies change, so that a reader of both never underestimates a row's last change.
func (l *Ledger) setChanges(c changes) {
	l.changesMu.Lock()
	defer l.changesMu.Unlock()
	l.changes = c
}

// afterAt is where head.After lies in an entry.
const afterAt = 1 + 3*8

// AsRescue turns an unstamped entry that PublishEntry made into one that takes effect
// only if the group has written no row after the version judgedAt. It may reuse the entry's memory.
func AsRescue(entry []byte, judgedAt row.Version) []byte {
	binary.LittleEndian.PutUint64(entry[afterAt:], uint64(judgedAt))
	return WithFlags(entry, Bulk|rescue)
}

// Judge compares salvaged rows with the group's. The salvage's position is zero if it is of another cluster.
// It reports false in the same cases as Read.
func (v View) Judge(table row.Table, salvaged []row.Row, from history.Position) ([]Judgement, bool) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	judgements, forks := make([]Judgement, len(salvaged)), map[int]row.Version{}
	alone, gone := l.leftAlone.of(table), map[int]outlived{}
	earlier := sync.OnceValue(func() map[row.Key]earlierRescue { return l.rescued.of(table, salvaged, from) })
	for n, r := range salvaged {
		i, ok := l.copyOf(partition.Of(r.Key, l.shape.Partitions))
		if !ok || v.incarnation != l.incarnation {
			return nil, false
		}
		held := l.copies[i]
		held.RLock()
		rows := held.Partition.Rows
		if _, known := forks[i]; !known {
			forks[i] = history.LastShared(from, rows.History.At(rows.Frontier))
			gone[i] = l.forgotten.outlived(table, l.partition(i), from)
		}
		judgements[n] = l.judge(rows, table, alone, earlier, r, from, forks[i])
		judgements[n].Verdict = gone[i].weigh(r, judgements[n])
		lost := judgements[n].Verdict == Lost
		if c := l.currentChanges(); from.Highest != 0 && lost {
			// An import leaves no trace in the rows that it found right, or rightly absent.
			if c.Imported > forks[i] {
				judgements[n].Verdict = Doubtful
			}
			// A row from beyond the salvage's position is an export's. It may be of this very history, and older than the group's.
			if r.Version > from.Highest && judgements[n].ChangedSinceFork {
				judgements[n].Verdict = Doubtful
			}
		}
		if c := l.currentChanges(); from.Highest != 0 && (lost || judgements[n].ChangedBack) {
			judgements[n].MayBeFenced = c.Fenced > forks[i] && rows.Restamped <= forks[i]
			judgements[n].FencedBeforeOverride = c.FencedBeforeOverride > forks[i]
		}
		if judgements[n].Verdict == Doubtful && isOnlyRestamped(r, from, forks[i]) {
			judgements[n].Verdict = Superseded
		}
		held.RUnlock()
		// A new cluster's versions are all later, though its rows may be from an older export.
		if from.Highest == 0 && judgements[n].Verdict == Superseded {
			judgements[n].Verdict = Doubtful
		}
		if held.Damaged() {
			return nil, false
		}
	}
	return judgements, true
}

func (l *Ledger) judge(rows *rowset.Set, table row.Table, alone untouched, earlier func() map[row.Key]earlierRescue, salvaged row.Row, from history.Position, fork row.Version) Judgement {
	c := l.currentChanges()
	value, changed, exact := c.lastChange(rows, rows.Existing(table), salvaged.Key)
	// outdatesTail says that the salvaged row is newer than a change, even one after the fork.
	outdatesTail := func(changed row.Version) bool {
		return changed <= c.deposedUpTo(rows.History, fork) && wasWrittenAfter(salvaged.Version, fork)
	}
	if !exact && changed > fork {
		record := &l.written
		if value == nil {
			record = &l.deleted
		}
		changed, exact = record.narrow(table, salvaged.Key, changed)
		if stored := rows.Existing(table); value == nil && stored != nil && stored.Dropped > changed {
			changed, exact = stored.Dropped, true // a drop names no rows, and so is in no record
		}
		if value != nil && !exact && changed > fork && !outdatesTail(changed) {
			changed, exact = c.beneathOverrides(rows.Existing(table), salvaged.Key, changed)
		}
		exact = exact && !c.cameFromRescue(changed)
	}
	if version := alone.last[salvaged.Key]; value != nil && version > changed {
		changed, exact = version, true
	}
	judgement := Judgement{Verdict: Doubtful, Exists: value != nil}
	switch {
	case bytes.Equal(value, salvaged.Value):
		judgement.Verdict = Same
		judgement.ChangedBack = changed <= c.deposedUpTo(rows.History, fork) &&
			(wasWrittenAfter(salvaged.Version, fork) || salvaged.Deleted() && salvaged.Version > fork)
	case salvaged.Deleted() && salvaged.Version <= fork:
		judgement.Verdict = Superseded // the group has that delete, so its row is the later
	case value != nil && (exact || c.cameFromRescue(changed)) && changed <= fork && fork < min(salvaged.Version, alone.forgotten):
		// A publish onto a restored origin may have given the row the bytes that it had.
	case changed <= fork && changed < salvaged.Version, outdatesTail(changed):
		judgement.Verdict, judgement.ChangedSinceFork = Lost, changed > fork
	case salvaged.Version <= fork, exact && isLater(changed, salvaged.Version):
		judgement.Verdict = Superseded
	}
	judgement.MayBeInherited = salvaged.Deleted() && changed > fork && !(exact && isLater(changed, from.Highest)) && InheritsDeletesAfter(from, fork)
	if changed <= fork || judgement.Verdict != Doubtful && judgement.Verdict != Same {
		return judgement
	}
	// An earlier rescue may have brought the row back from the same history. Unless it has changed since, the newer of the two stands.
	rescue := earlier()[salvaged.Key]
	newer, older := l.rescued.compareOlder(salvaged, from, changed)
	if (newer || older) && !isWrittenAt(rows.Existing(table), salvaged.Key, changed) {
		newer, older = false, false
	}
	newer = newer || rescue.at == changed && salvaged.Version > rescue.source
	switch newer = newer && (value == nil || alone.forgotten < changed); {
	case judgement.Verdict == Same:
		judgement.ChangedBack = judgement.ChangedBack || newer
	case newer:
		judgement.Verdict = Lost
	case older, rescue.at != 0 && salvaged.Version <= rescue.source:
		judgement.Verdict = Superseded
	}
	return judgement
}

// isWrittenAt reports whether a row, or its tombstone, is still the one that a version wrote. The table may be nil.
func isWrittenAt(table *rowset.Table, key row.Key, version row.Version) bool {
	if table == nil {
		return false
	}
	slot, present := table.Find(key)
	return present && table.Written(slot) == version
}

// isLater compares versions of two histories. An override raises those of one, though the other may go on acknowledging.
func isLater(version, other row.Version) bool {
	return version > other && version.Time().After(other.Time())
}

// deposedUpTo returns the last version that the fork's leader issued, if the last override came straight after it, or else the fork.
//
// The survivor of an override is often a leader that was cut off. Its log ends in publishes that nobody acknowledged, and
// the override applies them. If the other history elected a leader at the fork, all that it wrote since is newer than those.
// But one that lacks a committed write began from a backup, and what it wrote may be older rows that it had rescued.
func (c changes) deposedUpTo(h history.History, fork row.Version) row.Version {
	if last := h.TermOf(h.Restamped).After; fork != 0 && last > fork && c.CommittedBeforeOverride <= fork && inOneLeadership(h, fork, last) {
		return last
	}
	return fork
}

// isOnlyRestamped reports whether a salvaged row is as it was at the fork: it has the version of an override that came straight after.
// That goes for a tombstone too, which a region gives to each row that the override has taken from it.
func isOnlyRestamped(salvaged row.Row, from history.Position, fork row.Version) bool {
	term := from.TermOf(from.Restamped)
	return salvaged.Version == from.Restamped && fork != 0 && term != history.Term{} && term.After <= fork
}

// wasWrittenAfter reports whether a salvaged version came after the fork, and with no override in between,
// which would have raised old rows too.
func wasWrittenAfter(salvaged, fork row.Version) bool {
	return salvaged > fork && salvaged.Era() == fork.Era()
}

// lastChange returns a row's value, and the version at which it was last written or deleted.
// Unless that is exact, the change may be older, or there may have been none.
func (c changes) lastChange(rows *rowset.Set, table *rowset.Table, key row.Key) (value []byte, version row.Version, exact bool) {
	forgotten := min(rows.Horizon, c.Deleted) // the last delete that may have left no tombstone
	if rows.Horizon == rows.Restamped {
		forgotten = min(rows.Horizon, c.DeletedBeforeOverride)
	}
	forgotten = min(forgotten, rows.Swept)
	if table == nil {
		return nil, forgotten, false
	}
	slot, present := table.Find(key)
	if !present {
		rows.Get(table, key) // which notices a row that a flipped bit has hidden
		return nil, max(forgotten, table.Dropped), table.Dropped >= forgotten
	}
	stored := rows.Read(table, slot)
	if !stored.Deleted() && stored.Version == rows.Restamped {
		return stored.Value, c.WrittenBeforeOverride, false
	}
	return stored.Value, stored.Version, !c.cameFromRescue(stored.Version)
}
