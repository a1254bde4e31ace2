package main

import (
	"context"
	"fmt"
	"net"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/page"
)

type watchCommand struct {
	originFlags
	Listen string `default:"127.0.0.1:7480" placeholder:"HOST:PORT" help:"Where to serve the page (${default}). It has no login: all who reach it can read it."`
}

func (c *watchCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose a free address with --listen", err)
	}
	fmt.Printf("The status page is at http://%s/\n", listener.Addr())
	return page.New(time.Hour, func(ctx context.Context) (*freshetv1.StatusResponse, error) {
		return client.Status(ctx, c.Origin, c.dialOption)
	}).Serve(ctx, listener)
}
