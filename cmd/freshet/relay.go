package main

import (
	"context"

	"github.com/larkfeed/freshet/internal/relay"
)

// listedNodeFlags start a node that the configuration lists.
type listedNodeFlags struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster's configuration. It is read again when it changes."`
	Name   string `required:"" help:"This node's name in the configuration."`
	Data   string `required:"" placeholder:"FOLDER" help:"Where this node keeps its data. It is made if need be."`
	Listen string `placeholder:"HOST:PORT" help:"Where to listen, if not at the address in the configuration."`
	securityFlags
	logFlags
}

type relayCommand struct{ listedNodeFlags }

func (c *relayCommand) Run(ctx context.Context) error {
	log := c.logger()
	outliveHangups()
	return relay.Run(ctx, relay.Options{ConfigPath: c.Config, Name: c.Name, Data: c.Data, Listen: c.Listen, Security: c.security(log), Log: log})
}
