package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

const (
	rowsInTable  = 1500
	rowsInBatch  = 150
	layers       = 2
	layerWeights = 5000
)

type rowName struct {
	table string
	id    uint64
}

type state struct {
	version uint64
	value   []byte // nil once deleted
}

// trainer creates, nudges and deletes rows of every table, and remembers all that it published.
type trainer struct {
	publisher *client.Publisher
	random    *rand.Rand
	weights   map[rowName][]float32
	bytes     int // published so far

	// mutex is held from before a publish until it is in the history, so a
	// reader that holds it knows of every version that it may have been served.
	mutex   sync.Mutex
	history map[rowName][]state
}

func newTrainer(publisher *client.Publisher) *trainer {
	return &trainer{
		publisher: publisher, random: rand.New(rand.NewPCG(1, 2)),
		weights: map[rowName][]float32{}, history: map[rowName][]state{},
	}
}

// idOf spreads row numbers over all 64 bits, and includes both extremes.
func idOf(number int) uint64 {
	if number == 1 {
		return 1<<64 - 1
	}
	return uint64(number) * 0x9e3779b97f4a7c15
}

// step publishes a batch to each table.
func (t *trainer) step(ctx context.Context) error { return t.change(ctx, rowsInBatch) }

// change publishes so many rows of each sparse table, and one dense layer.
func (t *trainer) change(ctx context.Context, count int) error {
	for _, table := range t.publisher.Tables() {
		rows, changed, dimension := rowsInTable, count, table.Dimension
		if dimension == 0 {
			rows, changed, dimension = layers, 1, layerWeights+t.random.IntN(100)
		}
		batch := client.Batch{Table: table.Name}
		for _, number := range t.random.Perm(rows)[:changed] {
			name := rowName{table.Name, idOf(number)}
			if t.random.IntN(10) == 0 {
				delete(t.weights, name)
				batch.Deletes = append(batch.Deletes, name.id)
			} else {
				batch.IDs = append(batch.IDs, name.id)
				batch.Values = client.Encode(batch.Values, table.Format, t.nudge(name, dimension))
			}
		}
		if err := t.publish(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (t *trainer) nudge(name rowName, dimension int) []float32 {
	weights, size := t.weights[name], 0.002
	if len(weights) != dimension {
		weights, size = make([]float32, dimension), 0.1
		t.weights[name] = weights
	}
	for i := range weights {
		weights[i] += float32(size * t.random.NormFloat64())
	}
	return weights
}

func (t *trainer) publish(ctx context.Context, batch client.Batch) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	versions, err := t.publisher.Publish(ctx, batch)
	if err != nil {
		return err
	}
	t.bytes += len(batch.Values)
	for i, id := range append(batch.IDs, batch.Deletes...) {
		name, published := rowName{batch.Table, id}, state{version: versions[i]}
		if i < len(batch.IDs) {
			width := len(batch.Values) / len(batch.IDs)
			published.value = batch.Values[i*width:][:width]
		}
		if last := t.latest(name).version; published.version <= last {
			return fmt.Errorf("%v was acknowledged at version %d, after %d", name, published.version, last)
		}
		t.history[name] = append(t.history[name], published)
	}
	return nil
}

func (t *trainer) latest(name rowName) state {
	if states := t.history[name]; len(states) > 0 {
		return states[len(states)-1]
	}
	return state{}
}

// checkPublished fails unless an answer is the row exactly as it stood at the version given.
func (t *trainer) checkPublished(name rowName, answer state) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var then state
	for _, published := range t.history[name] {
		if published.version <= answer.version {
			then = published
		}
	}
	if !bytes.Equal(answer.value, then.value) || answer.value != nil && answer.version != then.version {
		return fmt.Errorf("%v was served with %d bytes at version %d, which was never published", name, len(answer.value), answer.version)
	}
	return nil
}

// checkHost fails unless a host holds its share of the latest rows, bit for bit, and nothing else.
func (t *trainer) checkHost(ctx context.Context, address string, as grpc.DialOption) error {
	host, err := client.DialHost(ctx, address, as)
	if err != nil {
		return err
	}
	defer host.Close()
	seen := map[rowName]bool{}
	for _, table := range host.Tables() {
		for page, err := range host.Scan(ctx, table.Name) {
			if err != nil {
				return err
			}
			for i, id := range page.IDs {
				name := rowName{table.Name, id}
				want := t.latest(name)
				if seen[name] || !host.Holds(name.table, id) || page.Versions[i] != want.version || !bytes.Equal(page.Value(i), want.value) {
					return fmt.Errorf("%s has %v at version %d, and the trainer at %d", host.Name(), name, page.Versions[i], want.version)
				}
				seen[name] = true
			}
		}
	}
	for name := range t.history {
		if !seen[name] && t.latest(name).value != nil && host.Holds(name.table, name.id) {
			return fmt.Errorf("%s lacks %v", host.Name(), name)
		}
	}
	return nil
}

// awaitEqual waits until every node that serves, relays included, is bit-equal to a trainer that has stopped.
func (c cluster) awaitEqual(t *trainer) {
	c.t.Helper()
	for region := range c.Relays {
		c.awaitEqualOn(t, c.Serving(region))
	}
}

func (c cluster) awaitEqualOn(t *trainer, nodes []*local.Process) {
	c.t.Helper()
	for _, address := range local.Addresses(nodes) {
		c.await(func() error { return t.checkHost(c.ctx, address, c.As(trust.Reader)) })
	}
}

// inBackground repeats work until the returned function is called. An error fails the test.
func (c cluster) inBackground(work func() error) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			if err := work(); err != nil {
				c.t.Error(err)
				return
			}
			select {
			case <-stopping:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	stop = sync.OnceFunc(func() { close(stopping); <-stopped })
	c.t.Cleanup(stop)
	return stop
}

// ranker looks up rows, and holds every answer to the promises.
type ranker struct {
	reader   *client.Reader
	trainer  *trainer
	versions map[string]map[rowName]uint64 // the highest that each host has served
	found    int
}

func newRanker(reader *client.Reader, trainer *trainer) *ranker {
	return &ranker{reader: reader, trainer: trainer, versions: map[string]map[rowName]uint64{}}
}

// step looks up some rows of each table. Every one must be answered.
func (r *ranker) step(ctx context.Context) error {
	var answers []*client.Rows
	for _, table := range r.reader.Tables() {
		ids := []uint64{idOf(0), idOf(1)}
		for range min(table.Dimension, 1) * 50 {
			ids = append(ids, idOf(rand.IntN(rowsInTable)))
		}
		rows, err := r.reader.Lookup(ctx, table.Name, ids)
		if err != nil {
			return err
		}
		answers = append(answers, rows)
	}
	var failure error
	for _, rows := range answers {
		failure = errors.Join(failure, r.check(rows))
	}
	return failure
}

func (r *ranker) check(rows *client.Rows) error {
	for i, id := range rows.IDs {
		name, host := rowName{rows.Table.Name, id}, rows.Hosts[i]
		if err := r.trainer.checkPublished(name, state{rows.Versions[i], rows.Value(i)}); err != nil {
			return fmt.Errorf("%s: %w", host, err)
		}
		if r.versions[host] == nil {
			r.versions[host] = map[rowName]uint64{}
		}
		if before := r.versions[host][name]; rows.Versions[i] < before {
			return fmt.Errorf("%s: %v went back from version %d to %d", host, name, before, rows.Versions[i])
		}
		r.versions[host][name] = rows.Versions[i]
		if rows.Found[i] {
			r.found++
		}
	}
	return nil
}
