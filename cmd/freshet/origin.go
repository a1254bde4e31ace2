package main

import (
	"context"

	"github.com/larkfeed/freshet/internal/origin"
)

type originCommand struct{ listedNodeFlags }

func (c *originCommand) Run(ctx context.Context) error {
	outliveHangups()
	return origin.Run(ctx, origin.Options{ConfigPath: c.Config, Name: c.Name, Data: c.Data, Listen: c.Listen, Log: c.logger()})
}
