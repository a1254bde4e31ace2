package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// Only links count on which the west refuses nothing without the change.
func TestAFullMeshMeetsTheBoundWhileARegionReplacesItsRelays(t *testing.T) {
	const thinnest = 2800
	for _, rate := range []float64{3000, 2900, 3100, thinnest, 3200, 3400} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			if refusalInAFullMesh(t, rate, rate, false) > 0 {
				if rate > thinnest {
					t.Fatalf("at %v bytes a second, the west refuses with no change, so the test shows nothing", rate)
				}
				return
			}
			if refused := refusalInAFullMesh(t, rate, rate, true); refused > 0 {
				t.Fatalf("at %v bytes a second, the west refused for %v as the east replaced its relays", rate, refused)
			}
		})
	}
}

// Here only the link between the regions is full, so the backlog is at the east's importer. Its successor needs
// the bases of those rows. See journal/bugs/full-mesh-changes-relays.md.
func TestAFullLinkBetweenRegionsMeetsTheBoundWhileItsSenderIsReplaced(t *testing.T) {
	const fromOrigin, betweenRegions = 1e6, 3200
	if refusalInAFullMesh(t, fromOrigin, betweenRegions, false) > 0 {
		t.Fatal("the west refuses with no change, so the test shows nothing")
	}
	if refused := refusalInAFullMesh(t, fromOrigin, betweenRegions, true); refused > 0 {
		t.Fatalf("the west refused for %v as the east replaced its relays", refused)
	}
}

func TestAChangeOfRelaysDoesNotWaitForTheBasesOfARemovedRegion(t *testing.T) {
	w, train := newScaledFullMesh(t, 1e6, 1e6, 3)
	delete(w.membership.file.Relays, "west")
	for _, n := range w.nodes {
		if n.Site == "west" {
			w.stop(n)
		}
	}
	w.run(time.Second, train)
	w.listRelays("east", 2, 3)
	w.run(w.options.Bound*2/3, train)
	if east := w.recorded("east"); east.Stage != placement.Settled || !east.Relays.Has("east-relay-2") {
		t.Fatalf("the change has not ended: %+v", east)
	}
}

// The east's link to the west has room for all that the west needs. But the routes take 10 s to change, which is over this bound.
// See journal/bugs/261-healthy-hosts-of-a-mesh-refuse.md.
func TestARegionThatLosesAFullLinkFromTheOriginMeetsTheBoundByItsNeighbour(t *testing.T) {
	if knownbug.StillFails(t, "the west refused for .* after it lost its link") {
		return
	}
	const fromOrigin, betweenRegions = 3400, 3400
	w, train := newFullMesh(t, fromOrigin, betweenRegions)
	if w.refusalInTheWest(train) > 0 {
		t.Fatal("the west refuses with its link, so the test shows nothing")
	}
	w.cuts[[2]string{home, "west"}]++
	w.cuts[[2]string{"west", home}]++
	refused := w.refusalInTheWest(train)
	w.run(6*bound, train)
	if w.refusalInTheWest(train) > 0 {
		t.Fatal("the west refuses long after the cut, so the test shows nothing")
	}
	if refused > 0 {
		t.Fatalf("the west refused for %v after it lost its link", refused)
	}
}

func TestUnderABoundOfAMinuteNoRegionRefusesWhenOneLosesAFullLinkFromTheOrigin(t *testing.T) {
	t.Parallel()
	w, train := newScaledFullMesh(t, 3400, 3400, int(time.Minute/bound))
	w.cuts[[2]string{home, "west"}]++
	w.cuts[[2]string{"west", home}]++
	w.run(2*time.Minute, train, func() { w.expectAnswering("east-host-0", "west-host-0") })
}

// refusalInAFullMesh returns for how long a host refuses in the west, which the east feeds one partition. There are no faults.
func refusalInAFullMesh(t *testing.T, fromOrigin, betweenRegions float64, change bool) time.Duration {
	w, train := newFullMesh(t, fromOrigin, betweenRegions)
	if change {
		w.listRelays("east", 2, 3)
	}
	return w.refusalInTheWest(train)
}

// newFullMesh returns two regions under a steady load, and their trainer. The rates are each connection's bytes a second.
func newFullMesh(t *testing.T, fromOrigin, betweenRegions float64) (*world, func()) {
	return newScaledFullMesh(t, fromOrigin, betweenRegions, 1)
}

// newScaledFullMesh multiplies the rows, the target and the bound, so that the links stay as full.
func newScaledFullMesh(t *testing.T, fromOrigin, betweenRegions float64, scale int) (*world, func()) {
	const rowsInStep, weights = 4, 256
	rowCount := 200 * scale
	w := twoRegions(t, true)
	w.options.Target *= time.Duration(scale)
	w.options.Bound *= time.Duration(scale)
	w.options.Policy, w.options.Delta, w.options.FeedMemory = priority.Priority, true, 1<<30
	w.plan, w.auditEvery = w.newPlan(0), 0
	w.recordRelays()
	w.rate, w.localRate = 1e6, math.Inf(1)
	for _, n := range w.nodes {
		w.stop(n)
		w.start(n)
	}
	var rows []*history
	table := row.NewTable("many", row.FP16, weights)
	w.membership.file.Tables["many"] = table
	for id := range uint64(rowCount) {
		key := table.Key(id)
		rows = append(rows, &history{
			table: table, key: key, partition: partition.Of(key, partitions),
			weights: make([]float32, weights), states: []state{{}}, served: map[*node]row.Version{},
		})
	}
	w.rows = append(w.rows, rows...)
	next := 0
	train := func() {
		w.publish(rows[next:][:rowsInStep])
		next = (next + rowsInStep) % rowCount
	}
	w.run(time.Second)
	for range 30 { // each change of a row is smaller than the last
		w.publish(rows)
	}
	w.run(bound, train)
	w.rate, w.meshRate = fromOrigin, betweenRegions
	w.run(w.options.Bound, train)
	return w, train
}

func (w *world) refusalInTheWest(train func()) (refused time.Duration) {
	host := w.named("west-host-0")
	w.run(3*bound, train, func() {
		if host.serving.Ready(w.clock(host)) != nil {
			refused += step
		}
	})
	return refused
}

func TestADetourReportReachesOnlyRelaysOfTheRegionThatFeedsItsSender(t *testing.T) {
	w, train := newFullMesh(t, 1e6, 1e6)
	for i := range 2 {
		w.relay("west", i).replica.SetDetourReport([]byte("feeds"))
	}
	w.run(3*time.Second, train)
	reached := false
	for _, n := range w.nodes {
		if !n.running() || !slices.ContainsFunc(n.replica.Status(w.clock(n)).Peers, func(peer replica.PeerStatus) bool { return peer.Report != nil }) {
			continue
		}
		reached = true
		if n.Site != "east" || n.Role != replica.Relay {
			t.Errorf("%s was sent the report", n.Name)
		}
	}
	if !reached {
		t.Error("nobody was sent the report")
	}
}

// A relay's connections to one region divide that link by their weights.
func TestARelaysLatePartitionsClaimMoreOfALinkThoughItFeedsOtherRegions(t *testing.T) {
	const tooThin = 1000
	w, train := newFullMesh(t, 1e6, tooThin)
	weight := 0
	w.run(bound, train, func() {
		for i := range 2 {
			for c := range w.relay("east", i).replica.Copies {
				if west := c.Region("west"); west != nil && west.Session != nil {
					c.RegionFor("south", 0).Session = west.Session // a feed without one would expire
					weight = int(west.Session.Peer.Claim().Weight)
				}
			}
		}
	})
	if weight != 8 {
		t.Errorf("a partition that is near the bound weighs %d, where one that is on time weighs 1", weight)
	}
}

// The sibling knows neither the bases of the backlog nor when each row first changed, so the frontier stands still
// until all of it has crossed. See journal/bugs/543-late-partitions-get-half-a-link.md.
func TestALinkThatIsPastItsTargetMeetsTheBoundThoughItsSenderDies(t *testing.T) {
	if knownbug.StillFails(t, "the west refused for .* after its sender died") {
		return
	}
	w, train := newScaledFullMesh(t, 1e6, 2800, int(time.Minute/bound))
	if w.refusalInTheWest(train) > 0 {
		t.Fatal("the west refuses with no fault, so the test shows nothing")
	}
	for i := range 2 {
		if relay := w.relay("east", i); len(relay.replica.Status(w.clock(relay)).Sent) > 0 {
			w.stop(relay)
			break
		}
	}
	var refused time.Duration
	for range 3 {
		refused += w.refusalInTheWest(train)
	}
	if refused > 0 {
		t.Fatalf("the west refused for %v after its sender died", refused)
	}
}
