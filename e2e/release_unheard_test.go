package e2e

import (
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestARetirementWaitsForAHostThatIsNotHeard(t *testing.T) {
	c := startBesideV2(t)
	c.Hosts[0].Kill() // which its relays cannot tell from a cut
	c.checkCommandRefused("rankers may be reading release v2", "release", "retire", "v2")
	c.mustCommand("release", "retire", "v2", "--force")
}

func TestAHostThatStoppedCleanlyHoldsUpNoRetirementAfterARelaysRestart(t *testing.T) {
	c := startBesideV2(t)
	c.awaitHostRemembered()
	c.stopAll(c.Hosts[0])
	c.awaitStatus("hosts gone in the last")
	relay := c.Relays["europe"][0]
	relay.Kill()
	c.startAll(relay)
	c.awaitStatus(`europe +2/2`)
	c.awaitCommand("release", "retire", "v2")
}

func TestAKilledHostHoldsUpARetirementThroughRestartsOfItsRelays(t *testing.T) {
	c := startBesideV2(t)
	c.awaitHostRemembered()
	c.Hosts[0].Kill()
	c.awaitStatus("hosts gone in the last")
	relays := c.Relays["europe"]
	for _, relay := range relays {
		relay.Kill()
	}
	c.startAll(relays...)
	c.awaitStatus(`europe +2/2`)
	c.checkCommandRefused("rankers may be reading release v2", "release", "retire", "v2")
}

func TestASwitchThatWasLeftForLaterWaitsForLookupsThatNameNoRelease(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.mustCommand("release", "promote", "v2", "--when-ready")

	host := freshetv1.NewLookupServiceClient(c.dial(c.Hosts[0].Address))
	go func() {
		for ; c.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = host.Lookup(c.ctx, &freshetv1.LookupRequest{Table: "items", Ids: []uint64{1}})
		}
	}()
	c.awaitStatus(`base +complete +live, in use`)
	c.mustCommand("release", "complete", "v2")
	c.awaitStatus(`v2 +complete +ready, next, waits for lookups that name no release`)
	c.checkCommandRefused("name no release in the last ten seconds, or at a host that was lost", "release", "promote", "v2")

	c.mustCommand("release", "create", "v3")
	c.mustCommand("release", "promote", "v3", "--when-ready", "--force")
	c.mustCommand("import", c.checkpointOf(3, 100, 4), "--release", "v3")
	c.mustCommand("release", "complete", "v3")
	c.awaitStatus(`v3 +complete +live`)
}
