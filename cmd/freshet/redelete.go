package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

type redeleteCommand struct {
	originFlags
	Folder   localPath `arg:"" help:"A folder that a salvage made."`
	Table    []string  `placeholder:"NAME" help:"Only this table."`
	Doubtful string    `enum:"ask,keep,take" default:"ask" help:"Whether to keep the origin's row or take the salvaged delete, where the origin cannot tell which is newer. Ask keeps it, and fails."`
	// DryRun shows how many rows would go before any does. It is off by default because it deletes nothing. Turn it on if a
	// folder may have been tampered with. Nothing was measured. See journal/bugs/lost-delete-is-not-made-again.md.
	DryRun bool `help:"Count the rows, and delete nothing."`
}

func (*redeleteCommand) Help() string {
	return "Run this after importing a salvage, which deletes nothing. It deletes a row only if the salvaged copies knew it to be deleted, " +
		"and the origin has not written it since it lost that delete. The trainer may run. After an interruption, run it again."
}

func (c *redeleteCommand) Run(ctx context.Context) error {
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	progress, stop := showProgress()
	outcomes, err := snapshot.Import{
		Origin: origin, Paths: []string{string(c.Folder)}, Tables: c.Table, Others: snapshot.Keep,
		Redelete: true, DryRun: c.DryRun, TakeDoubtful: c.Doubtful == "take", Progress: progress,
	}.Run(ctx)
	stop()
	if err != nil {
		return err
	}
	outcomes, leftOut := withoutRetired(outcomes, func(o snapshot.Outcome) (lost, doubtful int) { return o.Deleted, o.DoubtfulDeletes }, c.Doubtful)
	return errors.Join(c.report(outcomes), leftOut)
}

func (c *redeleteCommand) report(outcomes []snapshot.Outcome) error {
	columns, doubtful, unknown, undecided, foreign := newColumns(), 0, 0, 0, 0
	fmt.Fprintln(columns, "TABLE\tDELETED\tIN DOUBT\tUNKNOWN TO THE SALVAGE")
	for _, o := range outcomes {
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\n", o.Table, o.Deleted, o.DoubtfulDeletes, o.Kept)
		doubtful, unknown, undecided = doubtful+o.DoubtfulDeletes, unknown+o.Kept, undecided+o.Undecided
		foreign += o.Foreign
	}
	if unknown > 0 {
		fmt.Fprintf(columns, "%d rows are kept that the salvage lacks: they may have been deleted, or the origin may have added them since.\n", unknown)
	}
	if foreign > 0 {
		fmt.Fprintln(columns, "The salvage is of another cluster, so no choice deletes them: salvage its folders together with whatever loaded this cluster, or have the trainer delete those that should go.")
	}
	if c.DryRun {
		fmt.Fprintln(columns, "This was a dry run: nothing was deleted.")
	}
	switch err := columns.Flush(); {
	case err != nil || c.Doubtful == "keep":
		return err
	case doubtful == 0 && foreign > 0 && c.Doubtful == "ask":
		return fmt.Errorf("%d rows were kept that the lost cluster may have deleted: see above, or run this again with --doubtful keep to leave them", foreign)
	case doubtful+undecided == 0:
		return nil
	case doubtful == 0:
		return fmt.Errorf("%d rows were kept that the salvaged export lacks. It is from an earlier release, and does not say whether it looked for them before or after "+
			"the origin's backup was made: have the trainer delete those that should go, and run this again with --doubtful keep", undecided)
	}
	return fmt.Errorf("%d rows were kept, because the origin may have written them after the salvaged copies deleted them: "+
		"run this again with --doubtful take to delete them, or --doubtful keep to leave them", doubtful)
}
