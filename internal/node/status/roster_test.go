package status

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAHostOfManyNamesFillsNoRosterAndDisplacesNoHostThatReports(t *testing.T) {
	hosts := roster{}
	for i := range 2 * maxRoster {
		hosts.hear(time.Duration(i), fmt.Sprint("gone-", i), "", &report.Host{ShardCount: 1})
	}
	hosts.hear(time.Minute, "real", "", &report.Host{ShardCount: 1})
	hosts.forgetLost(time.Minute)
	if len(hosts) != maxRoster || hosts["real"] == nil {
		t.Errorf("the roster has %d hosts, and the real one is %v", len(hosts), hosts["real"])
	}
}
