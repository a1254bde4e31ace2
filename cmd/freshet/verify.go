package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/larkfeed/freshet/client"
)

type verifyCommand struct{ originFlags }

func (c *verifyCommand) Run(ctx context.Context) error {
	fmt.Fprintln(os.Stderr, "Comparing the origin's members, and then every copy with the one that feeds it. The audit goes on if you stop waiting.")
	response, err := client.Verify(ctx, c.Origin, c.dialOption)
	if err != nil {
		return err
	}
	var incomplete error
	for _, found := range response.Divergences {
		outcome := "they are wrong, and it is replacing them"
		if !found.Outvoted {
			outcome, incomplete = "there is no majority, so nothing was changed", errors.New("the origin's members disagree: freshet status says what to do")
		}
		fmt.Printf("%s has different rows in group %d: %s.\n", found.Node, found.Group, outcome)
	}
	columns := newColumns()
	fmt.Fprintln(columns, "RELAY\tROWS MENDED\tHOSTS\tROWS MENDED ON THEM\tAUDIT")
	for _, audit := range response.Audits {
		state := "complete"
		if !audit.Complete {
			state, incomplete = "incomplete", errors.New("some copies could not be compared: freshet status says what is wrong")
		}
		fmt.Fprintf(columns, "%s\t%d\t%d\t%d\t%s\n", audit.Relay, audit.RelayRowsMended, audit.Hosts, audit.HostRowsMended, state)
	}
	return errors.Join(columns.Flush(), incomplete)
}
