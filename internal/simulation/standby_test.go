package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// feeders returns the relays that have a session with a host, for one partition.
func (w *world) feeders(host *node, p partition.ID) (relays []*node) {
	for _, n := range w.withRole(replica.Relay) {
		toHost := func(feed replica.FeedStatus) bool { return feed.Receiver == host.Name }
		if slices.ContainsFunc(n.replica.Copy(partition.BaseModel.Copy(p)).Status(w.clock(n)).Feeds, toHost) {
			relays = append(relays, n)
		}
	}
	return relays
}

func (w *world) expectOnlyImportersFeed() {
	for _, host := range w.withRole(replica.Host) {
		for _, p := range partition.All(partitions) {
			relays := w.feeders(host, p)
			if len(relays) != 1 || relays[0].replica.Copy(partition.BaseModel.Copy(p)).Status(w.clock(relays[0])).ImportsFrom == "" {
				w.fatalf("%d relays feed partition %d to %s, and not just the importer", len(relays), p, host.Name)
			}
		}
	}
}

func TestAHostTakesEachRowFromOneRelay(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.expectOnlyImportersFeed()
		for _, name := range []string{"east-relay-0", "east-host-0"} {
			w.wipe(name)
			w.run(2*target, w.train)
			w.converge()
			w.run(target)
			w.expectOnlyImportersFeed()
		}
	})
}

func TestAHostTurnsToTheStandbyBeforeItsConnectionTimesOut(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.localRate = math.Inf(1)
		host, standby := w.named("east-host-0"), w.named("east-relay-1")
		w.cutFor([2]string{"east-relay-0", host.Name}, bound)
		w.run(silence/4, w.train)
		for range 10 {
			held := standby.replica.Copy(partition.BaseModel.Copy(0)).Status(w.clock(standby)).Frontier
			w.run(100*time.Millisecond, w.train)
			if has := host.replica.Copy(partition.BaseModel.Copy(0)).Status(w.clock(host)).Frontier; has < held {
				w.fatalf("the host is at %d, and the standby was at %d a moment ago", has, held)
			}
		}
	})
}
