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
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// leastScale leaves every partition some rows.
const leastScale = 0.001

type command struct {
	Case    string  `arg:"" enum:"wide,faults,starved,large" help:"wide, faults, starved or large."`
	Scale   float64 `default:"1" help:"Multiplies the case's rows and rates, for a machine with fewer cores."`
	Rate    float64 `placeholder:"ROWS_A_SECOND" help:"How fast rows are written. By default 960,000, and 100,000 in the case large."`
	Seed    uint64  `default:"1" help:"Chooses the ids, the values and the rows that are looked up."`
	JSON    bool    `name:"json" help:"Print the figures as one JSON object."`
	Freshet string  `type:"existingfile" placeholder:"PATH" help:"A freshet program for the relays and hosts, in place of building one."`
	Folders string  `type:"existingdir" default:"/dev/shm" placeholder:"DIR" help:"Where the nodes keep their folders. It should be in memory."`
	Out     string  `type:"path" default:"out/bench/shard" placeholder:"DIR" help:"Where each run gets a folder for its nodes' logs."`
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
	if !(c.Scale >= leastScale) {
		return fmt.Errorf("--scale is %v, but must be at least %v", c.Scale, leastScale)
	}
	chosen := cases[c.Case]
	chosen.rate, chosen.rows = cmp.Or(c.Rate, c.Scale*chosen.rate), int(c.Scale*float64(chosen.rows))
	logs := filepath.Join(c.Out, fmt.Sprintf("%s-%s-%d", c.Case, time.Now().UTC().Format("20060102-150405"), os.Getpid()))
	fmt.Fprintln(os.Stderr, "the logs are kept in", logs)
	result, err := measure(ctx, options{
		shape: chosen, seed: c.Seed, loadRate: c.Scale * fullLoadRate, program: c.Freshet, folders: c.Folders, logs: logs,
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
