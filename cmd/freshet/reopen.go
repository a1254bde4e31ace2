package main

import (
	"context"
	"fmt"
	"time"
)

type reopenCommand struct {
	originFlags
	Timeout time.Duration `default:"30s" help:"How long to wait for each group to have a leader and a second member."`
	Force   bool          `help:"Take any release of which the origin may lack rows back to loading, even a live one."`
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
	if err != nil {
		return err
	}
	completions, _ := origin.Completions(ctx) // only for a reminder, which status repeats
	for _, release := range completions {
		if !release.Complete {
			fmt.Printf("Release %s is loading, and the origin may have lost some of its rows: import it again, and then complete and promote it.\n", release.Release)
		} else if release.Importing {
			fmt.Printf("Release %s has an unfinished import or rollback: import all of it again, and then run `freshet release complete %[1]s --force`.\n", release.Release)
		}
	}
	fmt.Println("No group is closed. Restart any trainer that ran before the override.")
	return nil
}
