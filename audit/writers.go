//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// startWriters starts two trainers with the Go client, and one that speaks gRPC itself. All three write the same rows.
func (r *run) startWriters() {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	writers.Go(func() { r.train(ctx, "replaced", 10, 40) })
	writers.Go(func() { r.train(ctx, "lasting", 3600, 3600) })
	writers.Go(func() { r.trainByHand(ctx, "by-hand") })
	if r.layout.careless {
		writers.Go(func() { r.trainCarelessly(ctx, "careless") })
	}
	if r.layout.guards {
		writers.Go(func() { r.trainWildly(ctx) })
	}
	if r.layout.expiry {
		writers.Go(func() { r.trainSeldom(ctx) })
	}
	if r.layout.ads {
		writers.Go(func() { r.trainAds(ctx) })
	}
	if r.python != nil {
		writers.Go(func() { r.trainInPython(ctx, "python") })
	}
	r.stopWriters = func() { cancel(); writers.Wait() }
}

// A change is a batch that has not been sent: rows to write, and then rows to delete.
type change struct {
	table           int
	writes, deletes []int32
}

func (r *run) nextChange(random *rand.Rand) change {
	table := pick(random, []int{exactTable, exactTable, exactTable, exactTable, stepTable, autoTable, autoTable})
	if random.IntN(6000+r.layout.layer/50) < r.layout.load {
		layer := r.model.draw(random, denseTable, 1)
		if random.IntN(6) == 0 {
			return change{denseTable, nil, layer}
		}
		return change{denseTable, layer, nil}
	}
	if r.layout.sparse > 0 && random.IntN(20) == 0 {
		if c, any := r.sparseChange(random); any {
			return c
		}
	}
	if table == stepTable && r.dropping.Load() {
		table = exactTable
	}
	rows := r.model.draw(random, table, 1+(10+random.IntN(160))*r.layout.load/100)
	deletes := min(len(rows)-1, random.IntN(3))
	c := change{table, rows[deletes:], slices.Clone(rows[:deletes])}
	if table == exactTable && random.IntN(4) == 0 {
		if buried := int(r.buried.Add(1)); buried <= graveyard {
			c.deletes = append(c.deletes, int32(r.model.tables[exactTable].rows-buried))
		}
	}
	return c
}

// note puts a batch in the record, before it is sent.
func (r *run) note(b *Batch, c change, values []byte) (index int) {
	b.Rows = slices.Concat(c.writes, c.deletes)
	b.Hashes = make([]uint64, len(b.Rows))
	for i := range c.writes {
		width := len(values) / len(c.writes)
		b.Hashes[i] = hash(values[i*width : (i+1)*width])
	}
	b.Sent, b.Done = r.now(), never
	r.update(func(record *Record) { index, record.Batches = len(record.Batches), append(record.Batches, b) })
	return index
}

func (r *run) finish(b *Batch, versions []uint64, err error) {
	done := r.now()
	r.update(func(*Record) {
		b.Done, b.Versions = done, versions
		if err != nil {
			b.Err = err.Error()
			b.Fenced = errors.Is(err, client.ErrFenced) || status.Code(err) == codes.FailedPrecondition
		}
	})
	if err == nil {
		r.acknowledged.Store(b.Writer, b.Sent)
	}
}

// opened records that a writer has a new epoch, and returns the epoch's number in the record.
func (r *run) opened(writer string) (epoch int) {
	done := r.now()
	r.update(func(record *Record) {
		epoch = len(record.Opens)
		record.Opens = append(record.Opens, Open{writer, epoch, done})
	})
	return epoch
}

// submit sends a change through a Publisher, and returns a function that waits for the outcome.
func (r *run) submit(ctx context.Context, p *client.Publisher, b *Batch, c change, random *rand.Rand, bulk bool) (wait func() error) {
	batch := client.Batch{Table: r.model.tables[c.table].name, IDs: r.model.ids(c.writes), Deletes: r.model.ids(c.deletes), Bulk: bulk, Paced: bulk}
	for _, row := range c.writes {
		batch.Weights = append(batch.Weights, r.model.train(random, row)...)
		if r.layout.odd {
			batch.Importance = append(batch.Importance, pick(random, []float32{0, 0, 1, math.SmallestNonzeroFloat32, math.MaxFloat32}))
		}
	}
	return r.submitBatch(ctx, p, b, c, batch)
}

// submitBatch is submit for a change whose weights have been chosen.
func (r *run) submitBatch(ctx context.Context, p *client.Publisher, b *Batch, c change, batch client.Batch) (wait func() error) {
	batch, err := p.Round(ctx, batch)
	if err != nil {
		return func() error { return err }
	}
	r.note(b, c, batch.Values)
	receipt, err := p.Submit(ctx, batch)
	return func() error {
		var versions []uint64
		if err == nil {
			versions, err = receipt.Wait()
		}
		r.finish(b, versions, err)
		return err
	}
}

// isLoaded says whether a table's ith row is in the first load.
func isLoaded(i int) bool { return i%50 != 49 }

// load publishes the whole model, apart from a few rows that start out absent.
func (r *run) load() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	p := get(client.NewPublisher(ctx, addresses(r.origins()), "loader", r.as("trainer")))
	defer p.Close()
	epoch, random, sequence := r.opened("loader"), r.stream("loader"), 0
	for index, t := range r.model.tables[:r.model.listed.Load()] {
		var rows []int32
		for i := range t.rows {
			if isLoaded(i) {
				rows = append(rows, int32(t.first+i))
			}
		}
		size := 2000
		if t.dimension == 0 {
			size = 1
		}
		for chunk := range slices.Chunk(rows, size) {
			sequence++
			must(r.submit(ctx, p, &Batch{Writer: "loader", Epoch: epoch, Sequence: sequence}, change{index, chunk, nil}, random, true)())
		}
	}
	r.loadBallast(p)
}

// train replaces its trainer after so many seconds, or when it fails. The one that was replaced goes on until it is fenced.
func (r *run) train(ctx context.Context, writer string, least, most float64) {
	random := r.stream(writer)
	var trainers sync.WaitGroup
	defer trainers.Wait()
	for ctx.Err() == nil {
		p, err := client.NewPublisher(ctx, addresses(r.origins()), writer, r.as("trainer"))
		if err != nil {
			sleep(ctx, 200*time.Millisecond)
			continue
		}
		epoch, own := r.opened(writer), rand.New(rand.NewPCG(random.Uint64(), 0))
		life, end := context.WithCancel(ctx)
		trainers.Go(func() { r.trainUntilFenced(life, end, p, writer, epoch, own) })
		sleep(life, between(random, least, most))
	}
}

func (r *run) trainUntilFenced(ctx context.Context, end func(), p *client.Publisher, writer string, epoch int, random *rand.Rand) {
	defer p.Close()
	var waiting sync.WaitGroup
	defer waiting.Wait()
	window := make(chan struct{}, 200) // More than the 64 publishes that a group remembers.
	for sequence := 1; sleep(ctx, 50*time.Millisecond); sequence++ {
		window <- struct{}{}
		b := &Batch{Writer: writer, Epoch: epoch, Sequence: sequence, Impatient: random.IntN(40) == 0}
		timeout := time.Hour
		if b.Impatient {
			timeout = time.Duration(1+random.IntN(30)) * time.Millisecond
		}
		call, cancel := context.WithTimeout(ctx, timeout)
		wait := r.submit(call, p, b, r.nextChange(random), random, false)
		waiting.Go(func() {
			defer cancel()
			if err := wait(); err != nil && !b.Impatient {
				if ctx.Err() == nil && !isRolledBack(err) && (writer == "lasting" || !errors.Is(err, client.ErrFenced)) {
					r.logf("%s: %v", writer, err)
				}
				end()
			}
			<-window
		})
	}
}

// A step is one batch of a writer that has a table to itself.
type step struct {
	rows      []int32
	weights   []float32
	forbidden []int32 // See Batch.Forbidden.
}

// healthyStep trains some rows as the usual writers do.
func (r *run) healthyStep(random *rand.Rand, rows []int32) step {
	s := step{rows: rows}
	for _, row := range rows {
		s.weights = append(s.weights, r.model.train(random, row)...)
	}
	return s
}

// trainInSteps publishes one step at a time to a table, and tells next whether the last was acknowledged.
// It replaces its Publisher after any error but a guard's.
func (r *run) trainInSteps(ctx context.Context, writer string, table int, next func(lastSucceeded bool) step) {
	for sleep(ctx, 200*time.Millisecond) {
		p, err := client.NewPublisher(ctx, addresses(r.origins()), writer, r.as("trainer"))
		if err != nil {
			continue
		}
		epoch := r.opened(writer)
		for sequence := 1; sleep(ctx, 100*time.Millisecond); sequence++ {
			s := next(sequence > 1 && err == nil)
			b := &Batch{Writer: writer, Epoch: epoch, Sequence: sequence, Forbidden: s.forbidden}
			batch := client.Batch{Table: r.model.tables[table].name, IDs: r.model.ids(s.rows), Weights: s.weights}
			err = r.submitBatch(ctx, p, b, change{table: table, writes: s.rows}, batch)()
			if err != nil && !isGuardRefusal(err.Error()) {
				break
			}
		}
		p.Close()
	}
}

// trainByHand sends stamped publishes to any origin node. It gives up on a call early, and tries another node.
// It also sends acknowledged batches again, and new ones under an epoch that it has replaced.
func (r *run) trainByHand(ctx context.Context, writer string) {
	random := r.stream(writer)
	conns := map[*node]*grpc.ClientConn{}
	clients := map[*node]*plainClient{}
	anyNode := func() *plainClient {
		n := pick(random, r.origins())
		if conns[n] == nil {
			conns[n] = r.dial(n, "trainer", "origin")
			clients[n] = &plainClient{PublishServiceClient: freshetv1.NewPublishServiceClient(conns[n])}
		}
		return clients[n]
	}
	defer func() {
		for _, conn := range conns {
			conn.Close()
		}
	}()
	publish := func(request *freshetv1.PublishRequest) ([]uint64, error) {
		call, cancel := context.WithTimeout(ctx, pick(random, []time.Duration{3, 300, 1000, 1000})*time.Millisecond)
		defer cancel()
		return anyNode().publish(call, request.Rows, request.Stamp)
	}
	type epoch struct {
		real             uint64
		number, sequence int
	}
	prepare := func(e *epoch) (*freshetv1.PublishRequest, *Batch, int) {
		c := r.nextChange(random)
		t := r.model.tables[c.table]
		rows := &freshetv1.Rows{Table: t.name, Ids: r.model.ids(c.writes), Deletes: r.model.ids(c.deletes)}
		var grid client.Grid
		if c.table == stepTable || c.table == autoTable {
			grid.Step = 1.0 / 128
		}
		for i, row := range c.writes {
			rows.Values = grid.Encode(rows.Values, t.encoding(), rows.Ids[i], r.model.train(random, row))
		}
		e.sequence++
		b := &Batch{Writer: writer, Epoch: e.number, Sequence: e.sequence, Impatient: true}
		stamp := &freshetv1.Stamp{Writer: writer, Epoch: e.real, Sequence: uint64(e.sequence)}
		return &freshetv1.PublishRequest{Rows: rows, Stamp: stamp}, b, r.note(b, c, rows.Values)
	}

	var replaced *epoch
	for sleep(ctx, 100*time.Millisecond) {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		opened, err := anyNode().OpenWriter(call, &freshetv1.OpenWriterRequest{Writer: writer})
		cancel()
		if err != nil {
			continue
		}
		current := &epoch{real: opened.Epoch, number: r.opened(writer)}
		var requests []*freshetv1.PublishRequest
		var indexes []int
		for range 50 + random.IntN(100) {
			if replaced != nil && (current.sequence == 0 || random.IntN(10) == 0) {
				request, b, _ := prepare(replaced)
				versions, err := publish(request)
				r.finish(b, versions, err)
			}
			request, b, index := prepare(current)
			versions, err := publish(request)
			for retriable(err) && sleep(ctx, 20*time.Millisecond) {
				versions, err = publish(request)
			}
			r.finish(b, versions, err)
			if err != nil || !sleep(ctx, 100*time.Millisecond) {
				break
			}
			requests, indexes = append(requests, request), append(indexes, index)
			i := len(requests) - 1 - random.IntN(min(len(requests), 40))
			if versions, err := publish(requests[i]); err == nil {
				repeat := Repeat{indexes[i], r.now(), versions}
				r.update(func(record *Record) { record.Repeats = append(record.Repeats, repeat) })
			}
		}
		replaced = current
	}
}

// trainCarelessly sends publishes to any origin node, each once, without waiting for the one before. One in five is malformed
// in its last row, and others lack their stamp or expiry. Those are left out of the record, so no row of them may ever be seen.
func (r *run) trainCarelessly(ctx context.Context, writer string) {
	random := r.stream(writer)
	var nodes []*plainClient
	for _, n := range r.origins() {
		conn := r.dial(n, "trainer", "origin")
		defer conn.Close()
		nodes = append(nodes, &plainClient{PublishServiceClient: freshetv1.NewPublishServiceClient(conn)})
	}
	var opened *freshetv1.OpenWriterResponse
	for opened == nil {
		if !sleep(ctx, 100*time.Millisecond) {
			return
		}
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		opened, _ = pick(random, nodes).OpenWriter(call, &freshetv1.OpenWriterRequest{Writer: writer})
		cancel()
	}
	epoch := r.opened(writer)
	var calls sync.WaitGroup
	defer calls.Wait()
	for sequence := 1; sleep(ctx, 30*time.Millisecond); sequence++ {
		t, drawn := r.model.tables[exactTable], r.model.draw(random, exactTable, 2+random.IntN(20))
		if len(drawn) < 2 {
			continue
		}
		c := change{exactTable, drawn[1:], drawn[:1]}
		rows := &freshetv1.Rows{Table: t.name, Ids: r.model.ids(c.writes), Deletes: r.model.ids(c.deletes)}
		for i, row := range c.writes {
			rows.Values = client.Grid{}.Encode(rows.Values, t.encoding(), rows.Ids[i], r.model.train(random, row))
		}
		var b *Batch
		stamp := &freshetv1.Stamp{Writer: writer, Epoch: opened.Epoch, Sequence: uint64(sequence)}
		expires := true
		switch random.IntN(15) {
		case 0:
			rows.Values = rows.Values[:len(rows.Values)-1]
		case 1:
			rows.Deletes = append(rows.Deletes, rows.Ids[len(rows.Ids)-1])
		case 2: // Every float in the row, and an int8 row's scale, is a NaN.
			for i := len(rows.Values) - len(rows.Values)/len(rows.Ids); i < len(rows.Values); i++ {
				rows.Values[i] = 0xff
			}
		case 3:
			stamp = nil
		case 4:
			expires = false
		default:
			b = &Batch{Writer: writer, Epoch: epoch, Sequence: sequence, Impatient: true}
			r.note(b, c, rows.Values)
		}
		node, timeout := pick(random, nodes), pick(random, []time.Duration{3, 1000, 10000})*time.Millisecond
		calls.Go(func() {
			call, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			var versions []uint64
			var err error
			if expires {
				versions, err = node.publish(call, rows, stamp)
			} else {
				_, err = node.Publish(call, &freshetv1.PublishRequest{Rows: rows, Stamp: stamp})
			}
			if b != nil {
				r.finish(b, versions, err)
			} else if err == nil {
				r.await("a malformed publish is refused", "P15", 0, func() string { return "it was acknowledged" })
			}
		})
	}
}

// drop drops a retired table in one group. Each try is in the record as a delete of all those rows.
func (r *run) drop(table, group int) {
	var rows []int32
	for p := group; p < partitions; p += r.layout.groups {
		rows = append(rows, r.model.cells[table][p]...)
	}
	r.await("a table is dropped", "P47", 90*time.Second, func() (problem string) {
		for _, n := range r.origins() {
			conn := r.dial(n, "operator", "origin")
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			b := &Batch{Writer: fmt.Sprint("drop at ", r.now()), Impatient: true}
			r.note(b, change{table, nil, rows}, nil)
			response, err := freshetv1.NewTableServiceClient(conn).Drop(ctx, &freshetv1.DropRequest{Table: r.model.tables[table].name, Group: uint32(group)})
			cancel()
			conn.Close()
			if err == nil {
				r.finish(b, slices.Repeat([]uint64{response.Version}, len(rows)), nil)
				return ""
			}
			r.finish(b, nil, errors.New(err.Error()))
			problem += err.Error()
		}
		return problem
	})
}

func retriable(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted || code == codes.Canceled
}

// flood writes 75 of the extra table's ids in each period, until it is stopped. Those rows only fill the links or the logs: no checker reads them.
func (r *run) flood(ids uint64, period time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	p := get(client.NewPublisher(ctx, addresses(r.origins()), "flood", r.as("trainer")))
	wait := r.inBackground(func() {
		const rows = 75
		batch := client.Batch{Table: "extra", IDs: make([]uint64, rows), Weights: make([]float32, rows*r.layout.extraTable)}
		for next, ticks := uint64(0), time.Tick(period); ctx.Err() == nil; <-ticks {
			for i := range batch.IDs {
				batch.IDs[i], next = next%ids, next+1
			}
			p.Publish(ctx, batch)
		}
	})
	return func() { cancel(); wait(); p.Close() }
}
