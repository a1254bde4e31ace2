package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// moveRelay starts a second process under the name of a relay of the east, and gives that name its address in the files.
func (w *world) moveRelay(old *node) *node {
	moved := &node{Identity: old.Identity, disk: disk.NewMemory()}
	moved.Address = "elsewhere"
	list := slices.Clone(w.membership.file.Relays["east"])
	list[list.Index(old.Name)].Address = moved.Address
	w.membership.file.Relays["east"] = list
	w.nodes = append(w.nodes, moved)
	w.start(moved)
	return moved
}

// The operator takes a relay that is only cut off for dead. A host serves the
// new process's rows, and restarts where it reaches only the old one and its sibling.
func TestARelayThatWasMovedCannotRestoreAHostFromItsOldAddress(t *testing.T) {
	for name, siblingConfirms := range map[string]bool{"its sibling misses the move": false, "its sibling confirms the move": true} {
		t.Run(name, func(t *testing.T) {
			eachRecorded(t, func(w *world, relays []*node, host *node) {
				w.stop(relays[2])
				w.stop(relays[3])
				relays[0].beyondCut, relays[1].beyondCut = true, !siblingConfirms
				moved, began := w.moveRelay(relays[0]), w.now
				w.awaitStage("east", placement.Settled, func() {
					imports := moved.replica.Catalog() != nil && moved.replica.Copy(partition.BaseModel.Copy(0)).RemoteInbound() != nil
					if imports && w.recorded("east").Stage == placement.Joining {
						w.fatalf("the new process imports before its move is confirmed")
					}
				})
				if siblingConfirms && w.now-began > bound/2 {
					w.fatalf("the move took %v", w.now-began)
				}
				w.run(time.Second)
				relays[1].beyondCut = true
				w.publish(w.rows)
				w.awaitServed(host)
				w.wipe(host.Name)
				host.beyondCut = true
				w.run(2*time.Second, w.checkRestored)
				host.beyondCut = false
				w.run(bound, w.checkRestored)
				w.expectReady(moved)
				w.expectReady(host)
			})
		})
	}
}
