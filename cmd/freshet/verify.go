package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/larkfeed/freshet/client"
)

type verifyCommand struct{ originFlags }

func (c *verifyCommand) Run(ctx context.Context) error {
	origins, err := c.addresses()
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Comparing every copy with the one that feeds it. The audit goes on if you stop waiting.")
	response, err := client.Verify(ctx, origins)
	if err != nil {
		return err
	}
	var incomplete error
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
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
