package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/larkfeed/freshet/client"
)

type resumeCommand struct {
	originFlags
	Timeout time.Duration `default:"30s" help:"How long to wait for every group to have a leader."`
}

func (*resumeCommand) Help() string {
	return "After two or more origin nodes have restarted together, the origin waits until its relays have shown that it is not on a backup. " +
		"Run this if `freshet status` names relays that cannot, and you know that the origin's nodes are on the disks that they last ran on. " +
		"If those were restored from a backup or a snapshot, what was published since would be lost unseen: run `freshet override` instead."
}

func (c *resumeCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	groups, err := client.Resume(ctx, c.Origin, c.dialOption)
	for _, g := range groups {
		if len(g.Without) > 0 {
			fmt.Printf("group %d: goes on without the word of %s\n", g.Group, strings.Join(g.Without, ", "))
		} else {
			fmt.Printf("group %d: was not waiting\n", g.Group)
		}
	}
	return err
}
