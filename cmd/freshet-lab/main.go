// Freshet-lab measures Freshet and checks its promises from outside, on real
// processes and shaped links. lab/README.md explains it.
package main

import (
	"context"
	"fmt"
	"net/http"
	_ "net/http/pprof" // for --profiles
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"github.com/larkfeed/freshet/lab/binary"
	"github.com/larkfeed/freshet/lab/flood"
	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/serving"
	"github.com/larkfeed/freshet/lab/slice"
	"github.com/larkfeed/freshet/lab/timeline"
)

type commands struct {
	Run   runCommand        `cmd:"" help:"Run a scenario. Exits non-zero if a promise is broken or an expectation missed."`
	List  listCommand       `cmd:"" help:"List the scenarios."`
	Build buildCommand      `cmd:"" help:"Build a freshet program whose wall clock the lab can move, for run --freshet."`
	Serve serving.Command   `cmd:"" help:"Measure one host: lookups beside Redis, their latency, failover and memory."`
	Nodes machine.ListNodes `cmd:"" help:"List a scenario's nodes, each with its site."`
	Certs machine.MakeCerts `cmd:"" help:"Make the certificates for a run on separate machines."`
	Node  machine.Node      `cmd:"" help:"Run this machine's nodes of a scenario, and count its bytes to other sites."`
	Drive slice.Drive       `cmd:"" help:"Play one slice of a scenario against nodes on other machines."`
	Merge slice.Merge       `cmd:"" help:"Make the report of a run on separate machines."`
	Table timeline.Table    `cmd:"" help:"Show where the time of a run on separate machines went."`
	Flood flood.Flood       `cmd:"" help:"Find how many rows a second an origin takes, and check that it kept them."`

	Profiles string `placeholder:"ADDRESS" help:"Serve the lab's own profiles there, for go tool pprof."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var flags commands
	command := kong.Parse(&flags,
		kong.Name("freshet-lab"),
		kong.Description("Measure Freshet and check its promises from outside."),
		kong.BindTo(ctx, (*context.Context)(nil)))
	if flags.Profiles != "" {
		go func() { command.FatalIfErrorf(http.ListenAndServe(flags.Profiles, nil), "--profiles") }()
	}
	command.FatalIfErrorf(command.Run())
}

type listCommand struct{}

func (listCommand) Run() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, name := range scenario.Names() {
		s, err := scenario.Load(name)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%.0f min\t%s\n", name, s.Real(s.Length()).Minutes(), s.About)
	}
	return table.Flush()
}

type buildCommand struct {
	Folder string `arg:"" type:"existingdir" help:"Where the program goes."`
}

func (c buildCommand) Run(ctx context.Context) error {
	program, err := binary.Build(ctx, binary.Freshet, c.Folder, true)
	if err == nil {
		fmt.Println(program)
	}
	return err
}
