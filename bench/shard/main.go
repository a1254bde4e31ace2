// Command shard measures one shard under TLS: two real relays and their plain hosts, behind a stand-in for the origin.
// bench/README.md says how to run it, and what its figures mean.
//
// Only origin.go and grid.go use the product's internals. The rest knows the nodes as their users do:
// by the command line, lookups, scans and one metric.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type command struct {
	Case    string  `arg:"" enum:"wide,faults,large" help:"wide, faults or large."`
	Rate    float64 `placeholder:"ROWS_A_SECOND" help:"How fast rows are written. By default 960,000, and 100,000 in the case large."`
	Seed    uint64  `default:"1" help:"Chooses the ids, the values and the rows that are looked up."`
	JSON    bool    `name:"json" help:"Print the figures as one JSON object."`
	Freshet string  `type:"existingfile" placeholder:"PATH" help:"A freshet program for the relays and hosts, in place of building one."`
	Folders string  `type:"existingdir" default:"/dev/shm" placeholder:"DIR" help:"Where the nodes keep their folders. It should be in memory."`
	Out     string  `type:"path" default:"out/bench/shard" placeholder:"DIR" help:"Where the nodes' logs go."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c command
	parsed := kong.Parse(&c, kong.Name("shard"), kong.Description("Measure one shard of real relays and hosts, and check its rows."))
	parsed.FatalIfErrorf(c.run(ctx))
}

func (c command) run(ctx context.Context) error {
	if !(c.Rate >= 0) {
		return fmt.Errorf("--rate is %v, but must be a positive number", c.Rate)
	}
	chosen := cases[c.Case]
	chosen.rate = cmp.Or(c.Rate, chosen.rate)
	result, err := measure(ctx, options{
		shape: chosen, seed: c.Seed, program: c.Freshet, folders: c.Folders, logs: c.Out,
		progress: func(line string) { fmt.Fprintln(os.Stderr, line) },
	})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result.figures)
	} else {
		_, err = fmt.Print(result)
	}
	return cmp.Or(err, result.failure())
}
