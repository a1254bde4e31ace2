package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

type expireCommand struct {
	originFlags
	Table string `arg:"" help:"The table's name, such as items, or items@v2 if there are several releases."`
	// AcceptDataLoss lets the rows go, which frees their memory. It is off by default because so many rows at once
	// may mean that a trainer is missing. Give it once that is ruled out. See journal/expiry.md.
	AcceptDataLoss bool `help:"Confirm that the rows are to be deleted. Without it they are only counted."`
}

func (*expireCommand) Help() string {
	return "Rows expire by themselves, unless more than the table's max_expiry_share outlive its ttl at once. " +
		"Status then says so. This lets those rows go, except any that are published meanwhile. " +
		"If silent mirrors have stopped the table's clock, it only gives those up, so that their rows expire in time."
}

func (c *expireCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	return c.expire(ctx, origin)
}

// expiringOrigin is what the command asks of the origin. A dry run only counts.
type expiringOrigin interface {
	GiveUpMirrors(ctx context.Context, table string, dryRun bool) ([]string, error)
	Expire(ctx context.Context, table string, dryRun bool) (uint64, error)
}

// expire gives up mirrors or deletes held rows, and never both: an operator who has ruled on one may not have on the other.
func (c *expireCommand) expire(ctx context.Context, origin expiringOrigin) error {
	missing, err := origin.GiveUpMirrors(ctx, c.Table, !c.AcceptDataLoss)
	if err != nil {
		return err
	}
	rows, err := origin.Expire(ctx, c.Table, !c.AcceptDataLoss || len(missing) > 0)
	if err != nil {
		return err
	}
	count := humanize.Comma(int64(rows))
	if len(missing) > 0 {
		if !c.AcceptDataLoss {
			return fmt.Errorf("the clock of %s waits for the mirrors %q, and %s rows are held: to give up those mirrors, add --accept-data-loss", c.Table, missing, count)
		}
		fmt.Printf("The clock of %s no longer waits for the mirrors %q.\n", c.Table, missing)
	}
	switch {
	case rows == 0:
		fmt.Printf("No rows of %s are held.\n", c.Table)
	case !c.AcceptDataLoss:
		return fmt.Errorf("%s rows of %s have outlived its ttl, and are held: to delete them, add --accept-data-loss", count, c.Table)
	case len(missing) > 0:
		fmt.Printf("%s rows of %s have outlived its ttl, and are still held. To delete them, run this again.\n", count, c.Table)
	default:
		fmt.Printf("%s rows of %s will be deleted, at the pace that the links allow.\n", count, c.Table)
	}
	return nil
}
