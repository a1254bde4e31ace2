package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// prober asks one host for rows, and whether it is ready, in every way that there is.
type prober struct {
	cluster
	process *local.Process
	host    *client.Host
	health  grpc_health_v1.HealthClient
}

func (c cluster) prober(process *local.Process) prober {
	p := prober{cluster: c, process: process, health: grpc_health_v1.NewHealthClient(c.dial(process.Address))}
	c.await(func() (err error) {
		p.host, err = client.DialHost(c.ctx, process.Address, c.As(trust.Reader))
		return err
	})
	c.t.Cleanup(func() { p.host.Close() })
	return p
}

// ask returns the ways in which the host answered, or said that it would, and those in which it refused.
func (p prober) ask() (answered, refused []string) {
	note := func(way string, yes bool) {
		if yes {
			answered = append(answered, way)
		} else {
			refused = append(refused, way)
		}
	}
	noteCall := func(way string, err error) {
		if refusal, notReady := errors.AsType[*client.NotReadyError](err); !notReady {
			p.must(err)
		} else if strings.Contains(refusal.Reason, "its answer took so long") {
			note(way+", which only the client refused", true) // a bare gRPC client would have taken it
		}
		note(way, err == nil)
	}
	for _, table := range []string{"users", "tower"} {
		for number := range 20 { // each partition has its own proof
			_, err := p.host.Lookup(p.ctx, table, []uint64{idOf(number)})
			noteCall("a lookup in "+table, err)
		}
		for _, err := range p.host.Scan(p.ctx, table) {
			noteCall("a scan of "+table, err)
		}
	}
	noteCall("Describe", p.host.Ready(p.ctx))
	code, _ := p.get("", p.process.Address, "/readyz")
	note("/readyz", code == http.StatusOK)
	checked, err := p.health.Check(p.ctx, &grpc_health_v1.HealthCheckRequest{})
	p.must(err)
	note("a health check", checked.Status == grpc_health_v1.HealthCheckResponse_SERVING)
	listed, err := p.health.List(p.ctx, &grpc_health_v1.HealthListRequest{})
	p.must(err)
	note("the list of health", listed.Statuses[""].GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING)
	return answered, refused
}

func (p prober) awaitAnswers() {
	p.t.Helper()
	p.await(func() error {
		if _, refused := p.ask(); refused != nil {
			return fmt.Errorf("%s refuses %q", p.process.Name, refused)
		}
		return nil
	})
}

func (p prober) checkRefuses(when string) {
	p.t.Helper()
	if answered, _ := p.ask(); answered != nil {
		p.t.Fatalf("%s, %s says yes to %q", when, p.process.Name, answered)
	}
}

// A test that waits for a refusal would pass with any bound. This one asks once, when the bound
// has just passed. A slow machine can only make it ask later.
func TestNothingIsAnsweredOnceTheBoundHasPassed(t *testing.T) {
	const bound = 8 * time.Second
	plan := smallest()
	plan.Copies = 3
	plan.Settings += fmt.Sprintf("\nstaleness: {target: 4s, bound: %v}", bound)
	c := start(t, plan)
	c.must(newTrainer(c.publisher("trainer")).step(c.ctx))
	running, paused, watched := c.prober(c.Hosts[0]), c.prober(c.Hosts[1]), c.prober(c.Hosts[2])
	relays := []prober{c.prober(c.Relays["europe"][0]), c.prober(c.Relays["europe"][1])}
	for _, node := range append(relays, running, paused) {
		node.awaitAnswers()
	}
	watch, err := watched.health.Watch(c.ctx, &grpc_health_v1.HealthCheckRequest{})
	c.must(err)
	awaitWatch := func(want grpc_health_v1.HealthCheckResponse_ServingStatus) {
		for told := new(grpc_health_v1.HealthCheckResponse); told.Status != want; {
			told, err = watch.Recv()
			c.must(err)
		}
	}
	awaitWatch(grpc_health_v1.HealthCheckResponse_SERVING)

	// The origin node that is left still feeds the region, but can vouch for nothing.
	c.must(paused.process.Signal(syscall.SIGSTOP))
	c.Origins[0].Kill()
	c.Origins[1].Kill()
	time.Sleep(bound)
	running.checkRefuses("a bound after the origin lost its quorum")
	c.must(paused.process.Signal(syscall.SIGCONT))
	paused.checkRefuses("on waking from a pause")
	for _, relay := range relays {
		relay.checkRefuses("a bound after the origin lost its quorum")
	}
	awaitWatch(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	for _, node := range slices.Concat(c.Origins[2:], c.Relays["europe"], c.Hosts) {
		if got := c.metric(node, "freshet_staleness_bound_seconds"); got != bound.Seconds() {
			t.Errorf("%s reports a bound of %v s", node.Name, got)
		}
	}
}

// A relay that serves has its lookups' verdict. One that does not must give its own, for a rolling restart to go by.
func TestADedicatedRelayIsNotReadyOnceTheBoundHasPassed(t *testing.T) {
	const bound = 8 * time.Second
	plan := smallest()
	plan.Dedicated = true
	plan.Settings += fmt.Sprintf("\nstaleness: {target: 4s, bound: %v}", bound)
	c := start(t, plan)
	for _, relay := range c.Relays["europe"] {
		c.awaitReadyz(relay)
	}
	c.Origins[0].Kill()
	c.Origins[1].Kill()
	time.Sleep(bound)
	for _, relay := range c.Relays["europe"] {
		if code, body := c.get("", relay.Address, "/readyz"); code != http.StatusServiceUnavailable {
			t.Errorf("a bound after the origin lost its quorum, %s says %d: %s", relay.Name, code, body)
		}
	}
}

// The relay that is left has older rows than the host has served, and they are well within the bound.
// So freshness alone would let the host answer from them.
func TestARestartedHostRefusesWhileItCouldGoBackward(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	behind, ahead, host := c.Relays["europe"][0], c.Relays["europe"][1], c.Hosts[0]
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
	c.must(behind.Signal(syscall.SIGSTOP))
	for range 2 { // the first step may yet reach the paused relay, through its sockets
		c.must(trainer.step(c.ctx))
		c.awaitEqualOn(trainer, []*local.Process{ahead, host})
	}

	c.SetCut("europe", c.Origins, true)
	ahead.Kill()
	host.Kill()
	c.must(errors.Join(os.RemoveAll(ahead.Data), os.RemoveAll(host.Data), behind.Signal(syscall.SIGCONT), host.Start()))
	prober := c.prober(host)
	checkRefusesWhenLevel := func(node *local.Process, when string) {
		t.Helper()
		c.await(func() error {
			if _, err := c.fetch(node, "/livez"); err != nil || c.metric(node, "freshet_rows") == 0 {
				return fmt.Errorf("%s has no rows yet (%v)", node.Name, err)
			}
			return nil
		})
		struck := c.prober(node) // the relay serves too, and has served the newer rows
		for range 20 {
			prober.checkRefuses(when)
			struck.checkRefuses(when)
			time.Sleep(100 * time.Millisecond)
		}
	}
	checkRefusesWhenLevel(host, "with one relay down")
	c.must(ahead.Start())
	checkRefusesWhenLevel(ahead, "with one relay that has lost its rows")

	c.SetCut("europe", c.Origins, false)
	prober.awaitAnswers()
	c.must(trainer.checkHost(c.ctx, host.Address, c.As(trust.Reader)))
}
