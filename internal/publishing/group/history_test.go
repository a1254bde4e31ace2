package group_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

var table = row.NewTable("items", row.FP32, 4)

// history is everything that any member of one group has ever applied. It checks that
//
//   - all members apply the same entries with the same results, so none is ever lost;
//   - an entry is on two disks before anyone applies it;
//   - a confirmation covers all that was applied before it was asked for;
//   - no two leases overlap;
//   - a writer's publishes take effect once, in order, and never after it is replaced.
type history struct {
	*world
	group int
	ids   []uint64
	steps []step
	// requests has every entry that was proposed.
	requests map[string]*request
	version  uint64
	rows     map[row.Key]row.Row
	latest   map[string]*request // by writer
	// firstApplied, if set, is told of the first member to apply each entry that succeeds.
	firstApplied func(*watcher, []byte)

	holder   *process
	leaseEnd time.Duration

	// operator, unless nil, rolls the group back now and then.
	operator *operator
}

type step struct {
	chain uint64 // of all entries and results so far
	at    time.Duration
}

func newHistory(w *world, number int) *history {
	h := &history{world: w, group: number, requests: map[string]*request{}, rows: map[row.Key]row.Row{}, latest: map[string]*request{}}
	for id := uint64(0); len(h.ids) < 12; id++ {
		if partition.Of(table.Key(id), w.shape.Partitions).Group(w.shape.Groups) == number {
			h.ids = append(h.ids, id)
		}
	}
	return h
}

func (h *history) leased(p *process, until time.Duration) {
	if h.holder != p && h.now < h.leaseEnd {
		h.violate("two leases on group %d: %s has one, and %s's runs to %v", h.group, p.name, h.holder.name, h.leaseEnd)
	}
	h.holder, h.leaseEnd = p, max(h.leaseEnd, until)
}

// first sees an entry the first time that any member applies it.
func (h *history) first(entry []byte, version uint64, err error) {
	if entry[0] == ledger.OverrideEntry(time.Time{}, 0, 0)[0] {
		h.counts["overrides recorded"]++
		h.restartTrainers()
		for key, r := range h.rows {
			if !r.Deleted() {
				h.rows[key] = row.Row{Key: key, Version: row.Version(version), Value: r.Value}
			}
		}
	}
	r := h.requests[string(entry)]
	if r == nil || err != nil {
		return
	}
	if h.wounded == nil && h.chance(0.05) {
		h.checkOnTwoDisks(entry)
	}
	if r.version != 0 && r.Sequence > 0 {
		if version != r.version {
			h.violate("a retry of %v got version %d, not %d", r.Stamp, version, r.version)
		}
		return
	}
	if version <= h.version {
		h.violate("version %d follows %d", version, h.version)
	}
	if last := h.latest[r.Writer]; last != nil && (r.Epoch < last.Epoch || r.Epoch == last.Epoch && r.Sequence > 0 && r.Sequence <= last.Sequence) {
		h.violate("%v took effect after %v", r.Stamp, last.Stamp)
	} else if last == nil || r.Epoch > last.Epoch || r.Sequence > 0 {
		h.latest[r.Writer] = r
	}
	h.version, r.version = version, version
	for i := range r.rows.Len() {
		key := table.Key(r.rows.ID(i))
		h.rows[key] = row.Row{Key: key, Version: row.Version(version), Value: r.rows.Value(i)}
	}
}

func (h *history) checkOnTwoDisks(entry []byte) {
	copies := 0
	for _, m := range h.machines {
		after := m.folder.Crash(h.random)
		names, _ := after.List()
		if slices.ContainsFunc(names, func(name string) bool {
			file, _ := after.Open(name)
			contents, _ := io.ReadAll(file)
			return bytes.Contains(contents, entry)
		}) {
			copies++
		}
	}
	if copies < 2 {
		h.violate("group %d applied an entry that would survive a power cut on %d disks", h.group, copies)
	}
}

// watcher is a real ledger that reports to the history.
type watcher struct {
	*ledger.Ledger
	history *history
	process *process
	place
	// confirmed is the last moment, in true time, that it has vouched for.
	confirmed time.Duration
	// damaged has it say that memory has damaged its rows, until they are replaced.
	damaged bool
	// Once it has said so, its lane stands still for slowLoad, as it would in a long load. stall is what is left to do of that.
	slowLoad, stall time.Duration
	// termBegun says that a term has begun since it last led.
	termBegun bool
	// beforeTerm counts the entries that any member had applied when it was first seen to lead in term.
	// inherited is that count for the work that the lane is doing.
	term, beforeTerm, inherited uint64
	// missedEntry says that its ledger has been told of a damaged entry, and not been loaded since.
	missedEntry bool
}

type place struct{ Count, Chain uint64 }

func (w *watcher) Apply(now time.Duration, entry []byte) (uint64, error) {
	version, err := w.Ledger.Apply(now, entry)
	w.process.wallSkew += w.process.applyTime
	if w.missedEntry && errors.Is(err, group.ErrNotLeader) {
		return version, err
	}
	if len(entry) == 0 || entry[0] == ledger.TermEntry(0)[0] {
		w.termBegun = true
	}
	h := w.history
	past := w.Chain
	w.Chain = xxh3.HashSeed(entry, w.Chain+version)
	if w.Count++; h.rescues != nil {
		h.rescues.applied(w, entry, past)
	} else if w.Count > uint64(len(h.steps)) {
		h.steps = append(h.steps, step{w.Chain, h.now})
		h.first(entry, version, err)
		h.operator.check(w)
		if h.firstApplied != nil && err == nil {
			h.firstApplied(w, entry)
		}
	} else if h.steps[w.Count-1].chain != w.Chain {
		h.violate("%s overwrote entry %d of group %d, which was first applied at %v", w.process.name, w.Count, h.group, h.steps[w.Count-1].at)
	}
	return version, err
}

func (w *watcher) MarkDamaged() {
	w.Ledger.MarkDamaged()
	w.missedEntry = true
	w.process.counts["damaged entries met"]++
}

func (w *watcher) Confirm(asOf time.Duration) {
	w.Ledger.Confirm(asOf)
	if w.missedEntry {
		return // TestALedgerThatMissedAnEntryVouchesForNothing shows that the ledger has ignored it
	}
	w.confirmed = w.process.trueTime(asOf)
	if h := w.history; w.Count < uint64(len(h.steps)) && h.steps[w.Count].at < w.confirmed-time.Microsecond {
		h.violate("%s vouched for group %d as of %v, without an entry applied at %v", w.process.name, h.group, w.confirmed, h.steps[w.Count].at)
	}
}

func (w *watcher) SetLeading(leading bool) {
	w.Ledger.SetLeading(leading)
	if leading && !w.missedEntry && w.Count < w.inherited {
		w.history.violate("%s leads group %d before its machine has the entries of earlier terms", w.process.name, w.history.group)
	}
	w.termBegun = w.termBegun && !leading
}

// queued wraps work for the machine's lane, so that it is judged by the term in which it was queued.
func (w *watcher) queued(term uint64, work func(time.Duration)) func(time.Duration) {
	if term != w.term {
		w.term, w.beforeTerm = term, uint64(len(w.history.steps))
	}
	inherited := w.beforeTerm
	return func(now time.Duration) {
		w.inherited = inherited
		work(now)
	}
}

// Poll adds notes, since no region is fed here. The ledger will refuse them alike everywhere.
func (w *watcher) Poll(now time.Duration) group.Condition {
	condition := w.Ledger.Poll(now)
	condition.Warm, condition.Reach = condition.Warm && !w.process.cold, w.process.reach
	if p := w.process; p.firstRoundNeverEnds && condition.Digest.Comparison != 0 {
		if p.firstRound == 0 {
			p.firstRound = condition.Digest.Comparison
		}
		if condition.Digest.Comparison == p.firstRound {
			condition.Digest, condition.Digesting = group.Digest{}, true
		}
	}
	if p := w.process; p.sitsOutAfter.Comparison != 0 && condition.Digest.Comparison != p.sitsOutAfter.Comparison {
		if p.satOut == 0 {
			p.satOut = condition.Digest.Comparison
		}
		if condition.Digest.Comparison == p.satOut {
			condition.Digest = p.sitsOutAfter
		}
	}
	if p := w.process; p.digestDelay > 0 {
		if condition.Digest != p.newDigest {
			p.newDigest, p.newDigestAt = condition.Digest, now
		}
		if now-p.newDigestAt < p.digestDelay {
			condition.Digest = p.lastDigest
		}
	}
	w.process.lastDigest = condition.Digest
	condition.Damaged = condition.Damaged || w.damaged
	if w.damaged {
		w.stall, w.slowLoad = w.slowLoad, 0
	}
	if !w.history.calm && w.history.chance(0.05) {
		condition.Notes = append(condition.Notes, []byte("note"))
	}
	return condition
}

func (w *watcher) HurryDigest() {
	w.history.counts["hurried rounds"]++
	w.Ledger.HurryDigest()
}

func (w *watcher) Audit() {
	if how := w.differs(); w.history.forged && strings.HasPrefix(how, "it has {") {
		w.history.violate("%s would mend the regions, and %s", w.process.name, how)
	}
	w.history.counts["audits"]++
}

func (w *watcher) Reset(now time.Duration) {
	w.place, w.damaged = place{}, false
	w.missedEntry = false
	w.Ledger.Reset(now)
}

func (w *watcher) Load(now time.Duration, r io.Reader) error {
	if err := binary.Read(r, binary.LittleEndian, &w.place); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, r, int64(w.process.imagePadding)); err != nil {
		return err
	}
	w.damaged = false
	w.missedEntry = false
	if w.process.forgery != 0 {
		r = w.history.forge(r, w.process.forgery)
	}
	return w.Ledger.Load(now, r)
}

func (w *watcher) Freeze() group.Image {
	return placedImage{w.Ledger.Freeze(), w.place, w.process.imagePadding}
}

type placedImage struct {
	group.Image
	place
	padding int
}

func (i placedImage) Save(w io.Writer) error {
	if err := binary.Write(w, binary.LittleEndian, i.place); err != nil {
		return err
	}
	if _, err := w.Write(make([]byte, i.padding)); err != nil {
		return err
	}
	return i.Image.Save(w)
}

// differs says how the member's rows differ from the history's, if they do.
func (w *watcher) differs() (how string) {
	h := w.history
	if w.Count != uint64(len(h.steps)) {
		return fmt.Sprintf("it has applied %d of %d entries", w.Count, len(h.steps))
	}
	var keys []row.Key
	for _, id := range h.ids {
		keys = append(keys, table.Key(id))
	}
	if !w.View().Read(table, keys, func(i int, got row.Row) {
		if want := h.rows[keys[i]]; !bytes.Equal(got.Value, want.Value) || got.Version < want.Version || got.Value != nil && got.Version != want.Version {
			how = fmt.Sprintf("it has %v for %v", got, want)
		}
	}) {
		return "it holds no rows"
	}
	return how
}
