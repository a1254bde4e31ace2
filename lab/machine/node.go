package machine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
)

const (
	sampleEvery = 15 * time.Millisecond
	usageEvery  = time.Second
)

// Node is the command that runs one node. The server lives no longer than this
// process, so it sends nothing unwatched. After a loss of power, run it again.
type Node struct {
	Plan
	Name    string `required:"" help:"This machine's node, by its name in the roster."`
	Freshet string `required:"" type:"existingfile" placeholder:"PATH" help:"The freshet program."`
	Data    string `required:"" placeholder:"FOLDER" help:"Where the node keeps its data."`

	self   cluster.Member
	config cluster.Config
	server *process.Process
	deaths atomic.Int64
}

// Run keeps the budgets wide open until the start is known. From then on it has
// them lowered and shaped, and records, until the context ends.
func (n *Node) Run(ctx context.Context) (err error) {
	if err := n.prepare(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.server.Stop()) }()
	if _, err := os.Stat(n.StartFile); err != nil {
		if err := errors.Join(n.config.Write(n.configPath()), n.server.Start()); err != nil {
			return err
		}
	}
	start, err := n.AwaitStart(ctx)
	if err != nil {
		return err
	}
	sites, addresses := n.linkedSites()
	uplink, err := network.ShapeUplink(addresses, n.config.Setting.Shaper*n.config.Setting.Budget())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, uplink.Close()) }()
	record, err := create(n.Out, header{Node: n.Name, Run: Describe(n.config.Setting), Start: start, Sites: sites})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.close()) }()
	n.lowerBudgets()
	if err := errors.Join(n.config.Write(n.configPath()), n.server.Start()); err != nil {
		return err
	}
	slog.Info("recording", "start", start)
	return n.watch(ctx, uplink, record, start)
}

func (n *Node) configPath() string { return filepath.Join(n.Out, n.Name+".yaml") }

func (n *Node) prepare() error {
	s, laws, roster, err := n.Load()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(roster, func(m cluster.Member) bool { return m.Name == n.Name })
	if i < 0 {
		return fmt.Errorf("--name %s: use a name from %s", n.Name, n.Roster)
	}
	n.self, n.config = roster[i], cluster.Config{Setting: s.Setting, Tables: cluster.Tables(laws), Roster: roster}
	if slices.ContainsFunc(roster, func(m cluster.Member) bool { return m != n.self && ip(m).Equal(ip(n.self)) }) {
		return fmt.Errorf("%s has two nodes on %s, whose bytes would count twice: give each a machine", n.Roster, ip(n.self))
	}
	n.server = &process.Process{
		Machine: network.Here(n.self.Site, n.self.Address),
		Command: n.config.Command(n.Freshet, n.self, n.Data, n.configPath()),
		LogPath: filepath.Join(n.Out, n.Name+".log"),
		Died: func(err error) {
			n.deaths.Add(1)
			slog.Error("the node ended by itself", "cause", err)
		},
	}
	return nil
}

func ip(m cluster.Member) net.IP {
	host, _, _ := net.SplitHostPort(m.Address) // ReadRoster has checked it
	return net.ParseIP(host)
}

// linkedSites lists the sites that this one has a link to, and the machines of each.
func (n *Node) linkedSites() (sites []string, addresses [][]net.IP) {
	for _, link := range n.config.Setting.Links() {
		if link.From != n.self.Site {
			continue
		}
		var machines []net.IP
		for _, member := range n.config.Roster {
			if member.Site == link.To {
				machines = append(machines, ip(member))
			}
		}
		sites, addresses = append(sites, link.To), append(addresses, machines)
	}
	return sites, addresses
}

func (n *Node) lowerBudgets() {
	setting := n.config.Setting
	n.config.Budgets = map[network.Link]float64{}
	for _, link := range setting.Links() {
		n.config.Budgets[link] = setting.Budget()
	}
	if setting.Topology == scenario.SharedEgress {
		n.config.Egress = setting.Budget()
	}
}

// watch leaves the disk and /proc to this goroutine, so that they delay no reading.
func (n *Node) watch(ctx context.Context, uplink network.Uplink, record *recorder, start time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		ended <- uplink.Watch(ctx, sampleEvery, func(before, after time.Time, offered []uint64, dropped uint64) {
			record.add(before.Sub(start), after.Sub(start), offered, dropped)
		})
	}()
	for ticks := time.Tick(usageEvery); ; {
		select {
		case err := <-ended:
			return err
		case <-ticks:
		}
		if err := record.flush(Usage{At: time.Since(start), Usage: n.server.Usage()}, n.deaths.Load()); err != nil {
			cancel()
			return errors.Join(err, <-ended)
		}
	}
}
