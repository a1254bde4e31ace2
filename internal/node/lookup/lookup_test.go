package lookup

import (
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/config"
)

func TestARefusalFitsInAnyCallersTrailersAndNamesEveryReadyPartition(t *testing.T) {
	var ready []uint32
	for p := range uint32(config.MaxPartitions) {
		if p != 7 && p != 4000 {
			ready = append(ready, p)
		}
	}
	refusal := status.Convert(notReadyError(&freshetv1.NotReady{Reason: strings.Repeat("r", 400), ReadyPartitions: slices.Clone(ready)}))
	if size := len(refusal.Message()) + base64.StdEncoding.EncodedLen(proto.Size(refusal.Proto())); size > 7500 {
		t.Errorf("the trailers take %d bytes, and gRPC's callers may refuse more than 8 KiB", size)
	}
	if got := refusal.Details()[0].(*freshetv1.NotReady).AllReadyPartitions(); !slices.Equal(got, ready) {
		t.Errorf("%d partitions are named, want %d", len(got), len(ready))
	}
}
