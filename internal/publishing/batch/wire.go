package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
)

// FromRows views a request's rows as a batch of the given table.
func FromRows(table row.Table, rows *freshetv1.Rows) Batch {
	return Batch{Table: table, IDs: rows.Ids, Values: rows.Values, Deletes: rows.Deletes, Importance: rows.Importance, Bulk: rows.Bulk, Paced: rows.Paced, Rollback: rows.Rollback}
}

// ErrDamaged says that rows have failed their checksum on the way to the log.
var ErrDamaged = errors.New("the rows were damaged in memory, here or in the client: send them again")

// Intact reports whether a request's rows pass their checksum, or have none.
func Intact(rows *freshetv1.Rows) bool {
	return rows.GetChecksum() == 0 || rows.Checksum == checksum(rows)
}

func checksum(rows *freshetv1.Rows) uint64 {
	return hashWords([]uint64{xxh3.HashString(rows.Table), hashWords(rows.Ids), xxh3.Hash(rows.Values), hashWords(rows.Deletes)})
}

// NewStamp returns a writer's stamp with a checksum, and no sequence yet.
func NewStamp(writer string, epoch uint64) *freshetv1.Stamp {
	return &freshetv1.Stamp{Writer: writer, Epoch: epoch, Checksum: hashWords([]uint64{xxh3.HashString(writer), epoch})}
}

// StampIntact reports whether a stamp passes its checksum, or has none.
func StampIntact(stamp *freshetv1.Stamp) bool {
	return stamp.GetChecksum() == 0 || stamp.Checksum == NewStamp(stamp.Writer, stamp.Epoch).Checksum+stamp.Sequence
}

// RescueChecksum returns the checksum that a rescue should have.
func RescueChecksum(r *freshetv1.RescueRequest) uint64 {
	var terms []uint64
	for _, term := range r.Terms {
		terms = append(terms, term.Id, term.After)
	}
	rows := &freshetv1.Rows{Table: r.Table, Ids: r.Ids, Values: r.Values, Deletes: r.Deletes}
	words := []uint64{checksum(rows), hashWords(r.Versions), hashWords(terms), r.Highest, r.Restamped, r.SalvageId, uint64(r.Doubtful), 0, 0, 0}
	for i, flag := range []bool{r.Guessed, r.DryRun, r.DeleteUnknown} {
		if flag {
			words[7+i] = 1
		}
	}
	if r.Frontier != nil {
		words = append(words, r.GetFrontier())
	}
	if r.OtherCluster {
		words = append(words, 1)
	}
	if r.TakeUnproven {
		words = append(words, 2)
	}
	return hashWords(words)
}

// RescueIntact reports whether a rescue passes its checksum, or has none.
func RescueIntact(r *freshetv1.RescueRequest) bool {
	return r.Checksum == 0 || r.Checksum == RescueChecksum(r)
}

// SumRescue gives a rescue its checksum.
func SumRescue(r *freshetv1.RescueRequest) { r.Checksum = RescueChecksum(r) }

// Within reports whether each of b's rows is one of another batch's, in the same order. Ask it when you would ask Matches.
func (b Batch) Within(whole Batch) bool {
	found := 0
	for i := range whole.Len() {
		if found < b.Len() && b.ID(found) == whole.ID(i) && bytes.Equal(b.Value(found), whole.Value(i)) {
			found++
		}
	}
	return found == b.Len()
}

func hashWords(words []uint64) uint64 {
	var onStack [512]byte
	encoded := slices.Grow(onStack[:0], 8*len(words))
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return xxh3.Hash(encoded)
}

// Matches reports whether p still has the rows that it was given of the whole batch.
// Ask once the part's checksum has been made, and before letting go of the whole.
func (p Part) Matches(whole Batch) bool {
	for i, place := range p.Rows {
		if p.ID(i) != whole.ID(place) || !bytes.Equal(p.Value(i), whole.Value(place)) {
			return false
		}
	}
	return true
}

// ToRows views b as a request's rows, for the table of that name, and makes their checksum.
func (b Batch) ToRows(table string) *freshetv1.Rows {
	rows := &freshetv1.Rows{Table: table, Ids: b.IDs, Values: b.Values, Deletes: b.Deletes, Importance: b.Importance, Bulk: b.Bulk, Paced: b.Paced, Rollback: b.Rollback}
	rows.Checksum = checksum(rows)
	return rows
}
