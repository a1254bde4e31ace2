package main

import (
	"context"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/status"
)

type statusCommand struct {
	originFlags
	// JSON gives output that a program can parse. It is off by default because people read the text more easily. Turn it on in scripts.
	// Nothing was measured, and there is no journal entry.
	JSON bool `help:"Print the StatusResponse of the gRPC API, as JSON."`
}

// exitCritical is what monitoring plugins exit with. An error, such as no answer, is 1.
const exitCritical = 2

func (*statusCommand) Help() string {
	return "It exits with 2 if anything is CRITICAL, with 1 if no origin node answers, and otherwise with 0."
}

func (c *statusCommand) Run(ctx context.Context, parser *kong.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := client.Status(ctx, c.Origin, c.dialOption)
	if err != nil {
		return err
	}
	if !c.JSON {
		status.Print(os.Stdout, response)
	} else if err := printJSON(response); err != nil {
		return err
	}
	if slices.ContainsFunc(response.Warnings, func(w *freshetv1.Warning) bool { return w.Severity == freshetv1.Severity_SEVERITY_CRITICAL }) {
		parser.Exit(exitCritical)
	}
	return nil
}
