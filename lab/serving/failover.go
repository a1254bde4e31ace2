package serving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/traffic"
)

// measureFailover times a ranker's lookups, with the client's defaults, from
// just before one of its hosts fails until that host serves again.
func (b *bench) measureFailover(ctx context.Context) error {
	// The other host leaves the relays' cores, which are busy just when it is needed.
	other := b.cluster.Nodes[len(b.cluster.Nodes)-1]
	other.Kill()
	if err := b.cores.client.Run(other.Start); err != nil {
		return err
	}
	faults := []struct {
		name       string
		harm, undo func() error
	}{
		{"host stalls", b.node.Pause, b.node.Resume},
		{"host dies", func() error { b.node.Kill(); return nil }, func() error { return b.cores.server.Run(b.node.Start) }},
	}
	for range b.Rounds {
		for _, fault := range faults {
			reader, err := b.dialHosts(ctx)
			if err != nil {
				return err
			}
			seen, err := b.timeLookups(ctx, reader, func() error {
				time.Sleep(b.Length / 8)
				err := fault.harm()
				time.Sleep(b.Length)
				return errors.Join(err, fault.undo(), b.awaitLevel(ctx))
			})
			err = errors.Join(err, reader.Close())
			if err != nil {
				return fmt.Errorf("%s: %w", fault.name, err)
			}
			b.say("%-12s %v, none failed", fault.name, seen)
		}
	}
	return nil
}

// dialHosts returns a reader that has been seen to use the host under test and another, so that the fault will strike it.
func (b *bench) dialHosts(ctx context.Context) (reader traffic.FreshetReader, err error) {
	reader, err = traffic.DialReader(ctx, b.cluster.Addresses(scenario.Relay, b.node.Site), b.cluster.As.Reader)
	if err != nil {
		return reader, err
	}
	answered := map[string]bool{}
	return reader, await(ctx, func() error {
		answers, err := reader.Lookup(ctx, table, b.model.draw(1))
		if err != nil {
			return err
		}
		answered[answers[0].Host] = true
		if !answered[b.node.Name] || len(answered) < 2 {
			return fmt.Errorf("only %v answer", slices.Sorted(maps.Keys(answered)))
		}
		return nil
	})
}
