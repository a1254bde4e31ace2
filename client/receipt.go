package client

import (
	"cmp"
	"iter"
	"slices"

	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// Receipt stands for a submitted batch. It keeps the batch's bytes in memory for as long as it is kept.
type Receipt struct {
	table  string
	rows   int // writes and deletes
	bytes  int
	grid   Grid
	pieces []batch.Part
	// parts has, for each of pieces, the request that carries it.
	parts []*part
	// leftOut has the rows that are in none of pieces, since a later batch has published them.
	leftOut []replacedRow
	// cutShort is why the rest of a Bulk batch was never queued, or nil.
	cutShort error
}

// add takes in the receipt of the batch's rows from first on.
func (r *Receipt) add(some *Receipt, first int) {
	for _, piece := range some.pieces {
		piece.Rows = slices.Clone(piece.Rows)
		for i := range piece.Rows {
			piece.Rows[i] += first
		}
		r.pieces = append(r.pieces, piece)
	}
	r.parts = append(r.parts, some.parts...)
	for _, row := range some.leftOut {
		row.place += first
		r.leftOut = append(r.leftOut, row)
	}
}

// versionsOfLeftOut returns a version for each row, of which only those of the rows that were left out are set, and their places.
func (r *Receipt) versionsOfLeftOut() (versions []uint64, places []int) {
	versions = make([]uint64, r.rows)
	for _, row := range r.leftOut {
		versions[row.place], places = row.version, append(places, row.place)
	}
	return versions, places
}

// Wait returns a version for each of the batch's IDs and then each of its
// Deletes. A row with a version is on the disks of two origin nodes. After an
// error some versions are zero, and those rows may or may not be published,
// but never over a publish that begins after Wait has returned. After a [CapacityError] all rows but its IDs are published.
//
// In a table whose precision is not exact, or that has a ttl, a row that already had the bytes usually
// sent keeps its older version, and that is the one returned.
func (r *Receipt) Wait() (versions []uint64, err error) {
	versions, _ = r.versionsOfLeftOut()
	var refused []refusedRow
	for i, piece := range r.pieces {
		answer, failure := r.parts[i].wait()
		if failure == nil {
			failure = piece.PlaceVersions(versions, answer)
		}
		if failure == nil {
			refused = appendRefused(refused, piece, answer)
		}
		err = cmp.Or(err, failure)
	}
	return versions, cmp.Or(err, r.cutShort, capacityError(r.table, refused))
}

// Acknowledged yields the batch's rows as the origin nodes acknowledge them, so that a caller need not wait for the slowest.
// Each time it gives the places of some more rows, and the versions so far, both as in Wait. The loop must not keep or change either.
// It leaves out the rows that fail, and ends when no more can come. Wait then has any error.
func (r *Receipt) Acknowledged() iter.Seq2[[]int, []uint64] {
	return func(yield func(places []int, versions []uint64) bool) {
		versions, places := r.versionsOfLeftOut()
		if len(places) > 0 && !yield(places, versions) {
			return
		}
		// A Bulk batch may have been submitted bit by bit, and each submission numbers its own parts.
		for first, seen := 0, 0; first < len(r.parts); {
			submitted := r.parts[first].batch
			finished := submitted.await(seen + 1)[seen:]
			places = places[:0]
			for _, number := range finished {
				piece, answer := r.pieces[first+number], r.parts[first+number].answer
				if answer != nil && piece.PlaceVersions(versions, answer) == nil {
					places = append(places, piece.Rows...)
				}
			}
			places = slices.DeleteFunc(places, func(place int) bool { return versions[place] == batch.Refused })
			if len(places) > 0 && !yield(places, versions) {
				return
			}
			if seen += len(finished); seen == submitted.parts || len(finished) == 0 {
				first, seen = first+submitted.parts, 0
			}
		}
	}
}

// Grid returns the grid to which the batch was rounded. It does not wait.
func (r *Receipt) Grid() Grid { return r.grid }

// Values returns a copy of the bytes that are being published, after any rounding:
// a row for each of the batch's IDs, end to end. It does not wait.
func (r *Receipt) Values() []byte { return r.AppendValues(make([]byte, 0, r.bytes)) }

// AppendValues appends what Values returns to dst.
func (r *Receipt) AppendValues(dst []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, r.bytes)[:start+r.bytes]
	if r.cutShort != nil {
		clear(dst[start:]) // some rows are in no part
	}
	for _, piece := range r.pieces {
		for i := range piece.IDs {
			value := piece.Value(i)
			copy(dst[start+piece.Rows[i]*len(value):], value)
		}
	}
	for _, row := range r.leftOut {
		copy(dst[start+row.place*len(row.value):], row.value)
	}
	return dst
}
