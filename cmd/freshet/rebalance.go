package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/larkfeed/freshet/client"
)

// moveFlags are what rebalance and drain share.
type moveFlags struct {
	originFlags
	Timeout time.Duration `default:"24h" help:"How long to go on. The copies that have begun by then are finished regardless."`
}

type rebalanceCommand struct{ moveFlags }

func (*rebalanceCommand) Help() string {
	return "First add the new nodes to origin.nodes in every copy of the configuration, and start them on empty folders. " +
		"Trainers and hosts carry on meanwhile. It is safe to interrupt, and to run again."
}

func (c *rebalanceCommand) Run(ctx context.Context) error {
	// Naming the nodes has it wait for an origin that has yet to read the same file.
	return c.move(ctx, client.RebalanceOptions{With: c.listed})
}

type drainCommand struct {
	moveFlags
	Nodes []string `arg:"" name:"node" help:"The origin nodes to empty."`
	With  []string `placeholder:"NAME" help:"Empty nodes that should take groups too. Otherwise only nodes that hold some do."`
}

func (*drainCommand) Help() string {
	return "Keep the nodes running, and in origin.nodes, until it has finished. " +
		"Trainers and hosts carry on meanwhile. It is safe to interrupt, and to run again."
}

func (c *drainCommand) Run(ctx context.Context) error {
	if err := c.move(ctx, client.RebalanceOptions{Drain: c.Nodes, With: c.With}); err != nil {
		return err
	}
	fmt.Printf("You can now stop %s. Then update origin.nodes.\n", strings.Join(c.Nodes, " and "))
	return nil
}

func (f *moveFlags) move(ctx context.Context, how client.RebalanceOptions) error {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	how.Progress = printMoveProgress
	loads, err := client.Rebalance(ctx, f.Origin, how, f.dialOption)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tGROUPS\tLEADS")
	for _, load := range loads {
		fmt.Fprintf(table, "%s\t%d\t%d\n", load.Node, load.Holds, load.Leads)
	}
	return table.Flush()
}

func printMoveProgress(p client.MoveProgress) {
	news := p.Waiting
	if news == "" {
		news = "now on " + strings.Join(p.Members, ", ")
	}
	fmt.Printf("%d/%d seats moved; group %d: %s\n", p.Moved, p.Total, p.Group, news)
}
