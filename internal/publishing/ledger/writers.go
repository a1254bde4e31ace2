package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// maxWriters is how many writers a group remembers. One that is forgotten is
	// refused until it is opened again, so forgetting can never undo a fence.
	maxWriters = 4096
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

// writer is a trainer's standing in one group. The fields are saved as JSON.
type writer struct {
	Name  []byte
	Epoch uint64
	// Active is the version of its last entry. The least active writer is forgotten first.
	Active row.Version
	// Recent holds its last publishes in this epoch, by rising sequence.
	Recent []receipt
}

type receipt struct {
	Sequence, Fingerprint uint64
	Version               row.Version
}

type writers map[string]*writer

func (ws writers) open(p publish, version row.Version) error {
	w := ws[string(p.writer)]
	if w != nil && w.Epoch > p.Epoch {
		return w.fenced(p)
	}
	if w == nil && len(ws) == maxWriters {
		delete(ws, string(slices.MinFunc(ws.list(), byActivity).Name))
	}
	if w == nil || w.Epoch < p.Epoch {
		ws[string(p.writer)] = &writer{Name: slices.Clone(p.writer), Epoch: p.Epoch, Active: version}
	}
	return nil
}

// admit records p under the given version, unless p is a retry: then it returns the original's.
func (ws writers) admit(p publish, version row.Version) (row.Version, error) {
	w := ws[string(p.writer)]
	if w == nil || w.Epoch < p.Epoch {
		return 0, fmt.Errorf("stamp: %w, or was never opened: %q has no epoch %d: call OpenWriter", ErrFenced, p.writer, p.Epoch)
	}
	if w.Epoch > p.Epoch {
		return 0, w.fenced(p)
	}
	var last uint64
	for _, r := range w.Recent {
		if last = r.Sequence; r.Sequence == p.Sequence && r.Fingerprint == p.Fingerprint {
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
	}
	w.Active = version
	w.Recent = append(w.Recent[max(0, len(w.Recent)+1-remembered):], receipt{p.Sequence, p.Fingerprint, version})
	return version, nil
}

func (w *writer) fenced(p publish) error {
	return fmt.Errorf("stamp.epoch: %w: %q is in epoch %d, not %d: stop this trainer", ErrFenced, w.Name, w.Epoch, p.Epoch)
}

// list returns copies that later entries do not change: receipts are only ever appended.
func (ws writers) list() []writer {
	all := make([]writer, 0, len(ws))
	for _, w := range ws {
		all = append(all, *w)
	}
	return all
}

// byActivity is a total order, since no two writers share a version.
func byActivity(a, b writer) int { return cmp.Compare(a.Active, b.Active) }
