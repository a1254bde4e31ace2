// Package cluster runs a Freshet cluster as real processes on the lab's network.
// It knows Freshet as an operator does: by its command line, its configuration
// file and its status.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/folder"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/scenario"
)

// Options says what to run, and where.
type Options struct {
	Setting scenario.Setting
	// Joining are further nodes, which get machines, folders and certificates, and wait for [Cluster.Change].
	Joining []scenario.Node
	Tables  []Table
	Models  []Model
	Network network.Network
	Program string // the freshet binary
	Scratch string // for the configuration and the data folders
	Logs    string
	NoTLS   bool
	// NewFolder, if set, makes a node's data folder, at the given path unless it needs a disk of its own.
	NewFolder func(node scenario.Node, path string) (*folder.Folder, error)
	// Cores, if set, returns the cores to which a node is confined, or none.
	Cores func(scenario.Node) process.Cores
	// Died is told when a node ends unasked.
	Died func(*Node, error)
}

// Node is one server of the cluster.
type Node struct {
	scenario.Node
	*process.Process
	Folder *folder.Folder
	Clock  binary.Clock
}

// Cluster is a set of nodes and their configuration. It is safe for concurrent use.
type Cluster struct {
	// Nodes has all that belong to the cluster at any time of the run, those of the setting first.
	Nodes []*Node
	// Operator is where status is asked from. Isolate a node from it too, or
	// that node's narrow view may be taken for the cluster's.
	Operator *network.Machine
	Certs    Certs
	As       Roles

	options Options
	mutex   sync.Mutex // guards the file and what follows
	budgets scenario.Budgets
	egress  float64
	members []*Node
}

// Start starts every node, with budgets so high that they bind nothing.
func Start(options Options) (*Cluster, error) {
	c := &Cluster{options: options, budgets: scenario.Budgets{}}
	if !options.NoTLS {
		c.Certs = Certs(filepath.Join(options.Scratch, "certs"))
	}
	if err := c.start(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start() (err error) {
	c.Operator, err = c.options.Network.AddClient(scenario.TrainingSite)
	if err != nil {
		return err
	}
	for _, planned := range slices.Concat(c.options.Setting.Nodes(), c.options.Joining) {
		if err := c.add(planned); err != nil {
			return fmt.Errorf("prepare %s: %w", planned.Name, err)
		}
	}
	// The certificates are made from a file that lists every relay there will be.
	if err := c.Change(c.Nodes, nil); err != nil {
		return err
	}
	if err := c.Certs.Make(context.Background(), c.options.Program, c.configPath()); err != nil {
		return err
	}
	c.As, err = c.Certs.Roles()
	if err != nil {
		return err
	}
	if err := c.Change(nil, c.Find(c.options.Joining)); err != nil {
		return err
	}
	for _, node := range c.Members() {
		if err := c.Launch(node); err != nil {
			return err
		}
	}
	return Init(context.Background(), c.Addresses(scenario.Origin, scenario.TrainingSite), c.As.Operator, From(c.Operator))
}

// initTimeout is how long the origin nodes may take to start.
const initTimeout = 2 * time.Minute

// Init begins the cluster, unless that has been done.
func Init(ctx context.Context, origins []string, options ...grpc.DialOption) error {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	if _, err := client.Init(ctx, origins, client.InitOptions{}, options...); err != nil {
		return fmt.Errorf("freshet init: %w", err)
	}
	return nil
}

func (c *Cluster) add(planned scenario.Node) error {
	machine, err := c.options.Network.AddMachine(planned.Site)
	if err != nil {
		return err
	}
	path := filepath.Join(c.options.Scratch, planned.Name)
	node := &Node{Node: planned, Clock: binary.Clock(path + ".clock")}
	if c.options.NewFolder != nil {
		node.Folder, err = c.options.NewFolder(planned, path)
	} else {
		node.Folder, err = folder.New(path)
	}
	if err != nil {
		return err
	}
	node.Process = &process.Process{
		Machine:     machine,
		Environment: append(Config{Setting: c.options.Setting, Certs: c.Certs}.Environment(planned), node.Clock.Environment()),
		LogPath:     filepath.Join(c.options.Logs, planned.Name+".log"),
		Died:        func(err error) { c.options.Died(node, err) },
	}
	if c.options.Cores != nil {
		node.Cores = c.options.Cores(planned)
	}
	c.Nodes = append(c.Nodes, node)
	return node.Clock.Set(0)
}

// Launch starts a node for the first time. A plain host is told of the relays that are members now.
func (c *Cluster) Launch(node *Node) error {
	config := Config{Setting: c.options.Setting, Roster: rosterOf(c.Members())}
	node.Command = config.Command(c.options.Program, node.member(), node.Folder.Path, c.configPath())
	return node.Start()
}

func rosterOf(nodes []*Node) (roster Roster) {
	for _, node := range nodes {
		roster = append(roster, node.member())
	}
	return roster
}

func (n *Node) member() Member { return Member{Node: n.Node, Address: n.Machine.Address} }

// Addresses lists where a site's nodes of one role listen.
func (c *Cluster) Addresses(role scenario.Role, site string) []string {
	return rosterOf(c.Members()).Of(role, site).Addresses()
}

// Replace does what an operator does about an origin node that is dead for good.
func (c *Cluster) Replace(ctx context.Context, dead *Node) error {
	return c.Operate(ctx, "replace", dead.Name)
}

// Operate runs a freshet command as the operator.
func (c *Cluster) Operate(ctx context.Context, arguments ...string) error {
	var output strings.Builder
	if err := c.Command(ctx, &output, arguments...); err != nil {
		return fmt.Errorf("freshet %s: %w: %s", strings.Join(arguments, " "), err, &output)
	}
	return nil
}

// Command runs freshet as the operator.
func (c *Cluster) Command(ctx context.Context, output io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, c.options.Program, slices.Concat(arguments, []string{"--config", c.configPath()})...)
	command.Env = append(command.Environ(), "FRESHET_TLS="+c.Certs.folder("operator"))
	command.Stdout, command.Stderr = output, output
	if err := c.Operator.Start(command); err != nil {
		return err
	}
	return command.Wait()
}

// From makes a client connect from a machine.
func From(machine *network.Machine) grpc.DialOption {
	return client.Dialer(machine.Dial)
}

// Close kills every node.
func (c *Cluster) Close() error {
	var err error
	for _, node := range c.Nodes {
		node.Kill()
		err = errors.Join(err, node.Folder.Close())
	}
	return err
}
