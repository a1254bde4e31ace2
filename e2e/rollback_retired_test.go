package e2e

import (
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Nobody would think of resuming such a release's writers, and until then a rollback that has failed keeps all history.
func TestARetirementEndsItsReleasesRollback(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.mustCommand("release", "complete", "v2")
	point := c.awaitRestorePoint()
	c.mustCommand("rollback", "--release", "v2", "--to", point)
	c.mustCommand("release", "retire", "v2", "--force")

	c.mustCommand("rollback", "--to", point)
	if said := c.mustCommand("rollback", "--resume-writers"); !strings.Contains(said, "Release base takes rows again") {
		t.Errorf("it said: %s", said)
	}
	for origin := freshetv1.NewRollbackServiceClient(c.dial(c.Origins[0].Address)); ; time.Sleep(100 * time.Millisecond) {
		latest, _ := origin.GetRollback(c.ctx, &freshetv1.GetRollbackRequest{Release: "v2"}) // it fails until that node leads group 0
		c.must(c.ctx.Err())
		if latest.GetRollback().GetPhase() == freshetv1.RollbackPhase_ROLLBACK_PHASE_RESUMED {
			return
		}
	}
}
