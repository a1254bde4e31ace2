// Package demo shows Freshet at work on one machine: a cluster of real
// processes, a trainer that outruns every budget, and readers that measure
// how stale their answers are.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// regions differ only in their budgets. The trainer's 4 Mbit/s outrun each, even when coded.
var regions = []struct {
	name   string
	budget config.Rate
}{{"america", 1.2e6}, {"asia", 800e3}, {"europe", 500e3}}

const (
	// loadBudget is in force for the first load only, so that it takes no time.
	loadBudget   config.Rate = 1e9
	setUpTimeout             = 2 * time.Minute
)

func settings(precision string) string {
	return fmt.Sprintf(`cluster: demo
partitions: 6
groups: 3
staleness: {target: 60s, bound: 90s}
tables:
  - {name: %s, format: fp16, dimension: %d, precision: %s}`, table, dimension, precision)
}

// Options say how to run the demo.
type Options struct {
	Binary    string        // the freshet command
	Duration  time.Duration // of training; zero to run until the context ends
	Port      uint16        // of the status page, on loopback; zero for any
	Precision string        // of the table, at the start
	Output    io.Writer
	Terminal  bool // redraw the view in place
}

type demo struct {
	Options
	// mu guards the switches and, once the page is served, the cluster's processes.
	mu       sync.Mutex
	switches []*powerSwitch
	cluster  *local.Cluster

	// firstExit is the error of the first process that stopped by itself.
	firstExit error

	pageURL string
	start   time.Time
	trainer *meter
	readers map[string]*meter // by region
}

// Run runs the demo, prints a summary and removes all that it made. It fails
// if some region sees none of the trainer's rows or, once a Duration is over, if a process has stopped by itself.
func Run(ctx context.Context, options Options) error {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", options.Port))
	if err != nil {
		return fmt.Errorf("%w; choose a free port for the page with --port", err)
	}
	defer listener.Close()
	folder, err := os.MkdirTemp("", "freshet-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)

	plan := local.Plan{Binary: options.Binary, Folder: folder, Origins: 3, Shards: 2, Copies: 1, Budget: loadBudget, Cuttable: true, Settings: settings(options.Precision)}
	for _, region := range regions {
		plan.Regions = append(plan.Regions, region.name)
	}
	cluster, err := local.Start(plan)
	if err != nil {
		return err
	}
	d := &demo{
		Options: options, cluster: cluster, switches: newSwitches(cluster),
		pageURL: "http://" + listener.Addr().String(), trainer: &meter{}, readers: map[string]*meter{},
	}
	defer d.stop()
	fmt.Fprintf(d.Output, "Started %d origin nodes, and %d regions of %d shards, each with 2 relays that serve and a plain host, in %s\n",
		plan.Origins, len(regions), plan.Shards, folder)

	if err := d.setUp(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := d.watch(ctx, listener); err != nil {
		return err
	}
	d.printSummary()
	return nil
}

func (d *demo) setUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	if err := d.cluster.AwaitReady(ctx); err != nil {
		return err
	}
	fmt.Fprintf(d.Output, "Loading a model of %d rows, then lowering the budgets\n", rowCount)
	if err := d.load(ctx); err != nil {
		return err
	}
	for _, region := range regions {
		if err := d.cluster.SetBudget(ctx, region.name, region.budget); err != nil {
			return err
		}
	}
	d.start = time.Now()
	err := d.runClient("trainer", d.trainer, "demo-trainer", d.cluster.Origins)
	for _, region := range regions {
		d.readers[region.name] = &meter{}
		err = errors.Join(err, d.runClient(region.name+"-reader", d.readers[region.name], "demo-reader", d.cluster.Relays[region.name]))
	}
	if err != nil {
		return err
	}
	return d.cluster.Await(ctx, d.checkFlow)
}

func (d *demo) load(ctx context.Context) error {
	origins := local.Addresses(d.cluster.Origins)
	publisher, err := client.NewPublisher(ctx, origins, writer)
	if err != nil {
		return err
	}
	defer publisher.Close()
	if _, err := newModel().publish(ctx, publisher, 0); err != nil {
		return err
	}
	return d.cluster.Await(ctx, func() error {
		status, err := client.Status(ctx, origins)
		for _, region := range status.GetRegions() {
			if region.Rows < rowCount {
				return fmt.Errorf("%s holds %d of %d rows", region.Name, region.Rows, rowCount)
			}
		}
		return err
	})
}

func (d *demo) runClient(name string, output *meter, command string, nodes []*local.Process) error {
	_, err := d.cluster.Run(name, output, command,
		"--nodes", strings.Join(local.Addresses(nodes), ","), "--start", d.start.Format(time.RFC3339Nano))
	return err
}

// watch serves the page and prints the view, until the duration is over or ctx ends.
func (d *demo) watch(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	served := make(chan error, 1)
	go func() { served <- d.newPage().Serve(ctx, listener) }()
	fmt.Fprintf(d.Output, "The status page is at %s/\n", d.pageURL)

	var over <-chan time.Time
	if d.Duration > 0 {
		over = time.After(d.Duration - time.Since(d.start))
	}
	every := 5 * time.Second
	if d.Terminal {
		every = time.Second
	}
	for redraw := time.Tick(every); ; {
		select {
		case err := <-served:
			return err
		case <-over:
			d.tend()
			return d.firstExit
		case <-redraw:
			d.tend()
			if err := d.printView(ctx); err != nil {
				return err
			}
		}
	}
}

// tend passes on edits of the configuration, and turns off the switch of each node that has stopped by itself.
func (d *demo) tend() {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.cluster.SpreadConfig() // an editor may be replacing the file just now
	if d.firstExit == nil {
		d.firstExit = d.cluster.Err()
	}
	for _, s := range d.switches {
		if s.node == nil {
			continue
		}
		if err := s.node.Err(); err != nil {
			s.node.Kill()
			s.On, s.lastWords = false, strings.TrimSpace(s.node.Log(1))
		}
	}
}

func (d *demo) checkFlow() error {
	for _, region := range regions {
		if _, total := d.readers[region.name].read(); total.Trained == 0 {
			return fmt.Errorf("no rows flowed from the trainer to the readers in %s", region.name)
		}
	}
	return nil
}
