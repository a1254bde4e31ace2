package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
)

// probeCommand is for containers. It calls from inside, whereas a kubelet's own probe may come from outside the site's networks.
type probeCommand struct {
	What   string `arg:"" enum:"live,ready" help:"What to ask: live or ready."`
	Listen string `env:"FRESHET_LISTEN" required:"" placeholder:"HOST:PORT" help:"Where the node listens."`
}

func (c *probeCommand) Run(ctx context.Context) error {
	host, port, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/%sz", net.JoinHostPort(host, port), c.What), nil)
	if err != nil {
		return err
	}
	withoutProxy := http.Client{Transport: &http.Transport{}, Timeout: callTimeout}
	response, err := withoutProxy.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("not %s: %s", c.What, strings.TrimSpace(string(reason))), err)
	}
	return nil
}
