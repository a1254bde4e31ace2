package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/window"
)

// A tunnel adds 80 bytes to each packet that the kernel counts, as WireGuard does over IPv6. That is 5% of a full one.
func TestAFullLinkStaysWithinItsBudgetWithATunnelsHeaders(t *testing.T) {
	const headers = 80
	r := startWireRig(t, wirePlan{
		regions: []string{"europe"}, shards: 1, budgets: wireBothWays(2e6, wireToEurope),
		tunnelHeaders: headers, settings: fmt.Sprint("tunnel_headers: ", headers),
	})
	r.fill(wireToEurope, time.Minute)
	r.awaitFull(wireToEurope)
	time.Sleep(window.Length / 2)
	r.checkBudget("with the tunnel's headers", wireToEurope, 0)
	r.checkBudget("with the tunnel's headers", wireToEurope.Reverse(), 0)
}
