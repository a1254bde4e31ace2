package batch

import (
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// partBytes is enough to hide the cost of a request, and little enough to pipeline.
const partBytes = 512 << 10

// PartRows returns a good number of a table's rows for one request.
func PartRows(table row.Table) int {
	if table.Dense() {
		return 1
	}
	return max(1, partBytes/(table.Width()+8))
}

// Part is some of a batch's rows, all of one group.
type Part struct {
	Batch
	Group int
	// Rows gives each row's number in the whole batch.
	Rows []int
}

// Group returns the group of the i'th row.
func (b Batch) Group(i int, shape partition.Shape) int {
	return shape.GroupOf(b.Table.Key(b.ID(i)))
}

// Split copies a checked batch into parts of at most maxRows rows.
func (b Batch) Split(shape partition.Shape, maxRows int) []Part {
	byGroup := b.rowsByGroup(shape)
	// Groups take turns, so that a caller that sends parts in order keeps all busy.
	parts := make([]Part, 0, min(shape.Groups, b.Len()))
	for start, left := 0, b.Len(); left > 0; start += maxRows {
		for group, rows := range byGroup {
			if start < len(rows) {
				rows = rows[start:min(start+maxRows, len(rows))]
				parts = append(parts, Part{Batch: b.pick(rows), Group: group, Rows: rows})
				left -= len(rows)
			}
		}
	}
	return parts
}

// rowsByGroup returns the numbers of each group's rows, in order. They share one array.
func (b Batch) rowsByGroup(shape partition.Shape) [][]int {
	groups, counts := make([]uint32, b.Len()), make([]int, shape.Groups)
	for i := range groups {
		groups[i] = uint32(b.Group(i, shape))
		counts[groups[i]]++
	}
	byGroup, rest := make([][]int, shape.Groups), make([]int, b.Len())
	for group, count := range counts {
		byGroup[group], rest = rest[:0:count], rest[count:]
	}
	for i, group := range groups {
		byGroup[group] = append(byGroup[group], i)
	}
	return byGroup
}

func (b Batch) pick(rows []int) Batch {
	picked := Batch{
		Table:    b.Table,
		Bulk:     b.Bulk,
		Paced:    b.Paced,
		Rollback: b.Rollback,
		IDs:      make([]uint64, 0, len(rows)),
		Values:   make([]byte, 0, min(len(rows)*b.Table.Width(), len(b.Values))),
	}
	for _, i := range rows {
		if i >= len(b.IDs) {
			picked.Deletes = append(picked.Deletes, b.ID(i))
			continue
		}
		picked.IDs = append(picked.IDs, b.IDs[i])
		picked.Values = append(picked.Values, b.Value(i)...)
		if len(b.Importance) > 0 {
			picked.Importance = append(picked.Importance, b.Importance[i])
		}
	}
	return picked
}
