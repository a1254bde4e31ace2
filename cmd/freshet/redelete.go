package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

type redeleteCommand struct {
	originFlags
	Folder modelPath `arg:"" help:"A folder that a salvage made."`
	Table  []string  `placeholder:"NAME" help:"Only this table."`
	doubtfulFlag
	Unknown string `enum:"ask,keep,delete" default:"ask" help:"What to do with a row that the origin has and the salvage lacks, which may be a lost delete or a new row. 'delete' also deletes rows that a trainer has added since, unless you give --doubtful rebase. 'ask' keeps them, and fails."`
	// DryRun shows how many rows would go before any does. It is off by default because it deletes nothing. Turn it on if a
	// folder may have been tampered with. Nothing was measured. See journal/bugs/lost-delete-is-not-made-again.md.
	DryRun bool `help:"Count the rows, and delete nothing."`
}

func (*redeleteCommand) Help() string {
	return "Run this after importing a salvage, which deletes nothing, and with the same --doubtful. Without --doubtful, it deletes a row only if the salvaged copies " +
		"knew it to be deleted, and nobody has used the origin since it lost that delete. After an interruption, run it again."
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
		Redelete: true, DryRun: c.DryRun, Doubtful: c.choice(), TakeUnproven: c.Unproven == "take", DeleteUnknown: c.Unknown == "delete", Progress: progress,
	}.Run(ctx)
	stop()
	if err != nil {
		return err
	}
	outcomes, leftOut := withoutRetired(outcomes, origin.Releases(), func(o snapshot.Outcome) (lost, doubtful int) { return o.Deleted, o.DoubtfulDeletes }, c.Doubtful)
	return errors.Join(c.report(outcomes), leftOut)
}

func (c *redeleteCommand) report(outcomes []snapshot.Outcome) error {
	var doubtful, conflicting, unproven, unknown int
	columns := newColumns()
	fmt.Fprintln(columns, "TABLE\tDELETED\tIN DOUBT\tUNKNOWN TO THE SALVAGE")
	for _, o := range outcomes {
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\n", o.Table, o.Deleted, o.DoubtfulDeletes, o.Kept)
		doubtful += o.DoubtfulDeletes
		conflicting += o.Conflicting
		unproven += o.Unproven
		unknown += o.Kept
	}
	undecided := c.demandChoice(doubtful, conflicting, unproven)
	if unknown > 0 && c.Unknown == "ask" && c.Doubtful != "keep" {
		undecided = errors.Join(undecided, fmt.Errorf("%d rows were kept that the salvage lacks. They may have been deleted, or added at the origin since: "+
			"run this again with --unknown keep, or with --unknown delete if the salvage is newer than all that the origin has", unknown))
	}
	if c.DryRun {
		fmt.Fprintln(columns, "This was a dry run: nothing was deleted.")
	} else if undecided == nil {
		fmt.Fprintln(columns, "If this follows an override, and nothing else is left to salvage, run `freshet reopen`.")
	}
	return errors.Join(columns.Flush(), undecided)
}
