package main

import (
	"context"
	"fmt"

	"github.com/larkfeed/freshet/internal/host"
	"github.com/larkfeed/freshet/internal/partition"
)

type hostCommand struct {
	Region    string `required:"" help:"The region to serve."`
	Shard     string `required:"" placeholder:"INDEX/COUNT" help:"The part of the model to hold: 0/1 for all of it, 0/4 to 3/4 for its quarters."`
	Relay     string `required:"" placeholder:"HOST:PORT,..." help:"Any relays of the region. They tell the host all else that it needs."`
	Data      string `required:"" placeholder:"FOLDER" help:"Where this host keeps its shard. It is made if need be."`
	Listen    string `required:"" placeholder:"HOST:PORT" help:"Where to serve lookups, health and metrics."`
	Advertise string `placeholder:"HOST:PORT" help:"Where clients reach this host, if not at --listen."`
	Name      string `help:"A name that is unique in the cluster. The default is the certificate's, or else the advertised address."`
	securityFlags
	logFlags
}

func (c *hostCommand) Run(ctx context.Context) error {
	shard, err := partition.ParseShard(c.Shard)
	if err != nil {
		return fmt.Errorf("--shard: %w", err)
	}
	log := c.logger()
	outliveHangups()
	return host.Run(ctx, host.Options{
		Region: c.Region, Shard: shard, Relay: c.Relay, Data: c.Data,
		Listen: c.Listen, Advertise: c.Advertise, Name: c.Name, Security: c.security(log), Log: log,
	})
}
