package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
)

const (
	table  = "items"
	region = "europe"
	// hostCores is what docs/sizing.md gives a plain host.
	hostCores    = 3
	leastOrigins = 3
	startTimeout = time.Minute
)

// shard is the real processes, and the files that they and the stand-in read.
type shard struct {
	config        string
	certs         cluster.Certs
	relays, hosts []*node
}

type node struct {
	*process.Process
	name   string
	certs  cluster.Certs
	client *client.Host
	watch  *watch
}

// newShard writes the configuration and the certificates, and starts nothing.
// Each partition is a group, and has an origin node of its own, as in a cluster with many shards.
func newShard(ctx context.Context, o options, scratch string, died func(*node, error)) (*shard, error) {
	s := &shard{config: filepath.Join(scratch, "freshet.yaml"), certs: cluster.Certs(filepath.Join(scratch, "certs"))}
	loopback, origins := network.Loopback(), max(o.partitions, leastOrigins)
	machines := make([]*network.Machine, origins+2+o.hosts)
	for i := range machines {
		var err error
		if machines[i], err = loopback.AddMachine(region); err != nil {
			return nil, err
		}
	}
	add := func(role string, number int, machine *network.Machine, arguments ...string) *node {
		n := &node{name: fmt.Sprint(role, "-", number), certs: s.certs}
		n.Process = &process.Process{
			Machine: machine, LogPath: filepath.Join(o.logs, n.name+".log"), Died: func(err error) { died(n, err) },
			Command: append([]string{o.program, role, "--name", n.name, "--data", filepath.Join(scratch, n.name), "--listen", machine.Address}, arguments...),
		}
		return n
	}

	var text strings.Builder
	fmt.Fprintf(&text, "cluster: bench\ngroups: %d\npartitions: %[1]d\n", o.partitions)
	fmt.Fprintf(&text, "tables: [{name: %s, format: fp16, dimension: %d, precision: auto}]\n", table, dimension)
	fmt.Fprintf(&text, "links: [{from: training, to: %s, budget: 100Gbps}]\n", region)
	fmt.Fprintf(&text, "origin:\n  site: training\n  nodes:\n")
	for i, machine := range machines[:origins] {
		fmt.Fprintf(&text, "    - {name: origin-%d, address: %q}\n", i+1, machine.Address)
	}
	fmt.Fprintf(&text, "regions:\n  - name: %s\n    relays:\n", region)
	var relayFlags []string
	for i, machine := range machines[origins:][:2] {
		relay := add("relay", i+1, machine, "--config", s.config)
		relay.Command = append(relay.Command, "--tls", filepath.Join(string(s.certs), "relay", relay.name))
		s.relays, relayFlags = append(s.relays, relay), append(relayFlags, "--relay", machine.Address)
		fmt.Fprintf(&text, "      - {name: %s, address: %q, shard: 0/1}\n", relay.name, machine.Address)
	}
	for i, machine := range machines[origins+2:] {
		host := add("host", i+1, machine, "--region", region, "--shard", "0/1", "--tls", filepath.Join(string(s.certs), "host", region))
		host.Command, host.Environment = append(host.Command, relayFlags...), []string{fmt.Sprint("GOMAXPROCS=", hostCores)}
		s.hosts = append(s.hosts, host)
	}
	if err := os.WriteFile(s.config, []byte(text.String()), 0o600); err != nil {
		return nil, err
	}
	return s, s.certs.Make(ctx, o.program, s.config)
}

func (s *shard) nodes() []*node { return slices.Concat(s.relays, s.hosts) }

func (s *shard) stop() {
	together(s.nodes(), func(n *node) {
		n.Kill()
		if n.client != nil {
			n.client.Close()
		}
	})
}

// dial waits until the node answers.
func (n *node) dial(ctx context.Context) error {
	roles, err := n.certs.Roles()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		if n.client, err = client.DialHost(ctx, n.Machine.Address, roles.Reader); err == nil {
			return nil
		}
		if sleep(ctx, 100*time.Millisecond) != nil {
			return fmt.Errorf("%s does not answer, see %s: %w", n.name, n.LogPath, err)
		}
	}
}

func (n *node) metric(ctx context.Context, name string) (float64, error) {
	return n.certs.Gauge(ctx, n.Machine, n.Machine, name)
}

func meanCPU(nodes []*node) (mean time.Duration) {
	for _, n := range nodes {
		mean += n.Usage().CPU / time.Duration(len(nodes))
	}
	return mean
}

func each(nodes []*node, do func(*node) error) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, do(n))
	}
	return err
}

func together(nodes []*node, do func(*node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}
