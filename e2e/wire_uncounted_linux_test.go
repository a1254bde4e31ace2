package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	labcluster "github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/window"
)

// Only the new relay's own file lists it, and it is cut off from every node that the listed relays reach.
// So nobody tells them to leave it room, while they keep the link to Asia full.
func TestARelayWithNoPeerInCommonWithItsSiblingsStaysWithinTheBudget(t *testing.T) {
	toAsia, across := network.Link{From: wireOrigin, To: "asia"}, network.Link{From: "europe", To: "asia"}
	budgets := wireBothWays(20e6, wireToEurope, toAsia)
	budgets[across], budgets[across.Reverse()] = 400e3, 400e3
	r := startWireRig(t, wirePlan{regions: []string{"europe", "asia"}, shards: 1, budgets: budgets})
	listed, asia := r.in("europe"), r.in("asia")
	_, err := r.wan.Cut(toAsia)
	r.must(err)
	_, err = r.wan.Isolate(asia[1].Machine, r.machines(listed))
	r.must(err)
	r.fill(across, 10*time.Minute)
	r.awaitFull(across)

	r.add("relay", "europe", "europe-0c", "0/1")
	added := r.in("europe", "c")
	r.writeFiles(added)
	r.must(labcluster.Certs(filepath.Join(r.folder, "certs")).Make(r.ctx, plainBinary, r.fileOf(added[0])))
	_, err = r.wan.Isolate(added[0].Machine, r.machines(append(r.in(wireOrigin), listed[0], listed[1], asia[0])))
	began := r.now() - window.Length
	r.must(errors.Join(err, added[0].Start()))
	time.Sleep(2 * window.Length)
	r.checkBudget("with a relay that its siblings do not count", across, began)
}

// A successor leaves room for what a paused node had in flight. Here that node's path is long, so that it has much in flight, and loses all of it.
// The path then goes on losing packets, so the kernel resends them again and again, while the successor fills the link over a sound one.
func TestRepeatedResendsOfAPausedNodeStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.1, 0.3, 0.5} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(16e6, wireToEurope), settings: "groups: 1"})
			r.fill(wireToEurope, time.Minute)
			status, err := r.status()
			r.must(err)
			leader := r.in(wireOrigin, status.Groups[0].Leader)
			impair := func(impairment network.Impairment) network.Undo {
				undo, err := r.wan.ImpairPaths(r.machines(leader), r.machines(r.in("europe")), impairment)
				r.must(err)
				return undo
			}
			shorten := impair(network.Impairment{Delay: 400 * time.Millisecond})
			time.Sleep(2 * window.Length) // TCP remembers the shorter round trip for 10 s

			began := r.now() - window.Length
			reconnect := impair(network.Impairment{Loss: 1})
			time.Sleep(700 * time.Millisecond)
			r.must(leader[0].Pause())
			time.Sleep(1500 * time.Millisecond)
			impair(network.Impairment{Loss: loss})
			r.must(errors.Join(shorten(), reconnect()))
			time.Sleep(2 * window.Length)
			r.checkBudget("with a paused leader on a lossy path", wireToEurope, began)
		})
	}
}
