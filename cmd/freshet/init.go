package main

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/client"
)

type initCommand struct {
	originFlags
	// AbandonRegions lets a new cluster begin where an old one's relays still run. That gain has no figure. It is off by default because
	// an origin that has only lost its volumes looks the same, and its regions may hold the last copy of the model. Turn it on when the
	// old rows are not wanted, or have been salvaged. See journal/a-clusters-id.md.
	AbandonRegions bool          `help:"Go ahead even if relays hold an earlier cluster's rows. Those stay on disk, and are no longer served."`
	Timeout        time.Duration `default:"1m" help:"How long to wait for the origin nodes to start."`
}

func (*initCommand) Help() string {
	return "Run this once, when every origin node of a new cluster is running on an empty folder. It changes nothing in a cluster that exists. " +
		"Keep it out of start-up scripts: if the volumes ever fail to mount, a script would start an empty cluster in this one's place."
}

func (c *initCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	result, err := client.Init(ctx, c.Origin, client.InitOptions{AbandonRegions: c.AbandonRegions}, c.dialOption)
	switch {
	case err != nil:
		return err
	case result.Created:
		fmt.Printf("Made a new cluster. Its id is %s.\n", result.ClusterID)
	default:
		fmt.Printf("The cluster exists already, and nothing was changed. Its id is %s.\n", result.ClusterID)
	}
	return nil
}
