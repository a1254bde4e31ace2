package serving

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/redis"
	"github.com/larkfeed/freshet/lab/traffic"
)

const (
	// callers each send a lookup as soon as their last is answered.
	callers = 16
	// The servers take turns this long, so that both meet the same noise.
	turnLength = 500 * time.Millisecond
)

// contender is a server, and what it has done in its turns.
type contender struct {
	*process.Process
	name     string
	reader   traffic.Reader
	rows     int64
	cpu      time.Duration
	resident int64 // at most
}

func (c contender) rowsPerCoreSecond() float64 { return float64(c.rows) / c.cpu.Seconds() }

// measureCost compares the rows that the host and Redis serve for each second of their CPU, the kernel's included.
func (b *bench) measureCost(ctx context.Context) (err error) {
	peer, err := b.startRedis(ctx, "redis")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, peer.Close()) }()
	contenders := []contender{{name: "Redis", Process: peer.Process, reader: peer}, {name: "Freshet", Process: b.node.Process, reader: b.host}}
	for i, node := range b.spares()[:len(b.Rivals)] {
		defer node.Kill()
		node.Command[0] = b.Rivals[i]
		rival, err := b.startSpare(ctx, node, b.cores.server)
		if err != nil {
			return err
		}
		defer rival.host.Close()
		contenders = append(contenders, contender{name: filepath.Base(b.Rivals[i]), Process: node.Process, reader: rival.host})
	}
	for _, batch := range b.Batches {
		for range b.Rounds {
			if err := b.contend(ctx, slices.Clone(contenders), batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// contend plays one round, and sets each contender against the first.
func (b *bench) contend(ctx context.Context, contenders []contender, batch int) error {
	turns := max(b.Length/turnLength, 1)
	for range turns {
		for i := range contenders {
			if err := b.takeTurn(ctx, &contenders[i], batch); err != nil {
				return err
			}
		}
	}
	for _, c := range contenders {
		b.say("batches of %4d, %-10s %.2f million rows for each CPU second, %.2f times Redis (%.2f cores, memory %.3f)", batch, c.name+":",
			c.rowsPerCoreSecond()/1e6, c.rowsPerCoreSecond()/contenders[0].rowsPerCoreSecond(), float64(c.cpu)/float64(turns*turnLength), b.memory(c.resident))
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

// startRedis starts Redis on the host's cores, with the same rows and the same TLS.
func (b *bench) startRedis(ctx context.Context, name string) (peer *redis.Server, err error) {
	machine, err := b.network.AddMachine(b.node.Site)
	if err != nil {
		return nil, err
	}
	asReader, err := b.cluster.Certs.Client("reader")
	if err != nil {
		return nil, err
	}
	if err := b.cores.server.Run(func() (err error) {
		peer, err = redis.Start(ctx, redis.Options{
			Name: name, Program: b.RedisServer, Scratch: b.scratch, Logs: b.Out, Machine: machine, Client: machine,
			Certs: b.cluster.Certs.Host(b.node.Site), TLS: asReader,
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
