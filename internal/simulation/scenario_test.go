package simulation

import (
	"bytes"
	"errors"
	"io"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// These scenarios check what faults may cost. TestFaults checks what they may not.

// eachLoaded runs a scenario on several clusters that hold a full model, and are level.
func eachLoaded(t *testing.T, scenario func(w *world)) {
	t.Parallel()
	for seed := range firstSeeds(6) {
		w := newWorld(t, seed)
		w.run(time.Second)
		w.publish(w.rows)
		w.run(target, w.train)
		w.converge()
		w.run(target)
		scenario(w)
	}
}

// beyondIdle returns how many more bytes leave the training site during an action than in as much quiet time.
func (w *world) beyondIdle(action func()) int {
	bytes, start := w.crossed, w.now
	action()
	busy := w.crossed - bytes
	w.run(w.now - start)
	return 2*busy - (w.crossed - bytes)
}

func (w *world) wipe(name string) {
	n := w.named(name)
	w.stop(n)
	n.disk = disk.NewMemory()
	w.start(n)
}

func TestLostRelaysAreRefilledFromAHost(t *testing.T) {
	eachLoaded(t, func(w *world) {
		model := 0
		for _, h := range w.rows {
			model += len(h.newest().value)
		}
		extra := w.beyondIdle(func() {
			w.wipe("east-relay-0")
			w.wipe("east-relay-1")
			w.converge()
			w.run(target)
		})
		if extra > max(model/10, 200) {
			w.fatalf("%d more bytes crossed, for a model of %d", extra, model)
		}
	})
}

func TestARelayThatWasCutOffCatchesUpFromItsSibling(t *testing.T) {
	eachLoaded(t, func(w *world) {
		const relay, outage = "east-relay-0", 8 * target
		for _, other := range w.nodes {
			w.cutFor([2]string{relay, other.Name}, outage)
			w.cutFor([2]string{other.Name, relay}, outage)
		}
		w.run(target)
		clear(w.rowBytesTo)
		w.publish(w.rows)
		w.run(outage - target - step)
		// Its sibling is the slower to answer.
		w.cutFor([2]string{relay, "east-relay-1"}, time.Second)
		w.cutFor([2]string{"east-relay-1", relay}, time.Second)
		w.run(3 * time.Second)
		w.converge()
		if crossed := w.rowBytesTo[relay]; crossed > 0 {
			w.fatalf("%d bytes of rows crossed to it, which its sibling had", crossed)
		}
	})
}

// Its relays cannot know what was served under its name beyond the cut.
func TestAHostThatRestartsInACutRefusesUntilTheCutEnds(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.cutFor([2]string{home, "east"}, bound)
		for _, region := range w.regions[1:] {
			w.cutFor([2]string{region, "east"}, bound)
		}
		w.localRate = math.Inf(1)
		w.wipe("east-host-0")
		host := w.named("east-host-0")
		w.run(bound-step, func() { w.expectRestoring(host) })
		w.run(bound)
		w.expectReady(host)
	})
}

func TestAHostRestartsWithinASecondIfTheLinkHasRoom(t *testing.T) {
	eachLoaded(t, func(w *world) {
		w.localRate = math.Inf(1)
		w.wipe("east-host-0")
		w.run(time.Second)
		w.expectReady(w.named("east-host-0"))
	})
}

func TestSilenceIsNotFreshnessAndIdlenessIsNotStaleness(t *testing.T) {
	eachLoaded(t, func(w *world) {
		host := w.named("east-host-0")
		w.run(3*bound, func() {
			if err := host.serving.Ready(w.clock(host)); err != nil {
				w.fatalf("with an idle trainer: %v", err)
			}
		})
		for _, member := range w.withRole(replica.Origin) {
			member.isolated = true // the leader stays connected, but nothing confirms it
		}
		w.run(bound)
		var refusal *serving.NotReady
		if err := host.serving.Ready(w.clock(host)); !errors.As(err, &refusal) || refusal.Reason != serving.Stale {
			w.fatalf("with a deposed leader: %v", err)
		}
	})
}

func TestOneRelayCutFromTheOriginCostsNoReadiness(t *testing.T) {
	eachLoaded(t, func(w *world) {
		for _, relay := range []string{"east-relay-0", "east-relay-1"} {
			for _, member := range w.withRole(replica.Origin) {
				w.cutFor([2]string{member.Name, relay}, 4*bound)
			}
			w.run(3 * bound)
			w.run(bound, func() {
				for _, held := range w.named(relay).replica.Status(0).Copies {
					if held.ImportsFrom != "" {
						w.fatalf("%s goes round by %s, though its sibling hears the origin", relay, held.ImportsFrom)
					}
				}
				for _, host := range w.withRole(replica.Host) {
					if err := host.serving.Ready(w.clock(host)); err != nil {
						w.fatalf("with %s cut, %s: %v", relay, host.Name, err)
					}
				}
			})
			w.run(2 * bound)
		}
	})
}

func TestTombstonesAndBasesDoNotPileUp(t *testing.T) {
	t.Run("training", func(t *testing.T) { expectNothingLeft(t, func(w *world) { w.publish(nil) }) })
	t.Run("idle", func(t *testing.T) { expectNothingLeft(t, func(*world) {}) })
}

func expectNothingLeft(t *testing.T, meanwhile func(*world)) {
	eachLoaded(t, func(w *world) {
		for _, h := range w.rows {
			h.deletes = 1
		}
		w.publish(w.rows)
		w.run(9*bound, func() { meanwhile(w) })
		// A tombstone rightly stays until it is on disk. Real nodes save by a timer, but these
		// only by chance, and about one copy in a thousand would go without for the whole test.
		for _, n := range w.nodes {
			for p := range partition.ID(partitions) {
				w.save(n, p)
			}
		}
		w.run(bound, func() { meanwhile(w) })
		for _, n := range w.nodes {
			status := n.replica.Status(w.clock(n))
			for _, held := range status.Copies {
				// A follower that missed a note keeps a base until the tombstone goes.
				if held.Rows+held.Tombstones > 0 || status.BaseBytes > 0 {
					w.fatalf("%s keeps %d rows, %d tombstones and %d bytes of bases", n.Name, held.Rows, held.Tombstones, status.BaseBytes)
				}
			}
		}
	})
}

func TestAnAuditRepairsACopyThatDivergedSilently(t *testing.T) {
	for _, name := range []string{"east-host-1", "east-relay-0", "east-relay-1"} {
		t.Run(name, func(t *testing.T) {
			eachLoaded(t, func(w *world) {
				n := w.named(name)
				planted := w.diverge(n)
				w.unchecked = n
				w.run(target)
				w.leader.audit()
				w.run(10 * bound)
				w.unchecked = nil
				w.converge()
				if repaired := n.replica.Status(w.clock(n)).Copies[0].Repaired; repaired != planted {
					w.fatalf("%d rows were mended, of %d", repaired, planted)
				}
			})
		})
	}
}

// diverge restarts a node from a checkpoint that has good checksums, but in
// which rows are changed, missing and made up. It returns how many.
func (w *world) diverge(n *node) (planted int) {
	var snapshot bytes.Buffer
	_, err := n.image(0).Save(&snapshot)
	rows, loadErr := rowset.Load(&snapshot)
	if err = errors.Join(err, loadErr); err != nil {
		w.fatalf("%v", err)
	}
	defer rows.Close()
	for _, table := range rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			r := table.Row(slot)
			if r.Deleted() || planted > 0 && w.chance(0.8) {
				continue
			}
			switch planted++; planted % 3 {
			case 0:
				table.Remove(slot)
			case 1:
				table.Set(slot, r.Version, append([]byte{^r.Value[0]}, r.Value[1:]...))
			case 2:
				table.Set(table.Insert(r.Key-partitions), r.Version, r.Value)
			}
		}
	}
	w.stop(n)
	err = checkpoint.Write(n.disk, fileOf(partition.ID(0)), "", func(file io.Writer) error {
		_, err := rows.Save(file, new(sync.Mutex))
		return err
	})
	if err != nil {
		w.fatalf("%v", err)
	}
	w.start(n)
	return planted
}
