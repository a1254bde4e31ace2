package main

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/machine/cpu"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/node/host"
	"github.com/larkfeed/freshet/internal/node/origin"
	"github.com/larkfeed/freshet/internal/node/relay"
)

// listedNodeFlags start a node that the configuration lists.
type listedNodeFlags struct {
	Config string    `env:"FRESHET_CONFIG" required:"" placeholder:"FILE" help:"The cluster's configuration. It is read again when it changes."`
	Name   string    `env:"FRESHET_NAME" required:"" help:"This node's name in the configuration."`
	Data   localPath `env:"FRESHET_DATA" required:"" placeholder:"FOLDER" help:"Where this node keeps its data. It is made if need be."`
	Listen string    `env:"FRESHET_LISTEN" placeholder:"HOST:PORT" help:"Where to listen, if not at the address in the configuration."`
	securityFlags
	logFlags
}

type originCommand struct{ listedNodeFlags }

func (c *originCommand) Run(ctx context.Context) error {
	cpu.RelaxTimers()
	return c.runNode(func(log *slog.Logger) error {
		return origin.Run(ctx, origin.Options{ConfigPath: c.Config, Name: c.Name, Data: string(c.Data), Listen: c.Listen, Security: c.security(log), Log: log})
	})
}

type relayCommand struct {
	listedNodeFlags
	// Adopt keeps a relay's rows when every node of the cluster has a new address, and so saves a first load. It is off by default because
	// a restore drill on a copied folder looks the same, and would join the live cluster. See journal/witnessing-a-cold-start.md.
	Adopt bool `help:"Use the data folder even though every node had a different address when it was last used. Give it only if nothing runs at the old addresses."`
}

func (c *relayCommand) Run(ctx context.Context) error {
	return c.runNode(func(log *slog.Logger) error {
		return relay.Run(ctx, relay.Options{
			ConfigPath: c.Config, Name: c.Name, Data: string(c.Data), Listen: c.Listen, Adopt: c.Adopt, Security: c.security(log), Log: log,
		})
	})
}

type hostCommand struct {
	Region    string    `env:"FRESHET_REGION" required:"" help:"The region to serve."`
	Shard     string    `env:"FRESHET_SHARD" required:"" placeholder:"INDEX/COUNT" help:"The part of the model to hold: 0/1 for all of it, 0/4 to 3/4 for its quarters, or ordinal/4 to go by the number that ends --name."`
	Relay     string    `env:"FRESHET_RELAY" required:"" placeholder:"HOST:PORT,..." help:"Any relays of the region. They tell the host all else that it needs."`
	Data      localPath `env:"FRESHET_DATA" required:"" placeholder:"FOLDER" help:"Where this host keeps its shard. It is made if need be."`
	Listen    string    `env:"FRESHET_LISTEN" required:"" placeholder:"HOST:PORT" help:"Where to serve lookups, health and metrics."`
	Advertise string    `env:"FRESHET_ADVERTISE" placeholder:"HOST:PORT" help:"Where clients reach this host, if not at --listen."`
	Name      string    `env:"FRESHET_NAME" help:"A name that is unique in the cluster. The default is the certificate's, or else the advertised address."`
	securityFlags
	logFlags
}

func (c *hostCommand) Run(ctx context.Context) error {
	shard, err := shardOf(c.Shard, c.Name)
	if err != nil {
		return fmt.Errorf("--shard: %w", err)
	}
	return c.runNode(func(log *slog.Logger) error {
		return host.Run(ctx, host.Options{
			Region: c.Region, Shard: shard, Relay: c.Relay, Data: string(c.Data),
			Listen: c.Listen, Advertise: c.Advertise, Name: c.Name, Security: c.security(log), Log: log,
		})
	})
}

// shardOf reads --shard. With "ordinal/4", the hosts named host-2, host-6 and host-10 hold 2/4.
func shardOf(text, name string) (partition.Shard, error) {
	count, byOrdinal := strings.CutPrefix(text, "ordinal/")
	if !byOrdinal {
		return partition.ParseShard(text)
	}
	ordinal, err := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 10, 31)
	if err != nil {
		return partition.Shard{}, fmt.Errorf("%s needs a --name that ends in a number, such as host-7, and not %q", text, name)
	}
	shard, err := partition.ParseShard("0/" + count)
	if err != nil {
		return shard, fmt.Errorf("%q has no count of shards: write it like ordinal/4", text)
	}
	shard.Index = int(ordinal) % shard.Count
	return shard, nil
}

// securityFlags are shared by the commands that run a node.
type securityFlags struct {
	tlsFlags
	// Insecure saves making certificates, and what TLS costs: roughly a fifth of a small lookup's CPU and a tenth of a large one's. It
	// is off by default because anyone who reaches the node could then publish, read or drop rows. Turn it on only on a network that
	// nobody else can reach. See journal/tls-within-the-budget.md.
	Insecure bool `env:"FRESHET_INSECURE" help:"Listen beyond loopback without TLS. Whoever reaches the node may then do anything."`
}

func (f securityFlags) security(log *slog.Logger) port.Security {
	return port.Security{Credentials: f.credentials, Insecure: f.Insecure, Log: log}
}
