package serving

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/redis"
	"github.com/larkfeed/freshet/lab/traffic"
)

const (
	// callers each send a lookup as soon as their last is answered.
	callers = 16
	// The two servers take turns this long, so that both meet the same noise.
	turnLength = 500 * time.Millisecond
)

// contender is a server, and what it has done in its turns.
type contender struct {
	*process.Process
	reader   traffic.Reader
	rows     int64
	cpu      time.Duration
	resident int64 // at most
}

func (c contender) rowsPerCoreSecond() float64 { return float64(c.rows) / c.cpu.Seconds() }

// measureCost compares the rows that the host and Redis serve for each second of their CPU, the kernel's included.
func (b *bench) measureCost(ctx context.Context) (err error) {
	peer, err := b.startRedis(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, peer.Close()) }()
	for _, batch := range []int{lookupRows, 5000} {
		for range b.Rounds {
			ours, theirs := contender{Process: b.node.Process, reader: b.host}, contender{Process: peer.Process, reader: peer}
			turns := max(b.Length/turnLength, 1)
			for range turns {
				if err := errors.Join(b.takeTurn(ctx, &ours, batch), b.takeTurn(ctx, &theirs, batch)); err != nil {
					return err
				}
			}
			describe := func(c contender) string {
				return fmt.Sprintf("%.2f (%.2f cores, memory %.3f)", c.rowsPerCoreSecond()/1e6, float64(c.cpu)/float64(turns*turnLength), b.memory(c.resident))
			}
			b.say("batches of %4d, million rows for each CPU second: Freshet %s, Redis %s: %.2f times",
				batch, describe(ours), describe(theirs), ours.rowsPerCoreSecond()/theirs.rowsPerCoreSecond())
		}
	}
	return nil
}

func (b *bench) takeTurn(ctx context.Context, c *contender, batch int) error {
	cpu, rows, end := c.Usage().CPU, b.model.checked.Load(), time.Now().Add(turnLength)
	var calls errgroup.Group
	for range callers {
		calls.Go(func() (err error) {
			for err == nil && time.Now().Before(end) {
				_, err = b.lookUp(ctx, c.reader, batch)
			}
			return err
		})
	}
	err := calls.Wait()
	usage := c.Usage()
	c.rows, c.cpu, c.resident = c.rows+b.model.checked.Load()-rows, c.cpu+usage.CPU-cpu, max(c.resident, usage.Resident)
	return err
}

// lookUp makes one lookup and checks it. It returns when the answer came.
func (b *bench) lookUp(ctx context.Context, reader traffic.Reader, batch int) (time.Time, error) {
	ids := b.model.draw(batch)
	answers, err := reader.Lookup(ctx, table, ids)
	came := time.Now()
	if err == nil {
		_, err = b.model.check(ids, answers)
	}
	return came, err
}

// startRedis starts Redis on the host's cores, with the same rows.
func (b *bench) startRedis(ctx context.Context) (peer *redis.Server, err error) {
	machine, err := b.network.AddMachine(b.node.Site)
	if err != nil {
		return nil, err
	}
	if err := b.cores.server.run(func() (err error) {
		peer, err = redis.Start(ctx, redis.Options{
			Name: "redis", Program: b.RedisServer, Scratch: b.scratch, Logs: b.Out, Machine: machine, Client: machine,
			Died: func(err error) { b.abort(fmt.Errorf("redis ended by itself: %w", err)) },
		})
		return err
	}); err != nil {
		return nil, err
	}
	for first := 0; first < b.model.rows(); first += publishRows {
		var writes []traffic.Write
		for id := uint64(first); id < uint64(min(first+publishRows, b.model.rows())); id++ {
			_, round := b.model.last(id)
			writes = append(writes, traffic.Write{ID: id, Value: value(id, round)})
		}
		if _, err := peer.Publish(ctx, table, writes); err != nil {
			return nil, errors.Join(err, peer.Close())
		}
	}
	return peer, nil
}
