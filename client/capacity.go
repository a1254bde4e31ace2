package client

import (
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// CapacityError says that the origin has reached its configured capacity, and has refused the ids that it had no rows for.
// Those have no versions, and were not published. The Publisher stays usable, and existing rows can still be written and deleted.
type CapacityError struct {
	Table string
	// IDs are the refused ones, in the batch's order. Publish them again once there is room.
	IDs []uint64
}

func (e *CapacityError) Error() string {
	return fmt.Sprintf("table %q: the origin has reached its capacity, and has refused %d new ids, such as %d: delete rows, or raise origin.capacity or its memory, as `freshet status` says",
		e.Table, len(e.IDs), e.IDs[0])
}

// refusedRow is a refused id, and its place in its batch.
type refusedRow struct {
	place int
	id    uint64
}

// appendRefused takes an answer that has passed PlaceVersions.
func appendRefused(refused []refusedRow, piece batch.Part, answer *freshetv1.PublishToGroupResponse) []refusedRow {
	for i, position := range answer.Unchanged {
		if answer.UnchangedVersions[i] == batch.Refused && int(position) < len(piece.IDs) {
			refused = append(refused, refusedRow{piece.Rows[position], piece.IDs[position]})
		}
	}
	return refused
}

// capacityError returns nil if no row was refused.
func capacityError(table string, refused []refusedRow) error {
	if len(refused) == 0 {
		return nil
	}
	slices.SortFunc(refused, func(a, b refusedRow) int { return a.place - b.place })
	err := &CapacityError{Table: table}
	for _, row := range refused {
		err.IDs = append(err.IDs, row.id)
	}
	return err
}
