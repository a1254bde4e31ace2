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

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/timeline"
)

const (
	sampleEvery = 15 * time.Millisecond
	usageEvery  = time.Second
)

// Node is the command that runs one machine's nodes. They live no longer than this
// process, so they send nothing unwatched. After a loss of power, run it again.
type Node struct {
	Plan
	Name    scenario.Patterns `required:"" help:"This machine's node, by its name in the roster, or several of one site, such as 'europe-host-*'."`
	Freshet string            `required:"" type:"existingfile" placeholder:"PATH" help:"The freshet program."`
	Data    string            `required:"" placeholder:"FOLDER" help:"Where the nodes keep their data, each in a folder of its name."`
	MTU     int               `default:"1500" help:"The largest packet to another site. Raise it only where small packets cost too much, as in a tunnel."`
	// PaceLoad bounds the rate at which the first load reaches the relays. Swamped ones are found sick, and begin the run in a handover.
	// It is off by default because the load then takes 42 model minutes. Turn it on at high speeds. See journal/three-million-rows.md.
	PaceLoad bool `help:"Have the budgets bind while the model is loaded, too."`

	config  cluster.Config
	servers []*server
}

// server is one of the machine's nodes.
type server struct {
	cluster.Member
	*process.Process
	record *recorder
	deaths atomic.Int64
	// sentRows is an origin node's last answer to [cluster.Certs.SentRows].
	sentRows atomic.Pointer[map[cluster.Route]float64]
}

// Run keeps the budgets wide open until the start is known, unless the load is paced. From then on it has
// them lowered and shaped, and records, until the context ends.
func (n *Node) Run(ctx context.Context) (err error) {
	if err := n.prepare(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.stop()) }()
	times := n.recordTimeline(ctx)
	defer times.Close()
	if n.PaceLoad {
		n.lowerBudgets()
	}
	if _, err := os.Stat(n.StartFile); err != nil {
		if err := WarmMemory(n.config.Setting); err != nil {
			return err
		}
		if err := n.start(); err != nil {
			return err
		}
	}
	start, err := n.AwaitStart(ctx)
	if err != nil {
		return err
	}
	times.Note(timeline.Started, start)
	sites, addresses := n.linkedSites()
	uplink, err := network.ShapeUplink(addresses, n.config.Setting.Shaper*n.config.Setting.Budget(), n.MTU)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, uplink.Close()) }()
	for _, s := range n.servers {
		s.record, err = create(n.Out, header{Node: s.Name, Run: Describe(n.config.Setting), Start: start, Sites: sites, MTU: n.MTU})
		if err != nil {
			return err
		}
		sites = nil // the bytes are the machine's, so only the first record has them
	}
	n.lowerBudgets()
	if err := n.start(); err != nil {
		return err
	}
	slog.Info("recording", "start", start)
	return n.watch(ctx, uplink, start)
}

func (n *Node) configPath() string { return filepath.Join(n.Out, n.servers[0].Name+".yaml") }

func (n *Node) prepare() error {
	s, laws, roster, err := n.Load()
	if err != nil {
		return err
	}
	n.config = cluster.Config{Setting: s.Setting, Tables: cluster.Tables(laws, s.Precision), Roster: roster, Certs: n.Certs}
	members, err := sharing(roster, n.Name)
	if err != nil {
		return fmt.Errorf("--name: in %s, %w", n.Roster, err)
	}
	for _, member := range members {
		s := &server{Member: member}
		n.servers = append(n.servers, s)
		s.Process = &process.Process{
			Machine:     network.Here(member.Site, member.Address),
			Command:     n.config.Command(n.Freshet, member, filepath.Join(n.Data, member.Name), n.configPath()),
			Environment: n.config.Environment(member.Node),
			LogPath:     filepath.Join(n.Out, member.Name+".log"),
			Died: func(err error) {
				s.deaths.Add(1)
				slog.Error("a node ended by itself", "node", member.Name, "cause", err)
			},
		}
	}
	return nil
}

// sharing returns the named members. They must be all those of one machine, whose
// bytes would otherwise count twice, and of one site.
func sharing(roster cluster.Roster, names scenario.Patterns) (cluster.Roster, error) {
	members := slices.DeleteFunc(slices.Clone(roster), func(m cluster.Member) bool { return !names.MatchNode(m.Node) })
	if len(members) == 0 {
		return nil, fmt.Errorf("no node is called %s: use a name from there", names)
	}
	first := members[0]
	for _, m := range roster {
		if here := ip(m).Equal(ip(first)); here != names.MatchNode(m.Node) {
			return nil, fmt.Errorf("%s is on %s and %s on %s: name all of one machine's nodes, and no others", first.Name, ip(first), m.Name, ip(m))
		} else if here && m.Site != first.Site {
			return nil, fmt.Errorf("%s and %s share a machine: give each site its own", first.Name, m.Name)
		}
	}
	return members, nil
}

// start writes the configuration, and starts the nodes that are not running.
func (n *Node) start() error {
	if err := n.config.Write(n.configPath()); err != nil {
		return err
	}
	return n.each((*server).Start)
}

func (n *Node) stop() error {
	return n.each(func(s *server) error {
		if s.record == nil {
			return s.Stop()
		}
		return errors.Join(s.Stop(), s.record.close())
	})
}

// each does something to all the nodes at once.
func (n *Node) each(do func(*server) error) error {
	var all errgroup.Group
	for _, s := range n.servers {
		all.Go(func() error { return do(s) })
	}
	return all.Wait()
}

func ip(m cluster.Member) net.IP {
	host, _, _ := net.SplitHostPort(m.Address) // ReadRoster has checked it
	return net.ParseIP(host)
}

// linkedSites lists the sites that this one has a link to, and the machines of each.
func (n *Node) linkedSites() (sites []string, addresses [][]net.IP) {
	for _, link := range n.config.Setting.Links() {
		if link.From != n.servers[0].Site {
			continue
		}
		var machines []net.IP
		for _, member := range n.config.Roster {
			if member.Site == link.To && !slices.ContainsFunc(machines, ip(member).Equal) {
				machines = append(machines, ip(member))
			}
		}
		sites, addresses = append(sites, link.To), append(addresses, machines)
	}
	return sites, addresses
}

func (n *Node) lowerBudgets() {
	setting := n.config.Setting
	n.config.Budgets = setting.Budgets(setting.Links(), 1)
	if setting.Topology == scenario.SharedEgress {
		n.config.Egress = setting.Budget()
	}
}

// watch leaves the disk and /proc to this goroutine, so that they delay no reading.
func (n *Node) watch(ctx context.Context, uplink network.Uplink, start time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		ended <- uplink.Watch(ctx, sampleEvery, func(before, after time.Time, offered []uint64, dropped uint64) {
			n.servers[0].record.add(before.Sub(start), after.Sub(start), offered, dropped)
		})
	}()
	for _, s := range n.servers[1:] { // the timeline asks the first
		if s.Role == scenario.Origin {
			go s.watchSends(ctx, n.Certs)
		}
	}
	for ticks := time.Tick(usageEvery); ; {
		select {
		case err := <-ended:
			return err
		case <-ticks:
		}
		load := process.MachineLoad()
		for _, s := range n.servers {
			usage := Usage{At: time.Since(start), Usage: s.Usage(), Machine: load}
			if sent := s.sentRows.Load(); sent != nil {
				usage.SentRows = *sent
			}
			if err := s.record.flush(usage, s.deaths.Load()); err != nil {
				cancel()
				return errors.Join(err, <-ended)
			}
		}
	}
}

// watchSends keeps sentRows up to date. A node that is slow to answer then delays no page of the record.
func (s *server) watchSends(ctx context.Context, certs cluster.Certs) {
	for ticks := time.Tick(usageEvery); ctx.Err() == nil; <-ticks {
		_, _ = s.scrape(ctx, certs) // the last answer stands
	}
}

// scrape returns the node's metrics, and keeps an origin node's sentRows.
func (s *server) scrape(ctx context.Context, certs cluster.Certs) (string, error) {
	metrics, err := certs.Metrics(ctx, s.Machine)
	if err != nil || s.Role != scenario.Origin {
		return metrics, err
	}
	sent, err := cluster.SentRowsIn(metrics)
	if err == nil {
		s.sentRows.Store(&sent)
	}
	return metrics, err
}

// recordTimeline follows the machine and its first node. Any others show as other processes.
func (n *Node) recordTimeline(ctx context.Context) *timeline.Recorder {
	first := n.servers[0]
	metrics := timeline.Metrics(ctx, func(ctx context.Context) (string, error) { return first.scrape(ctx, n.Certs) })
	return timeline.Start(n.Out, first.Name, string(first.Role), first.Site, timeline.Process(first.ID), metrics)
}
