package client

import (
	"maps"
	"slices"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

func TestALoadKeepsARecordOnlyOfItsOwnIDs(t *testing.T) {
	load := new(order).take("items", true, 2)
	answer := &freshetv1.PublishToGroupResponse{Version: 7}
	answer.Checksum = batch.AcknowledgementChecksum(answer)
	later := &load.overtaken[1]
	later.notePublished([]uint64{9}, answer) // The load is still being rounded.
	load.own.set(Batch{IDs: []uint64{9, 5, 3}, Deletes: []uint64{1}})
	later.notePublished([]uint64{0, 1, 2, 3, 4, 10}, answer)
	later.noteUnknown([]uint64{5, 6}, errClosed)
	if published := slices.Sorted(maps.Keys(later.versions)); !slices.Equal(published, []uint64{1, 3, 9}) || len(later.unknown) != 1 || later.unknown[5] == nil {
		t.Errorf("it has noted %v as published, and %v as unknown", published, later.unknown)
	}
}
