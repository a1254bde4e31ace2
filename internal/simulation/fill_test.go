package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAnEmptyHostIsSentEachRowOnce(t *testing.T) {
	eachLoaded(t, func(w *world) {
		model := 0
		for _, h := range w.rows {
			if !h.table.Dense() {
				model += len(h.newest().value) + 16
			}
		}
		w.localRowBytes = 0
		fillsBefore := w.fillsInEast()
		w.wipe("east-host-0")
		w.converge()
		if fills := w.fillsInEast() - fillsBefore; fills != partitions {
			w.fatalf("the relays count %d fills", fills)
		}
		if dense := w.denseBytes(); w.localRowBytes > (model+dense)*5/4 {
			w.fatalf("%d bytes of rows were sent, for a model of %d", w.localRowBytes, model+dense)
		}
	})
}

func (w *world) fillsInEast() (fills int64) {
	for _, relay := range []*node{w.named("east-relay-0"), w.named("east-relay-1")} {
		fills += relay.replica.Status(w.clock(relay)).Begun[feed.Filled]
	}
	return fills
}

func (w *world) denseBytes() (bytes int) {
	for _, h := range w.rows {
		if h.table.Dense() {
			bytes += len(h.newest().value)
		}
	}
	return bytes
}

func TestARelayThatNeverFinishesAFillHoldsNoHostUp(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.localRate = math.Inf(1)
		w.stalling = w.named("east-relay-0")
		w.wipe("east-host-0")
		w.run(2*time.Second + 2*target)
		host, relay := w.named("east-host-0"), w.named("east-relay-1")
		for p, held := range host.replica.Status(w.clock(host)).Copies {
			if want := relay.replica.Status(w.clock(relay)).Copies[p].Frontier; held.Frontier != want {
				w.fatalf("the host has partition %d at %d, and the sound relay at %d", p, held.Frontier, want)
			}
		}
	})
}

// newFillWorld has a table of so many rows, which are written in turn. Only east-relay-0 feeds its region, and its log is short.
// It returns how long that log takes to turn over, and the rate of the writes in raw bytes.
func newFillWorld(t *testing.T, rows int, hosts int) (w *world, train func(), logSpan time.Duration, rawRate float64) {
	const feedMemory, leastBytesInLog = 1 << 20, 32
	w = newWorld(t, 6)
	w.options.Delta, w.options.FeedMemory, w.auditEvery = true, 1<<30, 0
	w.rate, w.localRate = math.Inf(1), math.Inf(1)
	for i := 2; i < hosts; i++ {
		w.add(replica.Host, "east", i)
	}
	for _, n := range w.nodes {
		w.stop(n)
	}
	for _, n := range w.withRole(replica.Origin) {
		w.start(n)
	}
	w.options.FeedMemory = feedMemory
	for _, n := range append(w.eastHosts(), w.named("east-relay-0")) {
		w.start(n)
	}
	train, rawRate = w.smallSteps(rows)
	w.run(time.Second)
	for range 2 * rows / 40 {
		w.run(step, train)
	}
	rowsInLog := feedMemory / 4 / leastBytesInLog
	return w, train, time.Duration(rowsInLog/40) * step, rawRate
}

func (w *world) startAllAndConverge() {
	w.localRate = math.Inf(1)
	for _, n := range w.nodes {
		if n.replica == nil {
			w.start(n)
		}
	}
	w.converge()
}

func (w *world) eastHosts() []*node {
	return slices.DeleteFunc(w.withRole(replica.Host), func(n *node) bool { return n.Site != "east" })
}

// awaitRestored returns how long some hosts take to have all that was published before their start.
func (w *world) awaitRestored(limit time.Duration, hosts []*node, eachStep ...func()) time.Duration {
	began := w.now
	for _, host := range hosts {
		for _, p := range partition.All(partitions) {
			for !host.serving.Copy(partition.BaseModel.Copy(p)).Restored() {
				if w.run(step, eachStep...); w.now-began > limit {
					w.fatalf("%s is not restored after %v", host.Name, limit)
				}
			}
		}
	}
	return w.now - began
}

// The host's card carries half of what the writes would take raw, and every row is rewritten twice while it is filled.
func TestAFillEndsThoughItLastsFiveTimesTheSpanOfTheLog(t *testing.T) {
	t.Parallel()
	w, train, logSpan, rawRate := newFillWorld(t, 24_000, 2)
	host := w.named("east-host-0")
	w.localRate = rawRate / 2
	w.wipe(host.Name)
	began := w.now
	for host.rowsHeld() < 24_000 && w.now-began < 20*logSpan {
		w.run(step, train)
	}
	if took := w.now - began; took < 5*logSpan {
		t.Fatalf("the rows came in %v, and the log may span %v", took, logSpan)
	}
	w.awaitRestored(25*logSpan, []*node{host}, train)
	w.startAllAndConverge()
}

func (n *node) rowsHeld() (sum int) {
	for c := range n.replica.Copies {
		rows, _, _ := c.Partition.Rows.Size()
		sum += rows
	}
	return sum
}

// No session lasts for a third of the fill, and rows are written all the while.
func TestAFillThatIsCutOffEveryFewSecondsEnds(t *testing.T) {
	t.Parallel()
	const rows, rawRowBytes = 12_000, 138
	w, train, _, rawRate := newFillWorld(t, rows, 2)
	host := w.named("east-host-0")
	w.localRate, w.localRowBytes = rawRate, 0
	w.wipe(host.Name)
	for cuts := 0; host.rowsHeld() < rows*8/10; cuts++ {
		if w.run(3*time.Second, train); cuts == 6 {
			w.fatalf("the host has %d of %d rows after %d cuts", host.rowsHeld(), rows, cuts)
		}
		w.cutOff(host)
	}
	w.awaitRestored(10*bound, []*node{host}, train)
	w.startAllAndConverge()
}

// Eleven of a relay's twelve hosts lose their rows, and it has a fifth more CPU than it took to keep them all fresh.
func TestARelayKeepsUpWhileItFillsItsHostsAndTheFillsEnd(t *testing.T) {
	t.Parallel()
	w, train, _, _ := newFillWorld(t, 8000, 12)
	cpu := &processor{speed: math.Inf(1), owed: map[*node]float64{}, received: map[string]bool{}}
	w.named("east-relay-0").sickness.cpu = cpu
	w.run(target, train)
	cpu.speed = 1.2 * cpu.spent / target.Seconds()
	kept := w.named("east-host-0")
	crashed := slices.DeleteFunc(w.eastHosts(), func(n *node) bool { return n == kept })
	for _, host := range crashed {
		w.wipe(host.Name)
	}
	w.awaitRestored(50*bound, crashed, train, func() { w.expectReady(kept) })
}

// The host's card carries a tenth of what the writes would take raw, which is less than their blocks take. But they are of few rows.
func TestAFillEndsOnACardThatIsThinnerThanTheBlocks(t *testing.T) {
	t.Parallel()
	w, train, _, rawRate := newFillWorld(t, 1600, 2)
	host := w.named("east-host-0")
	w.localRate = rawRate / 10
	w.wipe(host.Name)
	w.run(5*time.Second, train)
	w.cutOff(host)
	w.awaitRestored(20*bound, []*node{host}, train)
	const round = 16 * time.Second // of all the rows, raw
	var oldest time.Duration
	w.run(2*time.Minute, train, func() {
		for c := range host.replica.Copies {
			oldest = max(oldest, c.Age(w.clock(host)))
		}
	})
	if oldest > 3*round {
		t.Errorf("the host's frontier got %v old", oldest)
	}
	w.startAllAndConverge()
}

// cutOff resets a node's connections.
func (w *world) cutOff(n *node) {
	for _, c := range slices.Clone(w.connections) {
		if c.ends[0].node == n || c.ends[1].node == n {
			w.hangUp(c, 0, true)
			w.hangUp(c, 1, true)
		}
	}
}
