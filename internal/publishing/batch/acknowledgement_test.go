package batch

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestNoBitOfAnAcknowledgementCanFlipAndChangeAVersion(t *testing.T) {
	answer := &freshetv1.PublishToGroupResponse{
		Version: 900, Sequence: 3, Unchanged: []uint32{1}, UnchangedVersions: []uint64{700}, Now: &freshetv1.ClockReading{Clock: 5, Milliseconds: 6},
	}
	answer.Checksum = AcknowledgementChecksum(answer)
	packed, _ := proto.Marshal(answer)
	part := Part{Batch: Batch{IDs: []uint64{7, 8, 9}}, Rows: []int{0, 1, 2}}
	for bit := range 8 * len(packed) {
		flipped, got, versions := slices.Clone(packed), &freshetv1.PublishToGroupResponse{}, make([]uint64, 3)
		flipped[bit/8] ^= 1 << (bit % 8)
		if proto.Unmarshal(flipped, got) != nil {
			continue
		}
		want := []uint64{900, 700, 900}
		if part.PlaceVersions(versions, got) != nil {
			clear(want)
		}
		if !slices.Equal(versions, want) {
			t.Errorf("bit %d: the versions are %v, want %v", bit, versions, want)
		}
	}
}
