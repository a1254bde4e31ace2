package main

import (
	"context"
	"fmt"

	"github.com/larkfeed/freshet/client"
)

type hostsCommand struct {
	Relay string `required:"" placeholder:"HOST:PORT" help:"Any relay of the region whose hosts to list. Ask from inside that region: no budget covers the answer."`
	tlsFlags
}

func (c *hostsCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	hosts, err := client.Hosts(ctx, c.Relay, c.dialOption)
	if err != nil {
		return err
	}
	columns := newColumns()
	fmt.Fprintln(columns, "HOST\tADDRESS\tSHARD\tSTATE\tVERSION")
	for _, host := range hosts {
		state := "ready"
		if !host.Ready {
			state = "refusing: " + host.Reason
		}
		fmt.Fprintf(columns, "%s\t%s\t%d/%d\t%s\t%s\n", host.Name, host.Address, host.ShardIndex, host.ShardCount, state, host.Software)
	}
	return columns.Flush()
}
