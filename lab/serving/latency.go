package serving

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/traffic"
)

// A chore is other work that a host does while it answers. It sets the work
// going, and returns a function that lasts as long as the work does.
type chore func(context.Context) (meanwhile func() error, err error)

// measureLatency times the same stream of lookups beside each chore, in turn.
func (b *bench) measureLatency(ctx context.Context) error {
	return b.timeBeside(ctx, b.host, []string{"quiet", "applying", "catching up"}, []chore{b.quiet, b.applying, b.catchingUp})
}

// measureControl times a Redis that is given no rows, while this process publishes to Freshet as it does for "applying".
// Whatever that adds to a lookup is added in the client or by the machine, and not by a host.
func (b *bench) measureControl(ctx context.Context) (err error) {
	peer, err := b.startRedis(ctx, "idle-redis")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, peer.Close()) }()
	return b.timeBeside(ctx, peer, []string{"idle Redis", "publishing"}, []chore{b.quiet, b.applying})
}

// timeBeside sets each chore against the first.
func (b *bench) timeBeside(ctx context.Context, reader traffic.Reader, names []string, chores []chore) error {
	pooled := make([]latencies, len(chores))
	for range b.Rounds {
		for i, begin := range chores {
			meanwhile, err := begin(ctx)
			if err != nil {
				return err
			}
			seen, err := b.timeLookups(ctx, reader, meanwhile)
			if err != nil {
				return fmt.Errorf("%s: %w", names[i], err)
			}
			pooled[i] = append(pooled[i], seen...)
			b.say("%-12s %v, memory %.3f", names[i], seen, b.memory(b.node.Usage().Resident))
			if err := b.rest(ctx); err != nil {
				return err
			}
		}
	}
	for i, name := range names {
		b.say("all rounds: %-12s %v: p99 is %.2f times quiet", name, pooled[i], float64(pooled[i].quantile(0.99))/float64(pooled[0].quantile(0.99)))
	}
	return nil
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
