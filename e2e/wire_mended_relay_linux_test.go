package e2e

import (
	"slices"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/knownbug"
	"github.com/larkfeed/freshet/lab/network"
)

// One of a region's 24 relays loses the large packets from other sites until it is found sick, and is then mended. The links have room to spare.
// At this target docs/sick-relays.md has it sent padding every 12 to 24 s, and it gets its work back once that arrives.
func TestARelayThatHasBeenMendedGetsItsWorkBack(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for _, topology := range []string{"direct", "mesh"} {
		t.Run(topology, func(t *testing.T) {
			links := []network.Link{{From: wireOrigin, To: "europe"}, {From: wireOrigin, To: "asia"}}
			if topology == "mesh" {
				links = append(links, network.Link{From: "europe", To: "asia"})
			}
			r := startWireRig(t, wirePlan{
				regions: []string{"europe", "asia"}, shards: 1, shardsOf: map[string]int{"europe": 12},
				budgets: wireBothWays(16e6, links...), settings: "partitions: 96\nstaleness: {target: 60s, bound: 90s}",
			})
			publisher := r.publisher("trainer")
			relay := r.in("europe", "-0a")[0]
			// trainUntil publishes until status does, or does not, call the relay sick. It returns the last warning about it.
			trainUntil := func(sick bool, patience time.Duration) (warning *freshetv1.Warning) {
				for began := time.Now(); time.Since(began) < patience; time.Sleep(500 * time.Millisecond) {
					_, err := publisher.Publish(r.ctx, wireNoise(0, 500))
					r.must(err)
					status, err := r.status()
					if err != nil {
						continue
					}
					warning = nil
					if i := slices.IndexFunc(status.Warnings, func(w *freshetv1.Warning) bool { return w.Code == "node_sick" && w.Subject == relay.name }); i >= 0 {
						warning = status.Warnings[i]
					}
					if (warning != nil) == sick {
						break
					}
				}
				return warning
			}
			if warning := trainUntil(true, 10*time.Second); warning != nil {
				t.Fatalf("before any fault: %v", warning)
			}
			mend, err := r.wan.ImpairPaths(r.machines(append(r.in(wireOrigin), r.in("asia")...)), r.machines([]*wireNode{relay}), network.Impairment{Largest: 1400})
			r.must(err)
			if trainUntil(true, time.Minute) == nil {
				t.Skip("the relay was not found sick, so this would show nothing")
			}
			r.must(mend())

			began := time.Now()
			if warning := trainUntil(false, 150*time.Second); warning != nil {
				t.Fatalf("%v after it was mended, %s %s", time.Since(began).Round(time.Second), warning.Subject, warning.Text)
			}
			t.Logf("it got its work back after %v", time.Since(began).Round(time.Second))
		})
	}
}
