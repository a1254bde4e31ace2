package serving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/scenario"
)

// A chore is other work that a host does while it answers. It sets the work
// going, and returns a function that lasts as long as the work does.
type chore func(context.Context) (meanwhile func() error, err error)

// measureLatency times lookups on the plain host, and then on a relay that has taken its place on its cores.
func (b *bench) measureLatency(ctx context.Context) error {
	plain, err := b.timeChores(ctx)
	if err != nil {
		return err
	}
	node := b.cluster.Nodes[slices.IndexFunc(b.cluster.Nodes, func(n *cluster.Node) bool { return n.Role == scenario.Relay })]
	if !node.Serves() {
		return nil
	}
	b.say("now %s, which imports too", node.Name)
	if err := b.move(ctx, b.cores.others); err != nil {
		return err
	}
	relay, err := b.startSpare(ctx, node, b.cores.server)
	if err != nil {
		return err
	}
	defer relay.host.Close()
	importing, err := relay.timeChores(ctx)
	if err != nil {
		return err
	}
	for _, name := range []string{"quiet", "applying"} {
		b.say("%-12s the relay's p99 is %.2f times the plain host's", name, float64(importing[name].quantile(0.99))/float64(plain[name].quantile(0.99)))
	}
	b.cursor = relay.cursor
	if err := relay.move(ctx, b.cores.others); err != nil {
		return err
	}
	return b.move(ctx, b.cores.server)
}

// move starts the host again on other cores, and waits until it has caught up.
func (b *bench) move(ctx context.Context, to coreSet) error {
	b.node.Kill()
	if err := to.run(b.node.Start); err != nil {
		return err
	}
	return b.awaitLevel(ctx)
}

// timeChores times the same stream of lookups beside each chore, in turn.
func (b *bench) timeChores(ctx context.Context) (map[string]latencies, error) {
	chores := map[string]chore{"quiet": b.quiet, "applying": b.applying, "catching up": b.catchingUp}
	names := []string{"quiet", "applying", "catching up"}
	pooled := map[string]latencies{}
	for range b.Rounds {
		for _, name := range names {
			meanwhile, err := chores[name](ctx)
			if err != nil {
				return nil, err
			}
			seen, err := b.timeLookups(ctx, b.host, meanwhile)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			pooled[name] = append(pooled[name], seen...)
			b.say("%-12s %v, memory %.3f", name, seen, b.memory(b.node.Usage().Resident))
			if err := b.rest(ctx); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range names {
		b.say("all rounds: %-12s %v: p99 is %.2f times quiet", name, pooled[name], float64(pooled[name].quantile(0.99))/float64(pooled["quiet"].quantile(0.99)))
	}
	return pooled, nil
}

func (b *bench) quiet(context.Context) (func() error, error) {
	return func() error { time.Sleep(b.Length); return nil }, nil
}

// applying publishes at a steady rate.
func (b *bench) applying(ctx context.Context) (func() error, error) {
	const every = 50 * time.Millisecond
	return func() error {
		began := time.Now()
		for due := time.Duration(0); due < b.Length; due += every {
			time.Sleep(due - time.Since(began))
			if err := b.write(ctx, int(float64(b.Writes)*every.Seconds())); err != nil {
				return err
			}
		}
		if took := time.Since(began); took > b.Length*11/10 {
			b.say("note: the origin took only %.0f rows a second", float64(b.Writes)*float64(b.Length)/float64(took))
		}
		return nil
	}, nil
}

// catchingUp freezes the host while a quarter of its rows change. It wakes well
// within the bound, so it answers while it takes them.
func (b *bench) catchingUp(ctx context.Context) (func() error, error) {
	// By then the relays have the rows, and have given up on the host's connections.
	const settle = 5 * time.Second
	if err := errors.Join(b.node.Pause(), b.write(ctx, b.model.rows()/4)); err != nil {
		return nil, err
	}
	time.Sleep(settle)
	changed := make([]uint64, lookupRows)
	for i := range changed {
		changed[i] = uint64((b.cursor - 1 - i*b.model.rows()/4/len(changed)) % b.model.rows())
	}
	return func() error { return b.awaitRows(ctx, changed) }, b.node.Resume()
}
