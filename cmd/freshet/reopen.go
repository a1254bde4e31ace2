package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

type reopenCommand struct {
	originFlags
	Timeout time.Duration `default:"30s" help:"How long to wait for each group to have a leader and a second member."`
	Force   bool          `help:"Go on even if the origin may lack rows that a live table needs. Its lookups then fail until it is filled again."`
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
		}
	}
	receipts, _ := origin.Receipts(ctx, time.Time{})
	for _, table := range slices.Sorted(maps.Keys(receipts)) {
		if reason := receipts[table].Reason; reason != "" {
			fmt.Printf("Table %s may lack rows, since %s.\n", table, reason)
		}
	}
	fmt.Println("No group is closed. Restart any trainer that ran before the override.")
	return nil
}
