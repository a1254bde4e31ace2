package link

import (
	"flag"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/window"
)

var (
	// onWire checks the budget on real sockets, and once found windows at 1.056 of it. It is off by default because it needs root and
	// time. Turn it on after changing what a link charges. See journal/counting-wire-bytes.md and journal/tls-within-the-budget.md.
	onWire = flag.Bool("wire", false, "hold real sockets to the kernel's byte counters; needs root and about a minute")
	// plain tells a fault of TLS from one of the link: with and without it, one trial peaked at 0.982 and 0.983 of the budget. It is off
	// by default because real links have TLS. Turn it on when a trial fails. See journal/tls-within-the-budget.md.
	plain = flag.Bool("plain", false, "with -wire, do without TLS")
)

// TestWire checks the budget against a qdisc's counters, and logs how much of it was used.
// Three senders share a link to two receivers. A fault begins once a whole window is full.
func TestWire(t *testing.T) {
	if !*onWire {
		t.Skip("run with -wire")
	}
	const far = 40 * time.Millisecond // each way
	for name, c := range map[string]trial{
		"steady":             {budget: 17e6},
		"stalls":             {budget: 17e6, stalls: true},
		"1Mbps":              {budget: 1e6},
		"1Gbps":              {budget: 1e9},
		"80ms":               {budget: 17e6, path: network.Impairment{Delay: far}},
		"300ms":              {budget: 17e6, path: network.Impairment{Delay: 150 * time.Millisecond}},
		"80ms 2% loss":       {budget: 17e6, path: network.Impairment{Delay: far, Loss: 0.02}},
		"80ms 10% loss":      {budget: 17e6, path: network.Impairment{Delay: far, Loss: 0.1}},
		"10% loss":           {budget: 17e6, path: network.Impairment{Loss: 0.1}},
		"both ways":          {budget: 17e6, bothWays: true, path: network.Impairment{Delay: far}},
		"both ways 10% loss": {budget: 17e6, bothWays: true, path: network.Impairment{Delay: far, Loss: 0.1}},
		"narrow way back":    {budget: 100e6, back: 1e6, path: network.Impairment{Delay: far}},
		"uneven both ways":   {budget: 68e6, back: 17e6, bothWays: true, path: network.Impairment{Delay: far, Loss: 0.02}},
		"paused receiver":    {budget: 17e6, path: network.Impairment{Delay: far}, fault: pauseReceivers},
		"paused sender":      {budget: 17e6, path: network.Impairment{Delay: far}, fault: pauseSender},
		"cut":                {budget: 17e6, path: network.Impairment{Delay: far}, fault: cutAndHeal},
		"crash loop":         {budget: 17e6, path: network.Impairment{Delay: far}, fault: crashLoop},
		"handshakes":         {budget: 1e6, path: network.Impairment{Delay: far}, fault: shakeHands},
		"moving leases":      {budget: 17e6, path: network.Impairment{Delay: far}, fault: moveLeases},
		"lowered":            {budget: 67e6, path: network.Impairment{Delay: far}, fault: lowerBudget},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.run(t)
		})
	}
}

func pauseReceivers(r *rig) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, receiver := range r.receivers {
				receiver.signal(signal)
			}
			time.Sleep(pause)
		}
	}
}

// pauseSender has a sender wake, with full sockets, after its lease has gone to another.
func pauseSender(r *rig) {
	for _, pause := range []time.Duration{3 * time.Second, 11 * time.Second} {
		r.senders[0].signal(syscall.SIGSTOP)
		r.lease(0, 2.0/3, 1.0/3)
		time.Sleep(pause - lease)
		r.senders[0].signal(syscall.SIGCONT)
		time.Sleep(2 * time.Second)
		r.lease(1.0/3, 1.0/3, 1.0/3)
		time.Sleep(2 * time.Second)
	}
}

func cutAndHeal(r *rig) {
	for _, cut := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second, 8 * time.Second} {
		heal := must(r.network.Cut(out))
		time.Sleep(cut)
		check(heal())
		time.Sleep(2 * time.Second)
	}
}

func crashLoop(r *rig) {
	for life := 100 * time.Millisecond; life < 2*time.Second; life += 100 * time.Millisecond {
		r.senders[0].stop()
		r.senders[0].start()
		time.Sleep(life)
	}
}

// shakeHands has each receiver open a hundred more connections to each sender, all under one name.
// They replace each other, so that handshakes are all that the link has room for.
func shakeHands(r *rig) {
	for _, p := range r.receivers {
		p.with(func() {
			for i := range 100 * len(r.senders) {
				again := p.orders.Peers[i%len(r.senders)]
				again.Address = strings.Replace(again.Address, ":", ":"+strings.Repeat("0", 1+i/len(r.senders)), 1)
				p.orders.Peers = append(p.orders.Peers, again)
			}
		})
	}
	time.Sleep(2 * window.Length)
	for _, p := range r.receivers {
		p.with(func() { p.orders.Peers = p.orders.Peers[:len(r.senders)] })
	}
}

func moveLeases(r *rig) {
	for _, fractions := range [][]float64{{1, 0, 0}, {0, 0.5, 0.5}, {0.5, 0.5, 0}, {0, 0, 1}, {1.0 / 3, 1.0 / 3, 1.0 / 3}} {
		r.lease(fractions...)
		time.Sleep(3 * time.Second)
	}
}

func lowerBudget(r *rig) {
	for _, budget := range []float64{66e6, 5e6} {
		time.Sleep(11 * time.Second)
		r.lower(budget)
	}
}
