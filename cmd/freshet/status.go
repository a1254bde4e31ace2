package main

import (
	"context"
	"os"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/status"
)

type statusCommand struct {
	originFlags
	JSON bool `help:"Print the StatusResponse of the gRPC API, as JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	origins, err := c.addresses()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := client.Status(ctx, origins, c.dialOption)
	if err != nil {
		return err
	}
	if !c.JSON {
		status.Print(os.Stdout, response)
		return nil
	}
	return printJSON(response)
}
