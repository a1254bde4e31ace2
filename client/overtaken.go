package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// overtaken is what later batches have queued for one group since a load began. order.go has the rule.
type overtaken struct {
	own *ownIDs
	// pending has their parts of which it is not yet settled whether they have landed.
	pending []overtaker
	// versions has, by id, those of the rows that they have published.
	versions map[uint64]uint64
	// unknown has, by id, why the origin would not say whether a row of theirs has landed.
	unknown map[uint64]error
}

// ownIDs has those of a load that may wait for hours. It keeps a record of no others, so training beside it cannot fill the memory.
// If it is nil or not yet set, any id may be the load's. It is safe for concurrent use.
type ownIDs struct{ sorted atomic.Pointer[[]uint64] }

func (o *ownIDs) set(b Batch) {
	ids := slices.Concat(b.IDs, b.Deletes)
	slices.Sort(ids)
	o.sorted.Store(&ids)
}

func (o *ownIDs) mayHave(id uint64) bool {
	if o == nil || o.sorted.Load() == nil {
		return true
	}
	_, found := slices.BinarySearch(*o.sorted.Load(), id)
	return found
}

type overtaker struct {
	// ids are those of the part's writes, and then of its deletes.
	ids  []uint64
	part *part
}

// replacedRow is one that a load has left out. It counts as published, and as replaced at once under that version.
type replacedRow struct {
	place   int
	value   []byte
	version uint64
}

func (o *overtaken) note(ids []uint64, p *part) {
	o.settle()
	o.pending = append(o.pending, overtaker{ids, p})
}

// settle takes in the outcomes of the parts that have finished.
func (o *overtaken) settle() {
	o.pending = slices.DeleteFunc(o.pending, func(later overtaker) bool {
		answer, isSettled, err := later.part.landing()
		if answer != nil {
			o.notePublished(later.ids, answer)
		} else if err != nil {
			o.noteUnknown(later.ids, err)
		}
		return isSettled
	})
}

func (o *overtaken) noteUnknown(ids []uint64, err error) {
	if o.unknown == nil {
		o.unknown = map[uint64]error{}
	}
	for _, id := range ids {
		if o.own.mayHave(id) {
			o.unknown[id] = err
		}
	}
}

// checkKnows refuses a piece that could neither be sent nor be left out.
func (o *overtaken) checkKnows(piece *batch.Part) error {
	for i := 0; len(o.unknown) > 0 && i < piece.Len(); i++ {
		if id := piece.ID(i); o.unknown[id] != nil && o.versions[id] == 0 {
			return fmt.Errorf("a later batch that failed may have published id %d, so publish the rows' current values again: %w", id, o.unknown[id])
		}
	}
	return nil
}

// notePublished passes over the rows that a full origin has refused, and over an answer that is damaged.
func (o *overtaken) notePublished(ids []uint64, answer *freshetv1.PublishToGroupResponse) {
	whole := batch.Part{Batch: batch.Batch{IDs: ids}, Rows: make([]int, len(ids))}
	for i := range whole.Rows {
		whole.Rows[i] = i
	}
	versions := make([]uint64, len(ids))
	if whole.PlaceVersions(versions, answer) != nil {
		return
	}
	if o.versions == nil {
		o.versions = map[uint64]uint64{}
	}
	for i, version := range versions {
		if version != batch.Refused && o.own.mayHave(ids[i]) {
			o.versions[ids[i]] = version
		}
	}
}

// leavesOpen reports whether a pending part has one of the ids that no later batch has published yet.
func (o *overtaken) leavesOpen(ids map[uint64]bool) bool {
	isOpen := func(id uint64) bool { return ids[id] && o.versions[id] == 0 }
	return slices.ContainsFunc(o.pending, func(later overtaker) bool { return slices.ContainsFunc(later.ids, isOpen) })
}

// leaveOut takes the rows that have one of the versions out of the piece, and out of its part.
func (g *passage) leaveOut(versions map[uint64]uint64, p *part) error {
	whole := *g.piece
	isReplaced := func(id uint64) bool { return versions[id] != 0 }
	if !slices.ContainsFunc(whole.IDs, isReplaced) && !slices.ContainsFunc(whole.Deletes, isReplaced) {
		return nil
	}
	rest := whole
	rest.Rows, rest.IDs, rest.Values, rest.Importance, rest.Deletes = nil, nil, nil, nil, nil
	var kept []int
	for i, place := range whole.Rows {
		id, isWrite := whole.ID(i), i < len(whole.IDs)
		var value []byte
		if isWrite {
			value = whole.Value(i)
		}
		switch {
		case isReplaced(id):
			*g.leftOut = append(*g.leftOut, replacedRow{place, bytes.Clone(value), versions[id]})
			continue
		case !isWrite:
			rest.Deletes = append(rest.Deletes, id)
		case len(whole.Importance) > 0:
			rest.Importance = append(rest.Importance, whole.Importance[i])
			fallthrough
		default:
			rest.IDs, rest.Values = append(rest.IDs, id), append(rest.Values, value...)
		}
		rest.Rows, kept = append(rest.Rows, place), append(kept, i)
	}
	rows := rest.ToRows(p.rows.Table)
	rows.NamesRelease = p.rows.NamesRelease
	// In this order, one checksum or the other covers the rows at every moment.
	isIntact := batch.Part{Batch: rest.Batch, Rows: kept}.Matches(whole.Batch) && batch.Intact(p.rows)
	*g.piece, p.rows = rest, rows
	if !isIntact {
		return errOwnCopyDamaged
	}
	return nil
}
