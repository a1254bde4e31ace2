// Freshet keeps serving hosts in distant regions close to a model that is
// being trained, within a fixed budget of bandwidth. This one command runs
// every kind of node, and the tools that look at them.
package main

import (
	"context"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	_ "golang.org/x/crypto/x509roots/fallback" // the container image has no authorities of its own, and S3 needs them

	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

type commandLine struct {
	Version kong.VersionFlag `help:"Show which version of Freshet this is."`

	Demo demoCommand `cmd:"" help:"Run a whole cluster on this machine, and watch it."`

	Origin originCommand `cmd:"" group:"Nodes:" help:"Run an origin node, which takes rows from trainers."`
	Relay  relayCommand  `cmd:"" group:"Nodes:" help:"Run a relay, which brings rows into a region."`
	Host   hostCommand   `cmd:"" group:"Nodes:" help:"Run a host, which holds a shard and answers lookups."`

	Init      initCommand      `cmd:"" group:"Tools:" help:"Begin a new cluster, on origin nodes that are running on empty folders."`
	Get       getCommand       `cmd:"" group:"Tools:" help:"Look up rows."`
	Status    statusCommand    `cmd:"" group:"Tools:" help:"Show how fresh each region is, and what is wrong."`
	Watch     watchCommand     `cmd:"" group:"Tools:" help:"Serve the same as a page for a browser."`
	Hosts     hostsCommand     `cmd:"" group:"Tools:" help:"List a region's hosts, and why any is not ready."`
	Probe     probeCommand     `cmd:"" group:"Tools:" help:"Succeed only if a node is live, or ready."`
	Verify    verifyCommand    `cmd:"" group:"Tools:" help:"Compare every copy with its sender now, and mend what differs."`
	Explain   explainCommand   `cmd:"" group:"Tools:" help:"Show a row's version at the origin and in each region, and when it is due."`
	Import    importCommand    `cmd:"" group:"Tools:" help:"Load tables from safetensors files, or go back to a snapshot."`
	Export    exportCommand    `cmd:"" group:"Tools:" help:"Write a snapshot of the tables as safetensors files."`
	Rollback  rollbackCommand  `cmd:"" group:"Tools:" help:"Undo recent training: give every row its value of some minutes ago."`
	Salvage   salvageCommand   `cmd:"" group:"Tools:" help:"Write a snapshot from the folders of stopped nodes, if the origin's data is gone."`
	Redelete  redeleteCommand  `cmd:"" group:"Tools:" help:"Repeat the deletes that the origin has lost, from a salvage."`
	Drop      dropCommand      `cmd:"" group:"Tools:" help:"Delete every row of a retired table, everywhere and for good."`
	Expire    expireCommand    `cmd:"" group:"Tools:" help:"Let a table's rows expire, when too many have outlived its ttl at once."`
	Resume    resumeCommand    `cmd:"" group:"Tools:" help:"Have a restarted origin go on without the relays that it waits for."`
	Rebalance rebalanceCommand `cmd:"" group:"Tools:" help:"Spread the groups evenly over the origin nodes, after adding some."`
	Drain     drainCommand     `cmd:"" group:"Tools:" help:"Move every group off some origin nodes, so that they can be removed."`
	Replace   replaceCommand   `cmd:"" group:"Tools:" help:"Move a dead origin node's groups to other nodes, for good."`
	Override  overrideCommand  `cmd:"" group:"Tools:" help:"Make stuck groups go on without their absent members. Can lose rows."`
	Reopen    reopenCommand    `cmd:"" group:"Tools:" help:"End a recovery: reopen the origin to trainers and regions after an override."`
	Certs     certsCommand     `cmd:"" group:"Tools:" help:"Make or renew the certificates of a cluster's nodes and clients."`
	Check     checkCommand     `cmd:"" group:"Tools:" help:"Check a configuration file."`
	Plan      planCommand      `cmd:"" group:"Tools:" help:"Estimate how fresh a budget can keep a model."`

	Release releaseCommand `cmd:"" group:"Releases:" help:"Switch to a retrained model."`

	DemoTrainer demoTrainerCommand `cmd:"" hidden:""`
	DemoReader  demoReaderCommand  `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // so that a second signal ends the process at once
	context.AfterFunc(ctx, paths.Interrupt)

	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	os.Args = withUnsignedIDs(os.Args)
	command := kong.Parse(&commandLine{}, parserOptions(ctx)...)
	command.FatalIfErrorf(plain(command.Run()))
}

func parserOptions(ctx context.Context) []kong.Option {
	return []kong.Option{
		kong.TypeMapper(reflect.TypeFor[time.Duration](), mapper(config.ParseDuration)),
		kong.TypeMapper(reflect.TypeFor[uint64](), mapper(parseID)),
		kong.Name("freshet"),
		kong.Description("Freshet keeps serving hosts in distant regions close to a model in training, within a fixed budget of bandwidth."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": "freshet " + software.Version()},
		kong.BindTo(ctx, (*context.Context)(nil)),
	}
}
