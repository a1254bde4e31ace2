//go:build linux

package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// A plainClient publishes through one origin node, as docs/api.md says under "Publish safely". It is safe for concurrent use.
type plainClient struct {
	freshetv1.PublishServiceClient

	mu                  sync.Mutex
	clock, milliseconds uint64
	heardAt             time.Time
}

// expiry is the node's time at the context's deadline.
func (c *plainClient) expiry(ctx context.Context) *freshetv1.ClockReading {
	c.mu.Lock()
	defer c.mu.Unlock()
	deadline, _ := ctx.Deadline()
	return &freshetv1.ClockReading{Clock: c.clock, Milliseconds: c.milliseconds + uint64(max(deadline.Sub(c.heardAt).Milliseconds(), 0))}
}

// publish gives a request its expiry. It sends it again only if the node has refused that, and given its time.
func (c *plainClient) publish(ctx context.Context, rows *freshetv1.Rows, stamp *freshetv1.Stamp) ([]uint64, error) {
	for {
		var trailer metadata.MD
		response, err := c.Publish(ctx, &freshetv1.PublishRequest{Rows: rows, Stamp: stamp, Expires: c.expiry(ctx)}, grpc.Trailer(&trailer))
		readings := trailer.Get("freshet-clock")
		if len(readings) == 0 {
			c.hear(response.GetNow())
			return response.GetVersions(), err
		}
		now := &freshetv1.ClockReading{}
		get(fmt.Sscan(readings[0], &now.Clock, &now.Milliseconds))
		c.hear(now)
	}
}

// hear takes a reading that has just arrived, if there is one.
func (c *plainClient) hear(now *freshetv1.ClockReading) {
	if now != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.clock, c.milliseconds, c.heardAt = now.Clock, now.Milliseconds, time.Now()
	}
}
