package main

import (
	"context"

	"github.com/larkfeed/freshet/internal/origin"
)

type originCommand struct{ listedNodeFlags }

func (c *originCommand) Run(ctx context.Context) error {
	log := c.logger()
	outliveHangups()
	return origin.Run(ctx, origin.Options{ConfigPath: c.Config, Name: c.Name, Data: c.Data, Listen: c.Listen, Security: c.security(log), Log: log})
}
