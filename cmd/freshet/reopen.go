package main

import (
	"context"
	"fmt"
	"time"
)

type reopenCommand struct {
	originFlags
	Timeout time.Duration `default:"30s" help:"How long to wait for each group to have a leader and a second member."`
	Force   bool          `help:"Reopen even if a complete release has a table with no rows."`
}

func (*reopenCommand) Help() string {
	return "Run this after `freshet override`, once you have imported all that you can salvage. " +
		"The origin's rows then replace the regions', so hosts go back to older values of any that you have not brought back. It is safe to repeat."
}

func (c *reopenCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	reopened, err := origin.Reopen(ctx, c.Force)
	for _, group := range reopened {
		fmt.Printf("group %d: reopened\n", group)
	}
	if err == nil {
		fmt.Println("No group is closed. Restart any trainer that ran before the override.")
	}
	return err
}
