package main

import (
	"context"
	"fmt"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
)

type explainCommand struct {
	originFlags
	Table string `arg:"" help:"The table's name."`
	ID    uint64 `arg:"" help:"The row."`
	// JSON gives output that a program can parse. It is off by default because people read the text more easily. Turn it on in scripts.
	// Nothing was measured, and there is no journal entry.
	JSON bool `help:"Print the ExplainResponse of the gRPC API, as JSON."`
}

func (*explainCommand) Help() string {
	return "The relays are asked through the origin, within the budgets. A row is due when it would miss the staleness target; " +
		"one that is often read goes much sooner. For a host's own version, use `freshet get --host` in its region."
}

func (c *explainCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout) // the question may queue on a full link
	defer cancel()
	origin, err := c.dialOrigin(ctx)
	if err != nil {
		return err
	}
	defer origin.Close()
	response, err := origin.Explain(ctx, c.Table, c.ID)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(response)
	}
	fmt.Printf("Row %d of %s is in partition %d.\n\n", c.ID, c.Table, response.Partition)
	columns := newColumns()
	fmt.Fprintln(columns, "NODE\tVERSION\tPUBLISHED")
	fmt.Fprintln(columns, describeHolding(response.Origin))
	conclusions := "\n"
	for _, region := range response.Regions {
		for _, relay := range region.Relays {
			fmt.Fprintln(columns, describeHolding(relay))
		}
		for _, relay := range region.Silent {
			fmt.Fprintf(columns, "%s\tunknown\tno answer\n", relay)
		}
		conclusions += fmt.Sprintf("%s %s.\n", region.Region, conclusion(region))
	}
	fmt.Fprint(columns, conclusions)
	return columns.Flush()
}

func describeHolding(held *freshetv1.Holding) string {
	published := "not found"
	if held.Found {
		published = row.Version(held.Version).Time().Format(time.RFC3339)
	}
	return fmt.Sprintf("%s\t%d\t%s", held.Node, held.Version, published)
}

func conclusion(region *freshetv1.RegionHolding) string {
	text := "is behind"
	switch {
	case region.Current:
		return "is up to date"
	case len(region.Relays) == 0:
		text = "does not answer, so what it holds is not known"
	case region.QueuedAt == "":
		text += ": the row is on its way"
	}
	if region.QueuedAt != "" {
		text += ": the row is queued at " + region.QueuedAt
	}
	switch due := region.DueIn.AsDuration().Round(time.Second); {
	case region.DueIn == nil:
		return text
	case due < 0:
		return fmt.Sprintf("%s, and overdue by %s", text, -due)
	default:
		return fmt.Sprintf("%s, and due in %s", text, due)
	}
}
