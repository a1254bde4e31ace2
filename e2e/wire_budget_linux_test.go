package e2e

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/knownbug"
	"github.com/larkfeed/freshet/lab/network"
)

var wireToEurope = network.Link{From: wireOrigin, To: "europe"}

// One relay of each shard is in a rack that has lost its route from the training site, but can still send there.
// Those relays go on dialling, and the origin nodes' kernels answer every SYN, again and again.
func TestAnswersToRelaysThatCannotHearThemStayWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 6, budgets: wireBothWays(400e3, wireToEurope)})
	r.fill(wireToEurope, 3*time.Minute)
	r.awaitFull(wireToEurope)
	r.checkBudget("with no fault", wireToEurope, 0)

	began := r.now()
	_, err := r.wan.ImpairPaths(r.machines(r.in(wireOrigin)), r.machines(r.in("europe", "a")), network.Impairment{Loss: 1})
	r.must(err)
	time.Sleep(55 * time.Second)
	r.checkBudget("while six relays did not hear the origin", wireToEurope, began)
}

// Status must not show a lowered budget as in force until all of the link's senders have it.
// Europe is cut off from the training site, so the new file has reached neither of its relays.
func TestStatusDoesNotShowALoweredBudgetThatTheSendersLack(t *testing.T) {
	toAsia, onward := network.Link{From: wireOrigin, To: "asia"}, network.Link{From: "europe", To: "asia"}
	toAmerica, further := network.Link{From: wireOrigin, To: "america"}, network.Link{From: "america", To: "europe"}
	const old, lowered = 2e6, 500e3
	r := startWireRig(t, wirePlan{
		regions: []string{"america", "europe", "asia"}, shards: 1,
		budgets: wireBothWays(old, toAmerica, wireToEurope, toAsia, further, onward),
	})
	// Rows now reach Asia by way of America and Europe.
	for _, link := range []network.Link{wireToEurope, wireToEurope.Reverse(), toAsia, toAsia.Reverse()} {
		_, err := r.wan.Cut(link)
		r.must(err)
	}
	time.Sleep(15 * time.Second)
	r.fill(onward, 2*time.Minute)

	r.budgets[onward] = lowered
	r.writeFiles(append(r.in(wireOrigin), r.in("america")...))
	var shown float64
	for deadline := time.Now().Add(20 * time.Second); math.Abs(shown-lowered) > 1; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			return // rightly
		}
		if status, err := r.status(); err == nil {
			shown = budgetShownFor(status, onward)
		}
	}
	began := r.now()
	time.Sleep(20 * time.Second)
	r.checkBudget(fmt.Sprintf("once status showed %.0f bit/s", shown), onward, began)
}

func budgetShownFor(status *freshetv1.StatusResponse, link network.Link) float64 {
	for _, each := range status.Links {
		if each.From == link.From && each.To == link.To {
			return each.BudgetBitsPerSecond
		}
	}
	return 0
}

// The way back has a tenth of the budget, which is enough for a link that may carry twelve times its reverse.
// When a relay dies, its sibling must still be able to take in what the link carries.
func TestASiblingFillsALinkWhoseWayBackHasATenthOfItsBudget(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const budget = 8e6
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: map[network.Link]float64{wireToEurope: budget, wireToEurope.Reverse(): budget / 10}})
	r.fill(wireToEurope, 85*time.Second)
	r.awaitFull(wireToEurope)
	before := r.verdict(wireToEurope, 0).Peak
	r.in("europe", "a")[0].Kill()
	time.Sleep(20 * time.Second)
	began := r.now()
	time.Sleep(20 * time.Second)
	after := r.verdict(wireToEurope, began).Peak
	status, err := r.status()
	r.must(err)
	t.Logf("the link carried %.2f of its budget with both relays, and %.2f with one, while %d rows waited", before, after, status.Regions[0].BacklogRows)
	if after < 0.9*before {
		t.Errorf("with one relay dead, no window carried more than %.2f of the budget, against %.2f before", after, before)
	}
}

// This is step 1 of "Change the number of shards" in docs/relays.md: two relays for each of 24 new shards are listed after the old two.
// The old two go on importing every partition until step 4, so they must still be able to take in what the link carries.
// The new ones are not started here, to spare the machine. The old ones' shares depend only on the list.
func TestTwoRelaysStillFillTheLinkWhileRelaysForNewShardsAreListed(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const budget, shards = 16e6, 24
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(budget, wireToEurope)})
	r.fill(wireToEurope, 70*time.Second)
	r.awaitFull(wireToEurope)
	before := r.verdict(wireToEurope, 0).Peak

	running := r.nodes
	for shard := range shards {
		for _, letter := range "ab" {
			r.add("relay", "europe", fmt.Sprintf("europe-%dof%d%c", shard, shards, letter), fmt.Sprintf("%d/%d", shard, shards))
		}
	}
	r.writeFiles(running)
	time.Sleep(15 * time.Second)
	began := r.now()
	time.Sleep(20 * time.Second)
	after := r.verdict(wireToEurope, began).Peak
	status, err := r.status()
	r.must(err)
	t.Logf("the link carried %.2f of its budget before the edit, and %.2f after it, while %d rows waited", before, after, status.Regions[0].BacklogRows)
	if after < 0.9*before {
		t.Errorf("with the new relays listed, no window carried more than %.2f of the budget, against %.2f before", after, before)
	}
}

// A host in Europe is given an origin node's address for --relay, by mistake. It asks that address again and again, across the link.
func TestAHostThatIsPointedAcrossALinkStaysWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(1e6, wireToEurope)})
	r.fill(wireToEurope, 90*time.Second)
	r.awaitFull(wireToEurope)
	r.checkBudget("with no such host", wireToEurope, 0)

	began := r.now()
	r.add("host", "europe", "europe-host", "0/1")
	host := r.nodes[len(r.nodes)-1]
	host.Died = func(error) {} // to give up would be right
	host.Environment = []string{"FRESHET_TLS=" + filepath.Join(r.folder, "certs", "host", "europe")}
	host.Command = []string{
		plainBinary, "host", "--name", host.name, "--data", filepath.Join(r.folder, host.name), "--region", "europe", "--shard", host.shard,
		"--listen", host.Machine.Address, "--relay", strings.Join(r.addresses(r.in(wireOrigin)), ","),
	}
	r.must(host.Start())
	time.Sleep(20 * time.Second)
	r.checkBudget("with one such host", wireToEurope, began)
}

// An operator takes a snapshot on a machine in Europe. The origin may refuse that, or charge it to the link.
func TestAnExportFromAnotherSiteStaysWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(1e6, wireToEurope)})
	r.fill(wireToEurope, 2*time.Minute)
	r.awaitFull(wireToEurope)
	r.checkBudget("before the export", wireToEurope, 0)

	began := r.now()
	ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
	defer cancel()
	export := exec.CommandContext(ctx, plainBinary, "export", filepath.Join(r.folder, "snapshot"), "--config", r.fileOf(r.nodes[0]))
	export.Env = append(export.Environ(), "FRESHET_TLS="+filepath.Join(r.folder, "certs", "operator"))
	machine, err := r.wan.AddMachine("europe")
	r.must(err)
	r.must(machine.Start(export))
	t.Logf("the export ended with the error %v", export.Wait())
	time.Sleep(11 * time.Second)
	r.checkBudget("during the export", wireToEurope, began)
}
