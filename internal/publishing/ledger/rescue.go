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

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

const (
	// kindSalvage is followed by 8 bytes each: the wall clock in seconds, and Salvage.ID. After a table's last rows, it also has that table and a frontier.
	kindSalvage = 70
	// Stored logs may have these two kinds, which held hints for merging. They changed no row and took no version.
	kindRetiredSources, kindRetiredForgotten = 42, 43
)

// Salvage says where salvaged rows come from.
type Salvage struct {
	// ID tells one salvage from another.
	ID uint64
	// Position is how far its copies had got. It is zero if that is not known, or if they are another cluster's.
	Position history.Position
	// Guessed says that the rows are from a log without its checkpoint, and so may include publishes that were refused.
	Guessed bool
}

// Relation says how a salvaged row compares with the group's.
type Relation int

const (
	// Same: the group has those very bytes.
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
}

// errOvertaken has the caller judge again.
var errOvertaken = fmt.Errorf("rows were published after the salvaged ones were compared: %w", group.ErrBusy)

// SalvageEntry returns the entry that comes before some of a salvage's rows are judged. Give its version to AsRescue.
func SalvageEntry(wall time.Time, id uint64) []byte {
	entry := binary.LittleEndian.AppendUint64([]byte{kindSalvage}, uint64(wall.Unix()))
	return binary.LittleEndian.AppendUint64(entry, id)
}

// SalvagedEntry is SalvageEntry for a salvage all of whose rows of a table have been judged. It had every change up to frontier.
func SalvagedEntry(wall time.Time, id uint64, table row.Table, frontier row.Version) []byte {
	entry := binary.LittleEndian.AppendUint64(SalvageEntry(wall, id), uint64(table))
	return binary.LittleEndian.AppendUint64(entry, uint64(frontier))
}

func (l *Ledger) applySalvage(now time.Duration, body []byte) (uint64, error) {
	if len(body) != 16 && len(body) != 32 {
		return 0, errMalformed
	}
	version := l.version.Next(time.Unix(int64(binary.LittleEndian.Uint64(body)), 0))
	if !l.issue(version) {
		return 0, group.ErrNotLeader
	}
	c := l.changes.afterSalvage(version, binary.LittleEndian.Uint64(body[8:]))
	if len(body) == 32 {
		c.Survived = c.Survived.afterSalvage(row.Table(binary.LittleEndian.Uint64(body[16:])), row.Version(binary.LittleEndian.Uint64(body[24:])))
	}
	l.setChanges(c)
	for _, held := range l.copies {
		held.Commit(now, version, nil)
	}
	return uint64(version), nil
}

// afterAt is where head.After lies in an entry.
const afterAt = 1 + 3*8

// AsRescue turns an unstamped entry that PublishEntry made into one that takes effect
// only if the group has written no row after the version judgedAt. It may reuse the entry's memory.
func AsRescue(entry []byte, judgedAt row.Version) []byte {
	binary.LittleEndian.PutUint64(entry[afterAt:], uint64(judgedAt))
	return WithFlags(entry, Bulk|rescue)
}

// Judge compares salvaged rows with the group's. It reports false in the same cases as Read.
func (v View) Judge(table row.Table, salvaged []row.Row, from Salvage) ([]Judgement, bool) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	judgements := make([]Judgement, len(salvaged))
	forks := map[int]row.Version{}
	for n, r := range salvaged {
		i, ok := l.copyOfRow(table, r.Key)
		if !ok || v.incarnation != l.incarnation {
			return nil, false
		}
		held := l.copies[i]
		held.RLock()
		rows := held.Partition.Rows
		if _, known := forks[i]; !known {
			forks[i] = history.LastShared(from.Position, rows.History.At(rows.Frontier))
		}
		judgements[n] = l.currentChanges().judge(rows, table, r, from, forks[i])
		held.RUnlock()
		if held.Damaged() {
			return nil, false
		}
	}
	return judgements, true
}

func (c changes) judge(rows *rowset.Set, table row.Table, salvaged row.Row, from Salvage, fork row.Version) Judgement {
	value, changedBy := c.lastChange(rows, rows.Existing(table), salvaged.Key)
	judgement := Judgement{Exists: value != nil}
	beforeFork := salvaged.Version <= fork || isOnlyRestamped(salvaged, from.Position, fork)
	fromOtherSalvage := changedBy > fork && c.Use.lastSalvageOtherThan(from.ID) > fork // or from a trainer: a row does not say
	whollyShared := fork != 0 && fork == from.Position.Highest
	switch {
	case bytes.Equal(value, salvaged.Value):
		judgement.Relation = Same
	case beforeFork && salvaged.Deleted() && fromOtherSalvage && !whollyShared:
		judgement.Relation = Unknown
	case beforeFork:
		judgement.Relation = Superseded
	case changedBy > fork:
		judgement.Relation = Conflicting
	case from.Guessed, c.Use.lastOtherThan(from.ID) > fork:
		judgement.Relation = Mergeable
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

// lastChange returns a row's value, and a version after which it has been neither written nor deleted.
// That is the row's own, unless an override has raised it or its tombstone is gone. Then it is the last of any row's that it could be.
func (c changes) lastChange(rows *rowset.Set, table *rowset.Table, key row.Key) (value []byte, atMost row.Version) {
	forgotten := min(rows.Horizon, c.Deleted) // the last delete that may have left no tombstone
	if rows.Horizon == rows.Restamped {
		forgotten = min(rows.Horizon, c.DeletedBeforeOverride)
	}
	if table == nil {
		return nil, forgotten
	}
	slot, present := table.Find(key)
	if !present {
		rows.Get(table, key) // which notices a row that a flipped bit has hidden
		return nil, max(forgotten, table.Dropped)
	}
	stored := rows.Read(table, slot)
	if !stored.Deleted() && stored.Version == rows.Restamped {
		return stored.Value, c.WrittenBeforeOverride
	}
	return stored.Value, stored.Version
}
