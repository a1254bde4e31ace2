package stage

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
)

func TestARegionSharesAgainOnlyOnceItsOwnBlocksHaveStopped(t *testing.T) {
	var s sends
	var shared, own float64
	for second := 1; second <= 60; second++ {
		if second == 40 {
			shared, own = 0, 0 // the node has restarted
		}
		if second <= 30 {
			own += 200
		} else {
			shared += 100
		}
		s.add(time.Duration(second)*time.Second, "origin-1", map[cluster.Route]float64{
			{Region: "europe", Shared: true}: shared, {Region: "europe"}: own,
		})
	}
	if share := s.sharedShare([]string{"europe"}, 0, time.Minute); share != 1.0/3 {
		t.Errorf("the share is %v, want a third", share)
	}
	if at, found := s.sharingAgain([]string{"europe"}, 1, 0, time.Minute, 10*time.Second); !found || at != 30*time.Second {
		t.Errorf("europe shares again at %v (%v), want 30s", at, found)
	}
	if _, found := s.sharingAgain([]string{"europe", "asia"}, 1, 0, time.Minute, 10*time.Second); found {
		t.Error("a region that is sent nothing counts as sharing")
	}
}
