package serving

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestALookupThatARetirementOvertookIsRefused(t *testing.T) {
	host := NewHost(HostOptions{Options: replica.Options{Partitions: 1, Target: time.Minute}})
	host.Learn(&catalog.Catalog{Releases: map[string]catalog.Release{"base": {State: catalog.Retiring}, "v2": {State: catalog.Complete}}})
	shard := host.Shard(partition.Shard{Count: 1})
	if err := shard.CheckStillServed(0, true, "items@v2", "users@v2"); err != nil {
		t.Errorf("the live release: %v", err)
	}
	if _, retired := shard.CheckStillServed(0, true, "items@v2", "items").(*Retired); !retired {
		t.Error("a release whose tables are being dropped is still served")
	}
}
