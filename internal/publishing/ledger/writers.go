package ledger

import (
	"bytes"
	"cmp"
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/overtaking"
)

// A group's memory of writers is bounded. One that is forgotten is refused until it is opened in an epoch
// above any that was forgotten, so forgetting can never undo a fence, but it does stop a trainer. Writers
// that have published are therefore kept apart from those that were only opened, and a
// newcomer pushes out only the least recently active of its own kind. No number of opens
// can then stop a trainer that is at work.
const (
	maxPublishers = 16 << 10
	maxUnused     = 64 << 10
	// remembered is how many publishes of each writer can be retried.
	remembered = 64
)

// Why a stamped publish changes nothing.
var (
	ErrFenced = errors.New("the writer has been replaced")
	ErrEarly  = errors.New("it overtook an earlier publish")
	ErrLate   = errors.New("a later publish of the writer came first")
	ErrReused = errors.New("the sequence was used for other rows")
)

// writer is a trainer's standing in one group. The exported fields are saved as JSON.
type writer struct {
	Name  []byte
	Epoch uint64
	// Active is the version of its last entry.
	Active row.Version
	// Recent holds its last publishes in this epoch, by rising sequence.
	Recent []receipt
	// Yields has those of them that yielded rows; see yield.go.
	Yields []yield `json:",omitempty"`
	// Overridden says that an override has ended this epoch.
	Overridden bool `json:",omitempty"`

	// place is where it stands in its queue.
	place *list.Element
	// sum is from latestSum, and receiptsSum is the sum of the receipts' hashes. Together they cover all that is saved.
	sum, receiptsSum uint64
}

// checksum stands for all that is saved, in a digest. It hashes the receipts where they lie.
// They have no padding, and every platform that Freshet builds for is little-endian.
func (w *writer) checksum() uint64 {
	receipts := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(w.Recent))), len(w.Recent)*int(unsafe.Sizeof(receipt{})))
	return w.sumWith(xxh3.Hash(receipts))
}

// latestSum covers all but the receipts before the last, which take 24 lines of the cache and are seldom read.
func (w *writer) latestSum() uint64 {
	return w.sumWith(w.last().hash() + w.receiptsSum*oddFactor + uint64(len(w.Recent)))
}

func (w *writer) sumWith(receipts uint64) uint64 {
	record := make([]byte, 0, 64)
	for _, word := range [...]uint64{w.Epoch, uint64(w.Active), xxh3.Hash(w.Name), receipts} {
		record = binary.LittleEndian.AppendUint64(record, word)
	}
	for _, y := range w.Yields {
		record = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(record, y.Sequence), uint64(y.Above))
	}
	return xxh3.Hash(strconv.AppendBool(record, w.Overridden))
}

func (w *writer) latestDamaged() bool { return w.sum != w.latestSum() }

func (w *writer) damaged() bool { return w.latestDamaged() || w.receiptsSum != sumOf(w.Recent) }

// last returns the newest receipt, or the zero one.
func (w *writer) last() receipt {
	if len(w.Recent) == 0 {
		return receipt{}
	}
	return w.Recent[len(w.Recent)-1]
}

// readsOnlyLast reports whether no receipt but the last can bear on what becomes of a publish. That is so for nearly all.
func (w *writer) readsOnlyLast(p *publish) bool {
	last := w.last().Sequence
	return p.Kind == entry.KindPublish && p.Sequence > last && (p.After >= last || !p.Has(entry.ExactAfter)) && p.YieldsAbove == 0 && len(w.Yields) == 0
}

type receipt struct {
	Sequence, Fingerprint uint64
	Version               row.Version
}

const oddFactor = 0x9e3779b97f4a7c15

// hash changes with any single flipped bit, since it only adds, and multiplies by an odd number.
func (r receipt) hash() uint64 {
	return ((r.Sequence*oddFactor+r.Fingerprint)*oddFactor + uint64(r.Version)) * oddFactor
}

func sumOf(receipts []receipt) (sum uint64) {
	for _, r := range receipts {
		sum += r.hash()
	}
	return sum
}

// writers is all the writers that a group remembers.
//
// Invariant: each is in one queue, publishers if it has a receipt and otherwise unused,
// and both queues are in order of Active.
//
// A member with a flipped bit here would refuse what the others apply, or apply what they refuse, and not know.
// So each writer has a checksum, and the rest is held twice.
type writers struct {
	byName             map[string]*writer
	publishers, unused list.List
	// forgottenEpoch is the highest epoch of any writer that was pushed out.
	forgottenEpoch uint64

	names              map[string]bool
	forgottenEpochCopy uint64
	// flipped says that damage has been seen, in a record that may have been replaced since.
	flipped bool
}

// sound reports whether what is known of a name, be it nothing, can be trusted.
func (ws *writers) sound(name []byte) bool { return ws.passes(name, (*writer).damaged) }

// passes is sound, with a given check of the writer.
func (ws *writers) passes(name []byte, isDamaged func(*writer) bool) bool {
	w := ws.byName[string(name)]
	ws.flipped = ws.flipped || ws.names[string(name)] != (w != nil) || w != nil && (isDamaged(w) || !bytes.Equal(w.Name, name))
	return !ws.damaged()
}

// checkFor returns the check that covers all that a publish or an opening will read of its writer.
func (ws *writers) checkFor(p *publish) (isDamaged func(*writer) bool) {
	if w := ws.byName[string(p.Writer)]; w != nil && w.readsOnlyLast(p) {
		return (*writer).latestDamaged
	}
	return (*writer).damaged
}

// damaged leaves out the records that nothing has used.
func (ws *writers) damaged() bool {
	return ws.flipped || ws.forgottenEpoch != ws.forgottenEpochCopy || len(ws.names) != len(ws.byName) || len(ws.names) != ws.publishers.Len()+ws.unused.Len()
}

func (ws *writers) setForgottenEpoch(epoch uint64) {
	ws.forgottenEpoch, ws.forgottenEpochCopy = epoch, epoch
}

// newWriters returns the writers that were saved, which must be in order of activity.
func newWriters(saved []writer) *writers {
	ws := &writers{byName: map[string]*writer{}, names: map[string]bool{}}
	for _, w := range saved {
		w.receiptsSum = sumOf(w.Recent)
		ws.remember(&w)
	}
	return ws
}

func (ws *writers) queueOf(w *writer) (queue *list.List, limit int) {
	if len(w.Recent) > 0 {
		return &ws.publishers, maxPublishers
	}
	return &ws.unused, maxUnused
}

// remember adds w as the most recently active writer, in place of any that has its name.
func (ws *writers) remember(w *writer) {
	if earlier := ws.byName[string(w.Name)]; earlier != nil {
		ws.forget(earlier)
	}
	queue, limit := ws.queueOf(w)
	if queue.Len() == limit {
		oldest := queue.Front().Value.(*writer)
		ws.setForgottenEpoch(max(ws.forgottenEpoch, oldest.Epoch))
		ws.forget(oldest)
	}
	w.place, w.sum = queue.PushBack(w), w.latestSum()
	ws.byName[string(w.Name)], ws.names[string(w.Name)] = w, true
}

func (ws *writers) forget(w *writer) {
	ws.flipped = ws.flipped || w.damaged()
	queue, _ := ws.queueOf(w)
	queue.Remove(w.place)
	delete(ws.byName, string(w.Name))
	delete(ws.names, string(w.Name))
}

func (ws *writers) open(p publish, version row.Version) error {
	w := ws.byName[string(p.Writer)]
	if w != nil && w.fences(p) {
		return w.fenced(p)
	}
	if w == nil && p.Epoch <= ws.forgottenEpoch {
		return fmt.Errorf("stamp.epoch: %w, or may have been: the group has forgotten writers of epochs up to %d: call OpenWriter for a new one", ErrFenced, ws.forgottenEpoch)
	}
	if w == nil || w.Epoch < p.Epoch {
		ws.remember(&writer{Name: slices.Clone(p.Writer), Epoch: p.Epoch, Active: version})
	}
	return nil
}

// admit records p under the given version, unless p is a retry: then it returns the original's.
func (ws *writers) admit(p publish, version row.Version) (row.Version, error) {
	w := ws.byName[string(p.Writer)]
	if w == nil || w.Epoch < p.Epoch {
		return 0, fmt.Errorf("stamp: %w, or was never opened: %q has no epoch %d: call OpenWriter", ErrFenced, p.Writer, p.Epoch)
	}
	if w.fences(p) {
		return 0, w.fenced(p)
	}
	last := w.last().Sequence
	for i := 0; i < len(w.Recent) && p.Sequence <= last; i++ {
		if r := w.Recent[i]; r.Sequence == p.Sequence && r.Fingerprint == p.Fingerprint {
			return r.Version, nil
		} else if r.Sequence == p.Sequence {
			return 0, fmt.Errorf("stamp.sequence: %w: give each batch a higher one than %d", ErrReused, p.Sequence)
		}
	}
	switch {
	case p.Sequence < last:
		return 0, fmt.Errorf("stamp.sequence: %w: %d is below %d: publish the rows' current values under a higher one", ErrLate, p.Sequence, last)
	case p.After > last:
		return 0, fmt.Errorf("after: %w: send sequence %d again, and then this one", ErrEarly, p.After)
	case p.Has(entry.ExactAfter) && p.After < last && w.hasSkipped(p.After):
		return 0, fmt.Errorf("after: %w: sequence %d was not published, and a later one was: send this one without `after`", ErrEarly, p.After)
	case p.hasLapsed:
		return 0, overtaking.ErrLapsed
	}
	if err := w.checkKnowsOwnRows(p); err != nil {
		return 0, err
	}
	// The sum changes by the difference, which keeps a flipped bit in view even once its receipt has been forgotten.
	forgotten, added := max(0, len(w.Recent)+1-remembered), receipt{p.Sequence, p.Fingerprint, version}
	sum := w.receiptsSum - sumOf(w.Recent[:forgotten]) + added.hash()
	recent := append(w.Recent[forgotten:], added)
	ws.replace(w, writer{Name: w.Name, Epoch: w.Epoch, Active: version, Recent: recent, Yields: w.yieldsAfter(p, recent), receiptsSum: sum})
	return version, nil
}

// replace is remember for the next record of a known writer. One that has published before keeps its memory.
func (ws *writers) replace(w *writer, next writer) {
	if len(w.Recent) == 0 {
		ws.remember(new(next))
		return
	}
	next.place, next.sum = w.place, next.latestSum()
	ws.flipped = ws.flipped || w.latestDamaged() // after the new checksum, which was made from the old record
	*w = next
	ws.publishers.MoveToBack(w.place)
}

// hasSkipped reports whether a sequence is known not to have been published.
func (w *writer) hasSkipped(sequence uint64) bool {
	forgotten := len(w.Recent) == remembered && sequence < w.Recent[0].Sequence
	return !forgotten && !slices.ContainsFunc(w.Recent, func(r receipt) bool { return r.Sequence == sequence })
}

// fenceAll ends every writer's epoch. Each must be opened in a later one.
func (ws *writers) fenceAll() {
	for _, w := range ws.byName {
		ws.flipped = ws.flipped || w.damaged()
		w.Overridden = true
		w.sum = w.latestSum()
	}
}

// fences reports whether p comes from an epoch that has ended.
func (w *writer) fences(p publish) bool {
	return w.Epoch > p.Epoch || w.Epoch == p.Epoch && w.Overridden
}

func (w *writer) fenced(p publish) error {
	if w.Epoch == p.Epoch {
		return fmt.Errorf("stamp.epoch: %w, or may have been: an override has ended epoch %d of %q: restart this trainer", ErrFenced, p.Epoch, w.Name)
	}
	return fmt.Errorf("stamp.epoch: %w: %q is in epoch %d, not %d: stop this trainer", ErrFenced, w.Name, w.Epoch, p.Epoch)
}

// list returns copies that later entries do not change: receipts are only ever appended.
func (ws *writers) list() []writer {
	all := make([]writer, 0, len(ws.byName))
	for _, w := range ws.byName {
		all = append(all, *w)
	}
	return all
}

// digest sums up, in no order, all that decides whether a known writer's publish is fenced, a retry or new.
func (ws *writers) digest() (sum uint64) {
	for _, w := range ws.byName {
		sum += w.checksum()
	}
	return sum
}

// byActivity is a total order, since no two writers share a version.
func byActivity(a, b writer) int { return cmp.Compare(a.Active, b.Active) }
