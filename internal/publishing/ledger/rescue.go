package ledger

// A rescue brings back rows that were salvaged from a history which this group has lost.
//
// Versions cannot order the changes of two histories: each stamps them by its own wall clock, and an override raises
// them all. So a salvaged row is judged only against the fork, the last version that both histories share:
//
//	                   fork
//	the group:    a b c | d        if there is no d, the salvage simply continues the group's log
//	the salvage:  a b c | x y z
//
// x, y and z are published unasked only if nobody has used the group since the fork, as git would fast-forward.
// Otherwise every difference is the operator's to decide. It is not enough that the group has not changed the row itself:
// a rollback skips the rows that it finds right, a restarted trainer has been promised that nothing of its predecessor's
// will appear, and another salvage may have known that the row was deleted.
//
// The operator may have the group decide row by row, by a merge or a rebase. Those decide a row only on proof, which is the row's own
// version or tombstone, in a table that nobody has compared since the fork (comparisons.go). Any other row is Unproven.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// Salvage says where salvaged rows come from.
type Salvage struct {
	// ID tells one salvage from another.
	ID uint64
	// Position is how far its copies had got. It is zero if that is not known.
	Position history.Position
	// OtherCluster says that it shares no version with the group.
	OtherCluster bool
	// Guessed says that the rows are from a log without its checkpoint, and so may include publishes that were refused.
	Guessed bool
}

// Relation says how a salvaged row compares with the group's.
type Relation int

const (
	// Same: the group has those very bytes. The lost delete of a row that it has never had is not Same:
	// it should leave a tombstone, or an older salvage would bring the row back.
	Same Relation = iota
	// Lost: the salvaged state is from after the fork, and nobody has used the group since.
	Lost
	// Superseded: the salvaged state is from before the fork, so the group has had it, and has gone on.
	Superseded
	// Mergeable: only the salvaged history has changed the row since the fork, but the group has been used.
	Mergeable
	// Conflicting: both histories may have changed the row since the fork.
	Conflicting
	// Unknown: the salvage has lacked the row since before the fork, and another salvage may have given it to the group.
	// The salvaged history may have imported that row's delete, which leaves no tombstone where there is no row.
	Unknown
)

// Judgement is a row's relation to the group's, and whether the group has a value for it.
type Judgement struct {
	Relation Relation
	Exists   bool
	// Stands says of a Conflicting row that the group's state is likely the newer. A writer may have changed it
	// since the group was restarted or overridden, or another salvage has had the salvaged state and gone on.
	Stands bool
	// Merge and Rebase are what each of those makes of the row, if it is Mergeable or Conflicting.
	Merge, Rebase Verdict
}

// Verdict says which of two states of a row is right.
type Verdict int

const (
	// Unproven: the group has kept no proof either way.
	Unproven Verdict = iota
	// Keep: the group's state is right.
	Keep
	// Take: the salvaged state is right.
	Take
)

func (v Verdict) onlyIf(proved bool) Verdict {
	if !proved {
		return Unproven
	}
	return v
}

// errOvertaken has the caller judge again.
var errOvertaken = fmt.Errorf("rows were published or compared after the salvaged ones were judged: %w", group.ErrBusy)

// SalvageEntry returns the entry that comes before some of a salvage's rows are judged. Give its version to AsRescue.
func SalvageEntry(wall time.Time, id uint64) []byte {
	data := binary.LittleEndian.AppendUint64([]byte{entry.KindSalvage}, uint64(wall.Unix()))
	return binary.LittleEndian.AppendUint64(data, id)
}

// SalvagedEntry is SalvageEntry for a salvage all of whose rows of a table have been judged. It had every change up to frontier.
func SalvagedEntry(wall time.Time, from Salvage, table row.Table, frontier row.Version) []byte {
	words := []uint64{uint64(table), uint64(frontier), uint64(from.Position.Highest)}
	terms := from.Position.Terms
	for _, term := range terms[max(0, len(terms)-mostSalvagedTerms):] {
		words = append(words, term.ID, uint64(term.After))
	}
	data, _ := binary.Append(SalvageEntry(wall, from.ID), binary.LittleEndian, words) // words have a fixed size
	if from.OtherCluster {
		data[0] = entry.KindForeignSalvage
	}
	return data
}

func (l *Ledger) applySalvage(now time.Duration, body []byte) (uint64, error) {
	words := make([]uint64, len(body)/8)
	_, _ = binary.Decode(body, binary.LittleEndian, words) // it is long enough
	followsTable := len(words) >= 5 && len(words)%2 == 1
	if len(body)%8 != 0 || len(words) != 2 && !followsTable {
		return 0, entry.ErrMalformed
	}
	version := l.version.Next(time.Unix(int64(words[0]), 0))
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	from := Salvage{ID: words[1]}
	c := l.changes.afterSalvage(version, from.ID)
	if followsTable {
		table, frontier := row.Table(words[2]), row.Version(words[3])
		from.Position.Highest = row.Version(words[4])
		for term := range slices.Chunk(words[5:], 2) {
			from.Position.Terms = append(from.Position.Terms, history.Term{ID: term[0], After: row.Version(term[1])})
		}
		c.Salvages = c.Salvages.afterImport(from, table, frontier)
	}
	l.setChanges(c)
	for _, held := range l.copies {
		held.Commit(now, version, nil)
	}
	return uint64(version), nil
}

// Judge compares salvaged rows with the group's. It reports false in the same cases as Read.
func (v View) Judge(table row.Table, salvaged []row.Row, from Salvage) ([]Judgement, bool) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	judgements := make([]Judgement, len(salvaged))
	partings := map[int]parting{}
	for n, r := range salvaged {
		i, ok := l.copyOfRow(table, r.Key)
		if !ok || v.incarnation != l.incarnation {
			return nil, false
		}
		held := l.copies[i]
		held.RLock()
		rows := held.Partition.Rows
		c := l.currentChanges()
		if _, known := partings[i]; !known {
			parted := c.partingFrom(from, rows.History.At(rows.Frontier), table)
			parted.compared = l.lastComparison(table) > parted.fork
			partings[i] = parted
		}
		judgements[n] = c.judge(c.lastChange(rows, rows.Existing(table), r.Key), r, partings[i])
		held.RUnlock()
		if held.Damaged() {
			return nil, false
		}
	}
	return judgements, true
}

// parting says where a salvage's history and the group's went separate ways, for one table.
type parting struct {
	from Salvage
	fork row.Version
	// interrupted is the group's last version before its first restart or override since the fork. What it wrote
	// between the two is the end of a log that the salvaged history went on without, as a deposed leader's is.
	interrupted row.Version
	// covered is from salvages.coveredByOthers.
	covered row.Version
	// compared says that an import, a mirror or a rollback may have found some of the table's rows right since the fork.
	compared bool
}

func (c changes) partingFrom(from Salvage, ours history.Position, table row.Table) parting {
	var fork row.Version
	if !from.OtherCluster {
		fork = history.LastShared(from.Position, ours)
	}
	p := parting{from: from, fork: fork, interrupted: fork, covered: c.Salvages.coveredByOthers(from, table)}
	for i, term := range ours.Terms {
		last := ours.Highest
		if i+1 < len(ours.Terms) {
			last = ours.Terms[i+1].After
		}
		isOverride := last.Era() > term.After.Era()
		if fork != 0 && term.After >= fork && (isOverride || followsRestart(term)) {
			p.interrupted = term.After
			break
		}
	}
	return p
}

func (c changes) judge(ours lastChange, salvaged row.Row, p parting) Judgement {
	from, fork := p.from, p.fork
	judgement := Judgement{Exists: ours.value != nil}
	changed := ours.atMost > fork
	beforeFork := salvaged.Version <= fork || isOnlyRestamped(salvaged, from.Position, fork)
	maybeSalvaged := c.Salvages.took(ours.atMost) || ours.atMost <= c.Salvages.UnknownUpTo
	fromOtherSalvage := changed && maybeSalvaged && c.Use.lastSalvageOtherThan(from.ID) > fork
	whollyShared := fork != 0 && fork == from.Position.Highest
	needsTombstone := salvaged.Deleted() && !beforeFork && !changed
	// The other salvage's deletes may not have been made yet, so a row from before the fork outdates no delete.
	outdated := salvaged.Version <= p.covered && ours.byWriter <= fork && !needsTombstone
	switch {
	case bytes.Equal(ours.value, salvaged.Value) && !needsTombstone:
		judgement.Relation = Same
	case beforeFork && salvaged.Deleted() && fromOtherSalvage && !whollyShared:
		judgement.Relation = Unknown
	case ours.atMost <= salvaged.Version && salvaged.Version <= fork:
		// The group has neither had this state nor gone beyond it, so the term has had two futures, as on machines that were rolled back.
		judgement.Relation = Conflicting
	case beforeFork:
		judgement.Relation = Superseded
	case changed, outdated:
		judgement.Relation = Conflicting
		judgement.Stands = outdated || ours.byWriter > p.interrupted
		judgement.Merge = Keep.onlyIf(outdated || ours.atLeast > fork || salvaged.Deleted())
		judgement.Rebase = Take.onlyIf(!p.compared)
		if judgement.Stands {
			judgement.Rebase = Keep.onlyIf(outdated || ours.atLeast > max(p.interrupted, c.Salvages.UnknownUpTo))
		}
	case from.Guessed, c.Use.lastOtherThan(from.ID) > fork:
		judgement.Relation = Mergeable
		judgement.Merge = Take.onlyIf(!p.compared)
		judgement.Rebase = judgement.Merge
	default:
		judgement.Relation = Lost
	}
	return judgement
}

// isOnlyRestamped reports whether a salvaged row is as it was at the fork: it has the version of an override that came straight after.
// That goes for a tombstone too, which a region gives to each row that the override has taken from it.
func isOnlyRestamped(salvaged row.Row, from history.Position, fork row.Version) bool {
	if salvaged.Version != from.Restamped || fork == 0 {
		return false
	}
	term := from.TermOf(from.Restamped)
	return term != history.Term{} && term.After <= fork
}

// lastChange is a row's value, and when it got that.
type lastChange struct {
	value []byte
	// atMost is a version after which the row has been neither written nor deleted. It is the row's own, unless its
	// tombstone is gone, or an older image has kept only an override's version. Then it is the last of any row's that it could be.
	atMost row.Version
	// atLeast is a version that did write or delete the row, or zero if none is known.
	atLeast row.Version
	// byWriter is atMost for changes that were no salvage's. It is zero if a salvage made the last.
	byWriter row.Version
}

func (c changes) lastChange(rows *rowset.Set, table *rowset.Table, key row.Key) lastChange {
	forgotten := min(rows.Purged, c.Deleted) // the last delete that may have left no tombstone
	if fromOlderImage := rows.Purged == rows.Restamped; fromOlderImage {
		forgotten = min(rows.Purged, c.DeletedBeforeOverride)
	}
	var dropped row.Version
	if table != nil {
		if slot, present := table.Find(key); present {
			return c.lastChangeOf(rows.Read(table, slot), table.Written(slot), rows.Restamped)
		}
		rows.Get(table, key) // which notices a row that a flipped bit has hidden
		dropped = table.Dropped
	}
	forgotten = max(forgotten, dropped)
	return lastChange{atMost: forgotten, atLeast: dropped, byWriter: min(forgotten, c.Salvages.DeletedByOthers)}
}

func (c changes) lastChangeOf(stored row.Row, written, restamped row.Version) lastChange {
	switch {
	case !stored.Deleted() && written == restamped:
		return lastChange{value: stored.Value, atMost: c.WrittenBeforeOverride, byWriter: c.WrittenBeforeOverride}
	case c.Salvages.took(written):
		return lastChange{value: stored.Value, atMost: written, atLeast: written}
	}
	return lastChange{value: stored.Value, atMost: written, atLeast: written, byWriter: written}
}
