package group_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// TestRollbacksAmidFaults has an operator roll each group back again and again, beside the faults of TestFaults.
// On odd seeds no fault may cost a node its history, so no rollback may be refused.
func TestRollbacksAmidFaults(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := seededWorld(seed)
		w.keepsHistory = true
		return w, func() { w.chaosWithRollbacks(seed%2 == 0) }
	})
}

func (w *world) chaosWithRollbacks(mayLoseHistory bool) {
	w.begin()
	for _, h := range w.histories {
		h.operator = &operator{history: h, mayLoseHistory: mayLoseHistory, past: map[row.Key][]row.Row{}}
		w.after(0, h.operator.work)
	}
	listed := slices.DeleteFunc(w.random.Perm(len(faults)), func(i int) bool {
		losesHistory := faults[i].wounds || slices.Contains([]string{"full disk", "failed fsync"}, faults[i].name)
		return losesHistory && !mayLoseHistory
	})[:3+w.random.IntN(6)]
	gap := time.Second << w.random.IntN(3)
	for w.run(w.upTo(2 * time.Second)); w.now < 30*time.Second; w.run(w.upTo(gap)) {
		w.injectFault(listed)
	}
	w.heal()
	for _, h := range w.histories {
		h.operator.leaving = true
	}
	w.await(time.Minute, func() string {
		if slices.ContainsFunc(w.histories, func(h *history) bool { return !h.operator.gone }) {
			return "a rollback has not finished"
		}
		return ""
	})
	w.converge()
}

// openUndoLogs gives a process a restore point each second. Time stands still for the logs, so that only faults cost them records.
func (p *process) openUndoLogs() {
	if !p.keepsHistory {
		return
	}
	store, err := undo.Open(p.folder, p.shape.Groups)
	if err != nil {
		p.violate("%s cannot open its history: %v", p.name, err)
	}
	p.undo = store
	store.SetLength(30 * time.Second)
	for number, w := range p.watchers {
		w.SetUndoLog(store.Log(number))
	}
	var maintain func()
	maintain = func() {
		store.Maintain(time.Unix(1, 0), 1<<10)
		p.after(100*time.Millisecond, maintain)
	}
	p.after(100*time.Millisecond, maintain)
}

// operator does for one group what the leader of group 0 does for all, and checks each entry against all that was ever published.
type operator struct {
	*history
	mayLoseHistory bool
	// past has every state of each row.
	past map[row.Key][]row.Row
	// stop is the group's, as of the last entry that any member has applied. wanted is the entry that should replace it, and wantedID that entry's.
	stop     ledger.Stop
	wanted   []byte
	wantedID uint64
	// began is the time of the first row, and nextAt when the next rollback is due.
	began  time.Time
	nextAt time.Duration
	// Once it is leaving, it finishes one more rollback, and is gone.
	leaving, gone bool
}

func (o *operator) work() {
	o.after(o.upTo(100*time.Millisecond), o.work)
	leader := o.leader(o.group)
	if leader == nil || o.gone {
		return
	}
	p := leader.process
	p.after(0, func() {
		if entry := o.nextEntry(p); entry != nil {
			_ = p.node.Propose(p.clock(), o.group, entry, func(uint64, error) {}) // the next turn tries again
		}
	})
}

func (o *operator) nextEntry(p *process) []byte {
	leader := p.watchers[o.group]
	switch {
	case leader.Catalog() == nil:
		return ledger.CatalogEntry(&catalog.Catalog{Tables: map[string]row.Table{"items": table}})
	case o.stop.ID != o.wantedID:
		return o.wanted
	case o.stop.ID == 0 || o.stop.Resumed:
		newest := row.Version(o.version).Time()
		// If a clock ran ahead before the group's first row, its versions may never pass another restore point.
		o.gone = o.leaving && !o.began.IsZero() && newest.Unix() <= o.began.Unix()+1
		to := newest.Add(-o.upTo(8 * time.Second)).Truncate(time.Second)
		if o.now > o.nextAt && !o.began.IsZero() && to.After(o.began) {
			o.want(to, false)
		}
		return nil
	case o.stop.Finished():
		o.counts["rollbacks finished"]++
		o.want(time.Time{}, true)
		return nil
	}
	stop := leader.Stop(catalog.BaseRelease) // which may be out of date
	if stop.ID == 0 || stop.Finished() {
		return nil
	}
	entry, _, err := leader.View().RestoreEntry(p.wall(), stop, o.readAnyNode, 1+o.random.IntN(100))
	o.note("%s restores from %+v: %v", p.name, stop, err)
	if errors.Is(err, undo.ErrGap) && o.mayLoseHistory {
		o.counts["rollbacks given up for a gap"]++
		o.want(time.Time{}, true)
	}
	return entry
}

func (o *operator) want(to time.Time, resumed bool) {
	o.wantedID = o.serial
	o.wanted = ledger.StopEntry(catalog.BaseRelease, o.wantedID, to, resumed)
}

func (o *operator) readAnyNode(query undo.Query) (undo.Page, error) {
	for _, i := range o.random.Perm(len(o.machines)) {
		if p := o.machines[i].process; p != nil {
			if page, err := p.undo.Log(o.group).Read(query); err == nil {
				return page, nil
			}
			o.counts["gaps in one node's history"]++
		}
	}
	return undo.Page{}, undo.ErrGap
}

// check follows the first application of each entry.
func (o *operator) check(first *watcher) {
	if o == nil {
		return
	}
	before := o.stop
	o.stop = first.Stop(catalog.BaseRelease)
	stopped := o.stop.ID != 0 && !o.stop.Resumed
	for _, id := range o.ids {
		key := table.Key(id)
		if stopped {
			o.checkRestored(first, key)
		}
		if states, r := o.past[key], o.rows[key]; r.Version != 0 && (len(states) == 0 || states[len(states)-1].Version != r.Version) {
			o.past[key] = append(states, r)
		}
	}
	if o.began.IsZero() && len(o.past) > 0 {
		o.began = row.Version(o.version).Time()
	}
	if o.stop.Resumed && !before.Resumed {
		o.restartTrainers()
		o.nextAt = o.now + o.upTo(5*time.Second)
		o.gone = o.leaving
	}
}

// checkRestored lets a row change only to its value at the restore point, which it must have in the end.
func (o *operator) checkRestored(first *watcher, key row.Key) {
	var then, present row.Row
	for _, state := range o.past[key] {
		if state.Version < o.stop.Point() {
			then = state
		}
	}
	first.View().Read(table, []row.Key{key}, func(_ int, r row.Row) {
		present = row.Row{Key: key, Version: r.Version, Value: slices.Clone(r.Value)}
	})
	if !bytes.Equal(present.Value, o.rows[key].Value) || !present.Deleted() {
		o.rows[key] = present
	}
	if changed := o.rows[key].Version > o.stop.At; (changed || o.stop.Finished()) && !bytes.Equal(present.Value, then.Value) {
		o.violate("group %d has %v during the rollback %+v, and had %v then", o.group, present, o.stop, then)
	}
}
