package main

import (
	"context"
	"fmt"

	"github.com/larkfeed/freshet/client"
)

type hostsCommand struct {
	Relay string `required:"" placeholder:"HOST:PORT" help:"Any relay of the region whose hosts to list. Ask from inside that region: no budget covers the answer."`
	tlsFlags
	Versions bool `help:"List their versions of Freshet instead."`
}

func (c *hostsCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	hosts, err := client.Hosts(ctx, c.Relay, c.dialOption)
	if err != nil {
		return err
	}
	columns := newColumns()
	if c.Versions {
		fmt.Fprintln(columns, "HOST\tVERSION")
		for _, host := range hosts {
			fmt.Fprintf(columns, "%s\t%s\n", host.Name, host.Software)
		}
		return columns.Flush()
	}
	fmt.Fprintln(columns, "HOST\tADDRESS\tSHARD\tSTATE")
	for _, host := range hosts {
		state := "ready"
		if !host.Ready {
			state = "refusing: " + host.Reason
		}
		fmt.Fprintf(columns, "%s\t%s\t%d/%d\t%s\n", host.Name, host.Address, host.ShardIndex, host.ShardCount, state)
	}
	return columns.Flush()
}
