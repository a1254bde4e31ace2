package status

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

func TestAHostOfManyNamesFillsNoListAndDisplacesNoHostThatReports(t *testing.T) {
	hosts := knownHosts{}
	for i := range 2 * maxKnownHosts {
		hosts.hear(time.Duration(i), fmt.Sprint("gone-", i), "", &report.Host{ShardCount: 1})
	}
	hosts.hear(time.Minute, "real", "", &report.Host{ShardCount: 1})
	hosts.forgetLost(time.Minute)
	if len(hosts) != maxKnownHosts || hosts["real"] == nil {
		t.Errorf("the relay knows %d hosts, and the real one is %v", len(hosts), hosts["real"])
	}
}
