package ledger

// A rollback is decided in group 0's log, as a Rollback, and whoever leads that group carries it on:
//
//	Stopping ──► Restoring ──► Done ──► Resuming ──► Resumed
//	    └────────────┴──────────┴► Failed ─┘
//
// In Stopping, every group logs a Stop, from which on it refuses the release's writers, and proves that it can read
// its history. No row changes before all have. In Restoring, each group's leader publishes the old rows; see restore.go.
// The operator then begins Resuming, in which every group's Stop is replaced by one that refuses only the earlier writers.

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

var (
	// ErrStopped is why a publish to a release that is being rolled back changes nothing. Clients know it by its words.
	ErrStopped = errors.New("a rollback has stopped this writer")
	// ErrSuperseded is why an entry changes nothing that was made for an earlier state of a rollback.
	ErrSuperseded = errors.New("the rollback has moved on meanwhile: try again")
)

// Phase is how far a rollback has got. It is stored, and equals the API's RollbackPhase.
type Phase uint8

// The phases of a rollback.
const (
	Stopping Phase = iota + 1
	Restoring
	Done
	Failed
	Resuming
	Resumed
)

// Running reports whether rows may still be restored.
func (p Phase) Running() bool { return p == Stopping || p == Restoring }

// Stopped reports whether the operator has yet to let the writers go on.
func (p Phase) Stopped() bool { return p >= Stopping && p < Resuming }

// Rollback is group 0's record of a release's latest rollback.
type Rollback struct {
	Release string
	// ID is a version of group 0. Resuming takes a new one.
	ID    uint64
	Phase Phase
	// To is the restore point, and StoppedAt when the writers were stopped, in Unix seconds.
	To, StoppedAt int64
	// TrustOneCopy is the operator's word that history needs no second node to confirm it.
	TrustOneCopy bool `json:",omitempty"`
	// Total is known from Restoring on.
	Total Counts
	// GivenUp says that Resuming began before it was Done.
	GivenUp bool `json:",omitempty"`
	// Failure says why it has Failed.
	Failure string `json:",omitempty"`
}

type rollbackChange struct{ From, To Rollback }

// Stop is one group's part in a release's latest rollback.
type Stop struct {
	Release string
	// ID and To are the Rollback's.
	ID uint64
	To int64
	// Resumed says that writers may publish again, if their epoch is above ID. One that was
	// opened earlier still has the weights that were undone, or a wrong idea of what it has published.
	Resumed bool
	// At is the group's last version before the Stop. The changes from the restore point up to Undone have been undone.
	At, Undone row.Version
	// Resumes counts the group's resumes between the restore point and At, each of which began an era.
	Resumes uint64 `json:",omitempty"`
	// Recalled is how far the first pass has got; see restore.go.
	Recalled row.Version
	// Steps counts the entries that have restored rows, and Counts their rows.
	Steps  uint64
	Counts Counts
}

// Point returns the restore point as a version.
func (s Stop) Point() row.Version {
	return undo.PointAt(time.Unix(s.To, 0), s.At.InEra(s.At.Era()-s.Resumes))
}

// Finished reports whether the group has no more rows to restore.
func (s Stop) Finished() bool { return s.Resumed || s.Undone >= s.At }

// rollbacks is all that a group remembers of them, by release. It is never changed, only replaced, and is saved as JSON.
type rollbacks struct {
	Decided map[string]Rollback `json:",omitempty"`
	Stops   map[string]Stop     `json:",omitempty"`
}

func (l *Ledger) currentRollbacks() rollbacks {
	if current := l.rollbacks.Load(); current != nil {
		return *current
	}
	return rollbacks{}
}

func with[Value any](old map[string]Value, release string, value Value) map[string]Value {
	changed := make(map[string]Value, len(old)+1)
	maps.Copy(changed, old)
	changed[release] = value
	return changed
}

// digest is zero in a group that has had no rollback.
func (r rollbacks) digest() uint64 {
	if len(r.Decided)+len(r.Stops) == 0 {
		return 0
	}
	return xxh3.Hash(jsonEntry(0, r))
}

// oldestPoint returns the restore point of the oldest unfinished Stop, or zero.
func (r rollbacks) oldestPoint() (oldest row.Version) {
	for _, stop := range r.Stops {
		if !stop.Finished() && (oldest == 0 || stop.Point() < oldest) {
			oldest = stop.Point()
		}
	}
	return oldest
}

func jsonEntry(kind byte, body any) []byte {
	text, _ := json.Marshal(body) // strings and integers cannot fail
	return append([]byte{kind}, text...)
}

// Rollbacks returns group 0's records, by release. It may be called at any time, and the caller must not change them.
func (l *Ledger) Rollbacks() map[string]Rollback { return l.currentRollbacks().Decided }

// RollbackEntry returns the entry that replaces a release's record in group 0, unless that is no longer from.
func RollbackEntry(from, to Rollback) []byte {
	return jsonEntry(entry.KindRollback, rollbackChange{from, to})
}

func (l *Ledger) applyRollback(body []byte) error {
	var change rollbackChange
	if json.Unmarshal(body, &change) != nil {
		return entry.ErrMalformed
	}
	next := l.currentRollbacks()
	if next.Decided[change.To.Release] != change.From {
		return ErrSuperseded
	}
	next.Decided = with(next.Decided, change.To.Release, change.To)
	l.rollbacks.Store(&next)
	return nil
}

// Stop returns the group's part in a release's latest rollback. It may be called at any time.
func (l *Ledger) Stop(release string) Stop { return l.currentRollbacks().Stops[release] }

// LastRestored returns, by release, the latest Stop whose last rows this process has restored. A resumed Stop does not
// say whether it got that far. It is not saved. It may be called at any time, and the caller must not change it.
func (l *Ledger) LastRestored() map[string]Stop {
	if stops := l.lastRestored.Load(); stops != nil {
		return *stops
	}
	return nil
}

// StopEntry returns the entry that stops a release's writers in a group, or that lets new ones go on. It is safe to repeat.
func StopEntry(release string, id uint64, to time.Time, resumed bool) []byte {
	return jsonEntry(entry.KindStop, Stop{Release: release, ID: id, To: to.Unix(), Resumed: resumed})
}

func (l *Ledger) applyStop(body []byte) error {
	var stop Stop
	if json.Unmarshal(body, &stop) != nil {
		return entry.ErrMalformed
	}
	next := l.currentRollbacks()
	switch present := next.Stops[stop.Release].ID; {
	case stop.ID < present:
		return ErrSuperseded
	case stop.ID == present:
		return nil
	}
	stop.At = l.version
	stop.Resumes = stop.At.Era() - l.history.EraAt(time.Unix(stop.To, 0), stop.At)
	stop.Undone = stop.Point() - 1
	stop.Recalled = stop.Undone
	next.Stops = with(next.Stops, stop.Release, stop)
	l.rollbacks.Store(&next)
	return nil
}

// releaseIndex says which release each of a catalog's tables belongs to.
type releaseIndex struct {
	catalog  *catalog.Catalog
	releases map[row.Table]string
}

// stopOf may be called at any time. A group logs a table's name before it takes any of its rows.
func (l *Ledger) stopOf(table row.Table) (stop Stop, found bool) {
	stops := l.currentRollbacks().Stops
	known := l.Catalog()
	if len(stops) == 0 || known == nil {
		return Stop{}, false
	}
	index := l.releaseIndex.Load()
	if index == nil || index.catalog != known {
		index = &releaseIndex{known, map[row.Table]string{}}
		for name, id := range known.Tables {
			index.releases[id] = catalog.ReleaseOf(name)
		}
		l.releaseIndex.Store(index)
	}
	stop, found = stops[index.releases[table]]
	return stop, found
}

// WritersStopped reports whether only a rollback may change a table's rows. It may be called at any time.
func (l *Ledger) WritersStopped(table row.Table) bool {
	stop, found := l.stopOf(table)
	return found && !stop.Resumed
}

// checkNotStopped refuses a publish that would write over a rollback.
func (l *Ledger) checkNotStopped(p publish) error {
	stop, found := l.stopOf(p.Table)
	switch {
	case !found || p.by == byRollback:
		return nil
	case !stop.Resumed:
		return fmt.Errorf("%w: release %s takes no rows until an operator runs `freshet rollback --resume-writers`: "+
			"after that, start the trainer from a checkpoint from before %s", ErrStopped, stop.Release, formatSecond(stop.To))
	case len(p.Writer) > 0 && p.Epoch <= stop.ID:
		return fmt.Errorf("%w: it was opened before the writers of release %s were let go on: "+
			"start the trainer again, from a checkpoint from before %s", ErrStopped, stop.Release, formatSecond(stop.To))
	}
	return nil
}

// checkNotRestoring refuses the drop of a table into which a rollback would put rows afterwards.
func (l *Ledger) checkNotRestoring(table row.Table) error {
	if stop, found := l.stopOf(table); found && !stop.Finished() {
		return fmt.Errorf("%w: release %s is being rolled back: try again after `freshet rollback --resume-writers`", ErrStopped, stop.Release)
	}
	return nil
}

func formatSecond(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }
