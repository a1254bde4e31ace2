//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/client"
)

// Trainers are killed with requests on their way, and a successor under another name publishes their rows at once.
// Nothing reads the origin meanwhile: after any opening, a read would refuse those requests, and so hide what the scenario looks for.

// inheritedTable has rowsInherited rows for each kill. Nobody writes those again, so the end of the run shows who won them.
var inheritedTable = table{name: "inherited", format: "fp32", precision: "exact", dimension: 4, rows: 3000}

const rowsInherited = 30

func withInherited(l *layout) { l.inherited = true }

func killedTrainers(r *run) {
	r.originUnread.Store(true)
	defer r.originUnread.Store(false)
	ctx, cancel := context.WithCancel(context.Background())
	defer r.inBackground(func() { r.killTrainers(ctx) })()
	defer cancel()
	time.Sleep(length / 3)
	r.chaos(length/2, 5, []mischief{restart("origin"), freeze("origin")})
}

// A farTrainer is a Publisher whose bytes take some time to leave.
type farTrainer struct {
	*client.Publisher
	name            string
	epoch, sequence int
	delay           atomic.Int64
	isKilled        atomic.Bool
}

// openFarTrainer returns nil if ctx ends first.
func (r *run) openFarTrainer(ctx context.Context, name string, delay time.Duration) *farTrainer {
	t := &farTrainer{name: name}
	for err := errors.ErrUnsupported; err != nil; t.Publisher, err = client.NewPublisher(ctx, addresses(r.origins()), name, r.as("trainer"), client.Dialer(t.dial)) {
		if !sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
	t.epoch = r.opened(name)
	t.delay.Store(int64(delay))
	return t
}

func (t *farTrainer) submit(ctx context.Context, r *run, random *rand.Rand, rows []int32) (b *Batch, wait func() error) {
	t.sequence++
	b = &Batch{Writer: t.name, Epoch: t.epoch, Sequence: t.sequence}
	return b, r.submit(ctx, t.Publisher, b, change{table: r.model.indexOf(inheritedTable), writes: rows}, random, false)
}

func (r *run) killTrainers(ctx context.Context) {
	random, first := r.stream("kills"), r.model.tables[r.model.indexOf(inheritedTable)].first
	successor := r.openFarTrainer(ctx, "successor", 20*time.Millisecond)
	defer successor.Close()
	var burials sync.WaitGroup
	defer burials.Wait()
	kills := 0
	for ; kills < inheritedTable.rows/rowsInherited; kills++ {
		doomed := r.openFarTrainer(ctx, fmt.Sprint("killed-", kills), between(random, 0.05, 0.3))
		if doomed == nil {
			break
		}
		var rows []int32
		for i := range rowsInherited {
			rows = append(rows, int32(first+kills*rowsInherited+i))
		}
		var batches []*Batch
		for range 50 + random.IntN(20) {
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			b, wait := doomed.submit(ctx, r, random, slices.Clone(rows[:3]))
			batches = append(batches, b)
			burials.Go(func() { wait() })
			time.Sleep(15 * time.Millisecond)
		}
		doomed.isKilled.Store(true)
		killed := r.now()
		r.update(func(record *Record) {
			record.Faults["killed trainers"]++
			for _, b := range batches {
				b.Killed = killed
			}
		})
		_, wait := successor.submit(ctx, r, random, rows)
		wait()
		burials.Go(func() { doomed.Close() })
	}
	r.await("trainers are killed", "P116", 0, func() string {
		if kills < 10 {
			return fmt.Sprint("only ", kills, " were")
		}
		return ""
	})
}

func (t *farTrainer) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	far := &farConn{Conn: conn, trainer: t, parcels: make(chan parcel, 4096), closed: make(chan struct{})}
	go far.deliver()
	return far, nil
}

// A farConn delivers what was written before its trainer was killed, and nothing else, as the network does when a machine dies.
type farConn struct {
	net.Conn
	trainer *farTrainer
	parcels chan parcel
	closing sync.Once
	closed  chan struct{}
}

type parcel struct {
	bytes []byte
	due   time.Time
}

func (c *farConn) Write(bytes []byte) (int, error) {
	if c.trainer.isKilled.Load() {
		return len(bytes), nil
	}
	select {
	case c.parcels <- parcel{slices.Clone(bytes), time.Now().Add(time.Duration(c.trainer.delay.Load()))}:
		return len(bytes), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *farConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return nil
}

func (c *farConn) deliver() {
	defer c.Conn.Close()
	for {
		select {
		case p := <-c.parcels:
			time.Sleep(time.Until(p.due))
			c.Conn.Write(p.bytes) // A read has any error.
		case <-c.closed:
			if len(c.parcels) == 0 {
				return
			}
		}
	}
}
