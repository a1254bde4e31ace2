package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/window"
)

// startHost adds a plain host to Europe, and waits until it is ready.
func (r *wireRig) startHost() *wireNode {
	relays := r.addresses(r.in("europe"))
	host := r.launchHost()
	r.await(func(status *freshetv1.StatusResponse) error {
		if int(status.Regions[0].HostsReady) <= len(relays) {
			return fmt.Errorf("%s is not ready: %v", host.name, status.Warnings)
		}
		return nil
	})
	return host
}

// launchHost is startHost without the wait.
func (r *wireRig) launchHost() *wireNode {
	relays := r.addresses(r.in("europe"))
	r.add("host", "europe", "europe-host", "0/1")
	host := r.nodes[len(r.nodes)-1]
	host.Environment = []string{"FRESHET_TLS=" + filepath.Join(r.folder, "certs", "host", "europe")}
	host.Command = []string{
		plainBinary, "host", "--name", host.name, "--data", filepath.Join(r.folder, host.name), "--region", "europe", "--shard", host.shard,
		"--listen", host.Machine.Address, "--relay", strings.Join(relays, ","),
	}
	r.must(host.Start())
	return host
}

// probe returns a node's whole answer to a probe from some machine.
func (r *wireRig) probe(from *network.Machine, node *wireNode) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second) // a caller of another site hears nothing
	defer cancel()
	return probeUntil(ctx, from, node)
}

func probeUntil(ctx context.Context, from *network.Machine, node *wireNode) (string, error) {
	connection, err := from.Dial(ctx, node.Machine.Address)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, "GET /readyz HTTP/1.0\r\n\r\n"); err != nil {
		return "", err
	}
	answer := make([]byte, 1024)
	length, err := connection.Read(answer)
	return string(answer[:length]), err
}

func TestAPlainHostRefusesACallerOfAnotherSite(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(1e6, wireToEurope)})
	host := r.startHost()
	for site, want := range map[string]bool{wireOrigin: false, "europe": true} {
		machine, err := r.wan.AddMachine(site)
		r.must(err)
		// On a busy machine an answer may come too late to be heard.
		var answer string
		for try := 0; try < 10 && answer == ""; try++ {
			answer, err = r.probe(machine, host)
		}
		if timeout, _ := errors.AsType[net.Error](err); want && !strings.Contains(answer, "200 OK") || !want && (timeout == nil || !timeout.Timeout()) {
			t.Errorf("a caller in %s got %q, %v", site, answer, err)
		}
	}
}

// A job in the training site keeps trying a host in Europe. The host has no share of the link to charge its refusals to.
func TestRefusalsOfACallerThatKeepsTryingStayWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(400e3, wireToEurope)})
	host, back := r.startHost(), wireToEurope.Reverse()
	machine, err := r.wan.AddMachine(wireOrigin)
	r.must(err)

	began := r.now()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && r.busiestWindow(back, began).AtLeast <= 1; {
		var tries sync.WaitGroup
		for range 100 {
			tries.Go(func() { _, _ = r.probe(machine, host) })
		}
		tries.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	r.checkBudget("while a caller kept trying", back, began)
}

// The same job runs on many machines. To tell each of them 20 times why it is refused would take over three times the least budget.
func TestAPlainHostsRefusalsOfManyMachinesStayWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(100e3, wireToEurope), regionNetworks: true})
	host := r.startHost()
	machines := make([]*network.Machine, 40)
	for i := range machines {
		var err error
		machines[i], err = r.wan.AddMachine(wireOrigin)
		r.must(err)
	}

	began := r.now()
	ctx, cancel := context.WithTimeout(r.ctx, window.Length+time.Second)
	defer cancel()
	var tries sync.WaitGroup
	for _, machine := range machines {
		tries.Go(func() {
			for range 20 {
				_, _ = probeUntil(ctx, machine, host)
			}
		})
	}
	tries.Wait()
	<-ctx.Done()
	r.checkBudget("while many machines tried", wireToEurope.Reverse(), began)
}

// The same job tries a host on an empty folder, whose relays are down. So does a probe of the host's own site, from another subnet.
func TestAHostThatHasHeardFromNoRelayKeepsItsCallersWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(400e3, wireToEurope), regionNetworks: true})
	relays := r.in("europe")
	for _, relay := range relays {
		relay.Kill()
	}
	host, back := r.launchHost(), wireToEurope.Reverse()
	job, err := r.wan.AddMachine(wireOrigin)
	r.must(err)
	subnet, err := netip.MustParseAddrPort(host.Machine.Address).Addr().Prefix(24)
	r.must(err)
	neighbour := host.Machine
	for subnet.Contains(netip.MustParseAddrPort(neighbour.Address).Addr()) {
		neighbour, err = r.wan.AddMachine("europe")
		r.must(err)
	}
	probe := func(from *network.Machine) (string, error) {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second) // a blocked caller hears nothing
		defer cancel()
		return probeUntil(ctx, from, host)
	}
	awaitAnswer := func(want string) {
		t.Helper()
		r.await(func(*freshetv1.StatusResponse) error {
			if answer, err := probe(neighbour); !strings.Contains(answer, want) {
				return fmt.Errorf("a probe in the host's site got %q, %v, and should get %q", answer, err, want)
			}
			return nil
		})
	}
	awaitAnswer("waiting for a relay")

	began := r.now()
	for deadline := time.Now().Add(window.Length + 2*time.Second); time.Now().Before(deadline); {
		var tries sync.WaitGroup
		for range 100 {
			tries.Go(func() { _, _ = probe(job) })
		}
		tries.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	r.checkBudget("while a caller kept trying", back, began)

	for range 21 { // enough to be blocked
		_, _ = probe(neighbour)
	}
	for _, relay := range relays {
		r.must(relay.Start())
	}
	awaitAnswer("200 OK")
}

// The same job runs on an origin node's machine, and tries a relay.
func TestRefusalsOfACallerOnANodesMachineStayWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(400e3, wireToEurope)})
	machine, relay, back := r.in(wireOrigin)[0].Machine, r.in("europe")[0], wireToEurope.Reverse()

	began := r.now()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && r.busiestWindow(back, began).AtLeast <= 1; {
		var tries sync.WaitGroup
		for range 100 {
			tries.Go(func() { _, _ = r.probe(machine, relay) })
		}
		tries.Wait()
		time.Sleep(100 * time.Millisecond)
	}
	r.checkBudget("while a caller kept trying", back, began)
}

// As in TestAnExportFromAnotherSiteStaysWithinTheBudget, but the operator's machine is in no relay's subnet, and the file has no `networks`.
func TestAnExportFromAMachineThatNothingPlacesStaysWithinTheBudget(t *testing.T) {
	r := startWireRig(t, wirePlan{regions: []string{"europe"}, shards: 1, budgets: wireBothWays(1e6, wireToEurope)})
	r.fill(wireToEurope, 2*time.Minute)
	machine := r.in("europe")[0].Machine
	subnet, err := netip.MustParseAddrPort(machine.Address).Addr().Prefix(24)
	r.must(err)
	for subnet.Contains(netip.MustParseAddrPort(machine.Address).Addr()) {
		machine, err = r.wan.AddMachine("europe")
		r.must(err)
	}

	began := r.now()
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	export := exec.CommandContext(ctx, plainBinary, "export", filepath.Join(r.folder, "snapshot"), "--config", r.fileOf(r.nodes[0]))
	export.Env = append(export.Environ(), "FRESHET_TLS="+filepath.Join(r.folder, "certs", "operator"))
	r.must(machine.Start(export))
	t.Logf("the export ended with the error %v", export.Wait())
	time.Sleep(window.Length + time.Second)
	r.checkBudget("during the export", wireToEurope, began)
}
