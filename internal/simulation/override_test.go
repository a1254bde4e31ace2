package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	terms "github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// override loses some entries from the end of the log, but no earlier override, and stamps what is left again.
func (w *world) override(lost int) {
	kept := max(len(w.log)-lost, 0)
	var survivor row.Version
	for i, e := range w.log {
		if e.override {
			kept = max(kept, i+1)
		}
		if i < kept {
			survivor = max(survivor, e.version)
		}
	}
	w.wallClock = w.wallClock.Add(-w.between(0, 5*time.Hour)) // the lost leader's clock was ahead
	reached := w.version
	w.version, w.terms, w.elected = survivor, w.terms.At(survivor).History, true
	w.terms.Resumes = slices.DeleteFunc(slices.Clone(w.terms.Resumes), func(resume terms.Thrice[row.Version]) bool { return resume.Get() > survivor })
	w.issue(reached.NextEra(w.wallClock)) // the regions have shown it any era that is lost
	w.terms.Restamped = w.version
	w.logf("an override goes back to %d, and on to %d", survivor, w.version)
	if w.newer != nil {
		survivor = w.backedUp // what was published onto the backup changed no row
	}
	w.endRestore()
	w.cold = false
	for _, h := range w.rows {
		h.states = append(h.states, state{version: w.version, value: h.states[h.at(survivor)].value, published: w.now})
	}
	w.log, w.leader = append(slices.Clone(w.log[:kept]), entry{version: w.version, terms: w.terms, override: true}), nil
	for _, n := range w.withRole(replica.Origin) {
		w.stop(n)
		n.disk, n.images = disk.NewMemory(), nil
		w.start(n)
	}
}

// The losses reach back so far that regions have dropped the tombstones of some lost deletes.
func TestFaultsAndOverrides(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.run(4*time.Second, w.train)
		for range 2 {
			w.run(w.between(0, 4*bound), w.train, w.maybeFault)
			for _, host := range w.withRole(replica.Host) {
				if host.running() {
					w.serveAll(host)
				}
			}
			w.override(w.random.IntN(len(w.log) + 1))
		}
		w.run(bound, w.train, w.maybeFault)
		w.heal()
		w.run(target, w.train)
		w.converge()
		for _, host := range w.withRole(replica.Host) {
			w.serveAll(host)
		}
	})
}

func TestAnOverrideSendsNoRowThatHasKeptItsValue(t *testing.T) {
	eachLoaded(t, func(w *world) {
		clear(w.rowBytesTo)
		w.localRowBytes = 0
		w.override(0)
		w.run(target)
		w.converge()
		total, model := w.localRowBytes, 0
		for _, bytes := range w.rowBytesTo {
			total += bytes
		}
		for _, h := range w.rows {
			model += len(h.newest().value)
		}
		if total > model/20 {
			w.fatalf("%d bytes of rows were sent, %d of them inside regions, for a model of %d", total, w.localRowBytes, model)
		}
	})
}
