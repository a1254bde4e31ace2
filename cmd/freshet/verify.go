package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/config"
)

type verifyCommand struct {
	Config string   `required:"" xor:"where" placeholder:"FILE" help:"Verify every copy in this cluster."`
	Node   []string `required:"" xor:"where" placeholder:"HOST:PORT" help:"Verify only what this origin node or relay feeds."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	// Origin nodes go first, so that relays are right before hosts are compared with them.
	waves := [][]string{c.Node}
	if c.Config != "" {
		cluster, err := config.Load(c.Config)
		if err != nil {
			return err
		}
		waves = [][]string{config.Addresses(cluster.Origin.Nodes), nil}
		for _, region := range cluster.Regions {
			waves[1] = append(waves[1], config.Addresses(region.Relays)...)
		}
	}
	var total verifyTotal
	for _, addresses := range waves {
		total.verify(ctx, addresses)
	}
	fmt.Printf("Compared %s of partitions, and mended %s.\n",
		english.Plural(total.compared, "copy", "copies"), english.Plural(total.mended, "row", "rows"))
	if total.failure != nil {
		return fmt.Errorf("not everything was verified: %w", total.failure)
	}
	return nil
}

type verifyTotal struct {
	compared, mended int
	failure          error
}

// verify runs the nodes' audits side by side, and prints each as it ends.
func (t *verifyTotal) verify(ctx context.Context, addresses []string) {
	type outcome struct {
		response *freshetv1.VerifyResponse
		err      error
	}
	outcomes := make(chan outcome)
	for _, address := range addresses {
		go func() {
			response, err := client.Verify(ctx, address)
			outcomes <- outcome{response, err}
		}()
	}
	for range addresses {
		outcome := <-outcomes
		t.failure = errors.Join(t.failure, outcome.err)
		for _, audit := range outcome.response.GetAudits() {
			t.compared += int(audit.Partitions)
			t.mended += int(audit.RowsMended)
			verdict := "equal"
			if audit.RowsMended > 0 {
				verdict = "mended " + english.Plural(int(audit.RowsMended), "row", "rows")
			}
			fmt.Printf("%s -> %s: %s, %s\n", outcome.response.Node, audit.Receiver,
				english.Plural(int(audit.Partitions), "partition", "partitions"), verdict)
		}
	}
}
