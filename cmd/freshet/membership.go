package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/client"
)

type replaceCommand struct {
	originFlags
	Dead    string        `arg:"" help:"The origin node that is gone for good."`
	With    string        `placeholder:"NAME" help:"The origin node to prefer for its groups. Otherwise each group picks one."`
	Timeout time.Duration `default:"1h" help:"How long to wait for every group to have three members again. They carry on regardless."`
}

func (*replaceCommand) Help() string {
	return "The groups go to nodes in origin.nodes, so with only three, first add a fourth and start it. " +
		"A machine that takes over the dead node's name needs no command: start it with an empty folder."
}

func (c *replaceCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	err := client.Replace(ctx, c.Origin, c.Dead, c.With, func(group int, members []string) {
		fmt.Printf("group %d: %s\n", group, strings.Join(members, ", "))
	}, c.dialOption)
	if err == nil {
		fmt.Printf("Every group has three voters without %s. Remove it from origin.nodes.\n", c.Dead)
	}
	return err
}

type overrideCommand struct {
	originFlags
	// AcceptDataLoss lets a group take publishes again without members that are gone. That gain has no figure. It is off by default
	// because rows that only those members hold are lost. Give it when they cannot be brought back in time. See journal/rescues.md.
	AcceptDataLoss bool     `help:"Confirm that acknowledged rows which only the absent nodes hold may be lost."`
	Group          []int    `placeholder:"N" help:"Only this group. Otherwise every group that is without a leader, has a member whose log differs, or is behind a region."`
	From           []string `placeholder:"NODE" help:"If the members' logs have diverged, the origin node whose log should win. Name several if no one node is a member of every such group."`

	Timeout time.Duration `default:"30s" help:"How long to wait for nodes that are loading, or that have yet to hear each other."`
}

func (*overrideCommand) Help() string {
	return "This is the last resort: if the absent nodes or their disks can come back, wait for them instead. " +
		"A disk that comes back later has its rows set aside for `freshet salvage`. Every row of an overridden group gets a new version. " +
		"If a region may have newer rows, the group stays closed until `freshet reopen`. Restart the trainers afterwards."
}

func (c *overrideCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("an override can lose acknowledged rows: read `freshet override --help`, then add --accept-data-loss")
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	outcomes, err := client.OverrideFrom(ctx, c.Origin, c.Group, c.From, c.dialOption)
	for _, group := range slices.Sorted(maps.Keys(outcomes)) {
		fmt.Printf("group %d: %s\n", group, strings.Join(outcomes[group], "; "))
	}
	if err == nil && len(outcomes) == 0 {
		return errors.New("nothing was overridden: no group is behind a region, and each has a leader: see `freshet status`")
	}
	if err == nil {
		fmt.Println("If `freshet status` says that the origin is closed, salvage, import and redelete the regions' rows. Then run `freshet reopen`, and restart the trainers.")
	}
	return err
}
