package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
)

type dropCommand struct {
	originFlags
	Table string `arg:"" help:"The table's name, such as items, or items@v2 if there are several releases."`
	// AcceptDataLoss lets the drop go ahead, which frees the table's memory and disk. The gain was not measured. It is off by default so
	// that no slip of the hand deletes a table. Give it once the table is retired, and exported if it may be wanted again. See
	// journal/dropping-a-table.md.
	AcceptDataLoss bool `help:"Confirm that the table's rows are to be deleted. Only an export can bring them back."`
}

func (*dropCommand) Help() string {
	return "First give the table `retired: true` in the configuration, which stops publishes and deletes nothing. " +
		"After the drop, lookups find none of its rows. Remove `retired` to use the name again, as an empty table."
}

func (c *dropCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("a drop cannot be undone: read `freshet drop --help`, then add --accept-data-loss")
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	if err := origin.Drop(ctx, c.Table); err != nil {
		return err
	}
	fmt.Printf("Dropped %s. Each region drops it as soon as it hears from the origin.\n", c.Table)
	for _, other := range origin.Namesakes(c.Table) {
		if other != catalog.Explicit(c.Table) {
			fmt.Printf("%s is another release's table, and was left alone.\n", other)
		}
	}
	return nil
}
