package lookup

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/regional"
)

func TestALookupThatARetirementOvertookIsRefused(t *testing.T) {
	host := serving.NewHost(serving.HostOptions{Options: replica.Options{Partitions: 1, Target: time.Minute}})
	host.Learn(&catalog.Catalog{Releases: map[string]catalog.Release{"base": {State: catalog.Retiring}, "v2": {State: catalog.Complete}}})
	held := &shardRows{Source: Source{Node: &regional.Node{Replica: host}}}
	if err := held.checkStillServed(true, "items@v2", "users@v2"); err != nil {
		t.Errorf("the live release: %v", err)
	}
	if err := held.checkStillServed(true, "items@v2", "items"); status.Code(err) != codes.NotFound {
		t.Errorf("a release whose tables are being dropped: %v", err)
	}
}
