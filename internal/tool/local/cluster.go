// Package local runs a whole cluster as processes on this machine, for the
// demo and the end-to-end tests. It needs no privileges: all nodes listen on
// loopback, and only their own budgets slow the links between them.
package local

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
)

// OriginSite is the name of the training site.
const OriginSite = "training"

// initTimeout is for a machine that is very busy.
const initTimeout = 3 * time.Minute

// Plan says what to run.
type Plan struct {
	Binary string // the freshet command
	Folder string // for the configuration, the logs and the data folders

	Origins int
	Regions []string
	// In each region, each of Shards gets two relays that serve, and Copies plain hosts.
	Shards, Copies int
	// Dedicated gives each region just two relays instead, which have no shard and do not serve.
	Dedicated bool
	Budget    config.Rate
	// Cuttable runs the regions' links through this process, for SetCut.
	Cuttable bool
	TLS      bool
	// Addresses gives some nodes theirs, by name. The others get free ones.
	Addresses map[string]string
	// History, unless zero, is origin.history.
	History time.Duration
	// NoInit leaves `freshet init` to the caller.
	NoInit bool
	// Settings is the configuration apart from its origin, regions and links.
	Settings string
}

// Cluster is a running Plan. It is not safe for concurrent use.
type Cluster struct {
	ConfigPath string
	Origins    []*Process
	Relays     map[string][]*Process // by region
	Hosts      []*Process

	plan    Plan
	budgets map[string]config.Rate // by region
	wires   map[string][]*wire     // by region
	all     []*Process
	numbers map[string]int // the last one given to a node, by the start of its name
	clients map[trust.Role]*trust.Credentials
}

// Start starts every node and begins the cluster. It returns without waiting for any relay or host to be ready.
func Start(plan Plan) (*Cluster, error) {
	c := &Cluster{
		ConfigPath: filepath.Join(plan.Folder, "freshet.yaml"),
		Relays:     map[string][]*Process{},
		plan:       plan,
		budgets:    map[string]config.Rate{},
		numbers:    map[string]int{},
		wires:      map[string][]*wire{},
	}
	if err := cmp.Or(c.layOut(), c.writeConfig(), c.Certify(), c.loadClients()); err != nil {
		c.Stop()
		return nil, err
	}
	for _, process := range c.all {
		if err := process.Start(); err != nil {
			c.Stop()
			return nil, err
		}
	}
	if plan.NoInit {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), initTimeout)
	defer cancel()
	if err := c.Init(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Init does as `freshet init`, but gives up as soon as a process stops by itself.
func (c *Cluster) Init(ctx context.Context) error {
	return c.Await(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := client.Init(attempt, Addresses(c.Origins), client.InitOptions{}, c.As(trust.Operator))
		return err
	})
}

func (c *Cluster) add(name string, arguments []string) *Process {
	p := &Process{Name: name, binary: c.plan.Binary, arguments: arguments, logPath: filepath.Join(c.plan.Folder, name+".log")}
	c.all = append(c.all, p)
	return p
}

// Run starts another freshet command as part of the cluster.
func (c *Cluster) Run(name string, output io.Writer, arguments ...string) (*Process, error) {
	p := c.add(name, arguments)
	p.output = output
	return p, p.Start()
}

var configTemplate = template.Must(template.New("").Parse(`{{.Settings}}
origin:
  site: {{.Site}}{{with .History}}
  history: {{.}}{{end}}
  nodes:{{range .Origins}}
    - {name: {{.Name}}, address: "{{.Address}}"}{{end}}
regions:{{range $region, $relays := .Relays}}
  - name: {{$region}}
    relays:{{range $relays}}
      - {name: {{.Name}}, address: "{{.Address}}"{{if .Shard.Count}}, shard: {{.Shard}}{{end}}}{{end}}{{end}}
links:{{range $region, $budget := .Budgets}}
  - {from: {{$.Site}}, to: {{$region}}, budget: {{$budget}}}{{end}}
`))

func (c *Cluster) writeConfig() error {
	var text strings.Builder
	if err := configTemplate.Execute(&text, map[string]any{
		"History": c.plan.History, "Settings": c.plan.Settings, "Site": OriginSite, "Origins": c.Origins, "Relays": c.Relays, "Budgets": c.budgets,
	}); err != nil {
		return err
	}
	if err := replaceFile(c.ConfigPath, []byte(text.String())); err != nil {
		return err
	}
	return c.SpreadConfig()
}

// SetBudget edits the configuration, and waits until the region's new budget is in force.
func (c *Cluster) SetBudget(ctx context.Context, region string, budget config.Rate) error {
	c.budgets[region] = budget
	if err := c.writeConfig(); err != nil {
		return err
	}
	return c.Await(ctx, func() error {
		status, err := client.Status(ctx, Addresses(c.Origins), c.As(trust.Monitor))
		for _, link := range status.GetLinks() {
			if inForce := config.Rate(link.BudgetBitsPerSecond); link.To == region && inForce.String() != budget.String() {
				return fmt.Errorf("the budget to %s is still %s", region, inForce)
			}
		}
		return err
	})
}

// Serving lists the nodes of a region that answer lookups: its hosts, and its relays that have a shard.
func (c *Cluster) Serving(region string) []*Process {
	return slices.DeleteFunc(slices.Concat(c.Relays[region], c.Hosts), func(p *Process) bool { return p.Region != region || p.Shard.Count == 0 })
}

// AwaitReady waits until every node that serves is ready, and the origin has heard so.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	return c.Await(ctx, func() error {
		status, err := client.Status(ctx, Addresses(c.Origins), c.As(trust.Monitor))
		for _, region := range status.GetRegions() {
			if hosts := len(c.Serving(region.Name)); int(region.HostsReady) < hosts || region.RelaysUp < region.Relays {
				return fmt.Errorf("%s has %d of %d relays up and %d of %d hosts ready: %v",
					region.Name, region.RelaysUp, region.Relays, region.HostsReady, hosts, status.Warnings)
			}
		}
		return err
	})
}

// Await calls check until it returns nil. It gives up when ctx ends, or a process stops by itself.
func (c *Cluster) Await(ctx context.Context, check func() error) error {
	var last error // from before ctx ended, which makes any check fail
	for {
		err := check()
		if stopped := c.Err(); stopped != nil || err == nil {
			return stopped
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%w: %w", ctx.Err(), last)
		}
	}
}

// Processes lists everything that the cluster has started.
func (c *Cluster) Processes() []*Process { return c.all }

// Err returns an error if some process stopped without being killed.
func (c *Cluster) Err() error {
	for _, process := range c.all {
		if err := process.Err(); err != nil {
			return err
		}
	}
	return nil
}

// Stop kills every process. The folder is the caller's to remove.
func (c *Cluster) Stop() {
	for _, process := range slices.Backward(c.all) {
		process.Kill()
	}
	for _, wires := range c.wires {
		for _, w := range wires {
			w.close()
		}
	}
}

// Addresses lists where the processes listen.
func Addresses(processes []*Process) []string {
	addresses := make([]string, len(processes))
	for i, process := range processes {
		addresses[i] = process.Address
	}
	return addresses
}

// replaceFile writes a file so that a node which is starting never reads half of it.
func replaceFile(path string, text []byte) error {
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
