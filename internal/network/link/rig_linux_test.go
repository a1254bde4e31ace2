package link

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/window"
)

const (
	nodeVariable = "FRESHET_WIRE_NODE" // makes the test binary a node
	lease        = 500 * time.Millisecond
	tail         = 3 * window.Length // over which use is measured
)

var out = network.Link{From: "us", To: "eu"}

func check(err error) { must(0, err) }

// orders is what the rig tells a node, ten times a second.
type orders struct {
	Self    replica.Identity
	TLS     string // the folder
	Backlog bool
	Peers   []Remote
	Budgets map[string]float64
	Share   Share
}

func TestMain(m *testing.M) {
	if os.Getenv(nodeVariable) == "" {
		os.Exit(m.Run())
	}
	// A node answers each order with the budget in force.
	var x *Exchange
	for input := json.NewDecoder(os.Stdin); ; {
		var o orders
		if input.Decode(&o) != nil {
			return
		}
		if x == nil {
			x = NewExchange(nil, o.Self, partition.Shape{}, slog.New(slog.DiscardHandler))
			x.Credentials = must(trust.Load(o.TLS))
			(&talker{backlog: o.Backlog}).drive(x)
			p := must(port.Listen(o.Self.Address, port.Security{Insecure: true}))
			go func() { check(p.Serve(context.Background())) }()
			go func() { check(x.Run(context.Background(), p.Feeds)) }()
		}
		x.SetPeers(o.Peers)
		x.SetBudgets(o.Budgets, 0)
		x.SetShare(o.Share)
		fmt.Println(x.Usage()[0].Budget)
	}
}

// process is a node on a machine of its own.
type process struct {
	machine *network.Machine

	mu      sync.Mutex
	orders  orders
	command *exec.Cmd
	input   io.Writer
	inForce string
}

func (p *process) with(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *process) start() {
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), nodeVariable+"=1"), os.Stderr
	input, output := must(command.StdinPipe()), bufio.NewScanner(must(command.StdoutPipe()))
	check(p.machine.Start(command))
	p.with(func() { p.command, p.input = command, input })
	go func() {
		for output.Scan() {
			p.with(func() { p.inForce = output.Text() })
		}
	}()
}

func (p *process) signal(signal syscall.Signal) { check(p.command.Process.Signal(signal)) }

func (p *process) pause(span time.Duration) {
	p.signal(syscall.SIGSTOP)
	time.Sleep(span)
	p.signal(syscall.SIGCONT)
}

func (p *process) stop() {
	p.signal(syscall.SIGKILL)
	_ = p.command.Wait() // it was killed
}

func (p *process) renew() {
	p.with(func() {
		p.orders.Share.Until = clock.Now() + lease
		_ = json.NewEncoder(p.input).Encode(p.orders) // it may have been killed
	})
}

type trial struct {
	budget, back float64 // bits a second; back defaults to budget
	bothWays     bool
	stalls       bool // senders stop for 150 ms in every 7 s, as for a lock or a busy machine
	path         network.Impairment
	fault        func(*rig)
}

type rig struct {
	network            network.Network
	certs              string
	senders, receivers []*process
	budgets            map[network.Link][]window.Budget
}

func (c trial) run(t *testing.T) {
	wan, err := network.New([]network.Link{out}, 1)
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	}
	check(err)
	defer wan.Close()
	r := &rig{network: wan, certs: t.TempDir(), budgets: map[network.Link][]window.Budget{}}
	r.senders = r.addSite(out, c.budget, c.path, 3, true)
	r.receivers = r.addSite(out.Reverse(), cmp.Or(c.back, c.budget), c.path, 2, c.bothWays)
	for _, receiver := range r.receivers {
		for _, sender := range r.senders {
			self := sender.orders.Self
			receiver.orders.Peers = append(receiver.orders.Peers, Remote{self.Name, self.Site, self.Address})
		}
	}
	for link, samples := range r.record(c) {
		busiest := window.Check(samples, r.budgets[link])
		last := samples[len(samples)-1]
		first := samples[slices.IndexFunc(samples, func(s window.Sample) bool { return s.After > last.After-tail })]
		used := 8 * float64(last.Bytes-first.Bytes) / (last.After - first.After).Seconds() / r.budgets[link][len(r.budgets[link])-1].BitsPerSecond
		t.Logf("%s: peak %.4f (%.4f to %.4f); %.4f used in the last %v", link, busiest.Peak, busiest.AtLeast, busiest.AtMost, used, tail)
		if err := busiest.Err(); err != nil {
			t.Errorf("%s: %v", link, err)
		}
		if link == out && last.Bytes-first.Bytes < 100e3 {
			t.Errorf("%s has stopped carrying frames", link)
		}
	}
}

func (r *rig) addSite(link network.Link, budget float64, path network.Impairment, nodes int, backlog bool) (site []*process) {
	check(r.network.Shape(link, 2*budget))
	if path != (network.Impairment{}) {
		must(r.network.Impair(link, path))
	}
	r.budgets[link] = []window.Budget{{BitsPerSecond: budget}}
	for i := range nodes {
		machine := must(r.network.AddMachine(link.From))
		site = append(site, &process{machine: machine, orders: orders{
			Self:    replica.Identity{Cluster: "test", Name: fmt.Sprint(link.From, i), Site: link.From, Address: machine.Address, Role: replica.Relay},
			Backlog: backlog,
			Budgets: map[string]float64{link.To: budget},
			Share:   Share{Senders: nodes, Fraction: 1 / float64(nodes)},
		}})
		if o := &site[i].orders; !*plain {
			o.TLS = issue(r.certs, trust.Identity{Cluster: "test", Role: trust.Relay, Site: o.Self.Site, Name: o.Self.Name})
		}
	}
	return site
}

// record runs the nodes through the fault, and samples both directions.
func (r *rig) record(c trial) map[network.Link][]window.Sample {
	ctx, stop := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	samples := map[network.Link][]window.Sample{}
	tasks.Go(func() {
		every(ctx, 5*time.Millisecond, func() {
			before, counters, after := clock.Now(), must(r.network.Counters()), clock.Now()
			for link, counter := range counters {
				samples[link] = append(samples[link], window.Sample{Before: before, After: after, Bytes: counter.Offered()})
			}
		})
	})
	for _, p := range append(r.senders, r.receivers...) {
		p.start()
		defer p.stop()
		tasks.Go(func() { every(ctx, lease/5, p.renew) })
	}
	for _, p := range r.senders {
		if c.stalls {
			tasks.Go(func() { every(ctx, 7*time.Second, func() { p.pause(150 * time.Millisecond) }) })
		}
	}
	time.Sleep(13 * time.Second)
	if c.fault != nil {
		c.fault(r)
	}
	time.Sleep(2*time.Second + tail)
	stop()
	tasks.Wait()
	return samples
}

// lease gives the senders new fractions, each only once its last holder's lease has run out.
func (r *rig) lease(fractions ...float64) {
	for i, p := range r.senders {
		p.with(func() { p.orders.Share.Fraction = min(p.orders.Share.Fraction, fractions[i]) })
	}
	time.Sleep(lease)
	for i, p := range r.senders {
		p.with(func() { p.orders.Share.Fraction = fractions[i] })
	}
}

// lower returns once every sender reports the new budget as in force.
func (r *rig) lower(budget float64) {
	for _, p := range r.senders {
		p.with(func() { p.orders.Budgets[out.To] = budget })
	}
	for _, p := range r.senders {
		for done := false; !done; time.Sleep(time.Millisecond) {
			p.with(func() { done = p.inForce == fmt.Sprint(budget) })
		}
	}
	r.budgets[out] = append(r.budgets[out], window.Budget{From: clock.Now(), BitsPerSecond: budget})
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}
