//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// switchingSite is the region that changes releases. The base release stays live in the others, so that its writers may go on.
const switchingSite = 1

func releases(r *run) { r.switchReleases(r.random, func() { chaos(r) }) }

// switchReleases follows docs/releases.md, beside some other work. The usual Readers stay with the base release, and are checked as in any run.
func (r *run) switchReleases(random *rand.Rand, meanwhile func()) {
	ctx, stop := context.WithCancel(r.ctx)
	var rankers sync.WaitGroup
	defer rankers.Wait()
	defer stop()
	reader := get(client.NewReader(ctx, addresses(r.find(switchingSite, "relay")), r.as("reader")))
	rankers.Go(func() { r.rankInReleases(ctx, reader) })
	for _, n := range r.find(anySite) {
		if n.serves() {
			rankers.Go(func() { r.probeReleases(ctx, n) })
		}
	}
	defer r.inBackground(meanwhile)()

	r.hasReleases.Store(true)
	command := func(args ...string) bool {
		r.fault("release-"+args[0], args[1:])
		return r.insist("P88", append([]string{"release"}, args...)...)
	}
	load := func(name string) bool {
		return command("create", name) && r.fillRelease(name) && command("complete", name)
	}
	promote := func(name string) bool {
		began := r.now()
		r.update(func(record *Record) { record.Promotions = append(record.Promotions, Promotion{name, began}) })
		return command("promote", name, "--region", sites[switchingSite], "--when-ready") && r.awaitLive(name)
	}
	steps := []struct {
		do      func(name string) bool
		release string
	}{
		{load, "v2"}, {promote, "v2"}, {promote, baseRelease}, {promote, "v2"}, {load, "v3"}, {promote, "v3"},
	}
	for _, step := range steps {
		if !step.do(step.release) {
			return
		}
		time.Sleep(between(random, 0, 6))
	}
	if !command("retire", "v2", "--force") {
		return
	}
	r.await("lookups of a retired release fail", "P88", limit, func() string {
		call, cancel := context.WithTimeout(ctx, 3*second)
		defer cancel()
		q := query{exactTable, []int32{0}}
		if _, err := r.lookUpInGo(call, reader.InRelease("v2"), q); err == nil {
			return "v2 is still served"
		}
		if _, err := r.lookUpInGo(call, reader.Live(), q); err != nil {
			return "so do those of the live one: " + err.Error()
		}
		return ""
	})
}

// withRelease returns the name by which a host gives a table's rows, whichever release is live. An earlier program may not know "@base".
func (r *run) withRelease(table string) string {
	if r.layout.earlier || strings.Contains(table, "@") {
		return table
	}
	return table + "@" + baseRelease
}

// fillRelease publishes a paced load to a release. It has every id of the model, with new values.
func (r *run) fillRelease(name string) (filled bool) {
	ctx, cancel := context.WithTimeout(r.ctx, length+limit)
	defer cancel()
	retry := func(what string, do func() error) bool {
		return r.await(what+" for "+name, "P88", length+limit, func() string {
			if err := do(); err != nil {
				r.logf("%s: %v", what, err)
				return err.Error()
			}
			return ""
		})
	}
	var publisher *client.Publisher
	if !retry("a writer is opened", func() (err error) {
		publisher, err = client.NewPublisher(ctx, addresses(r.origins()), "loader-"+name, r.as("trainer"))
		return err
	}) {
		return false
	}
	defer publisher.Close()

	var batches []client.Batch
	round := func() (err error) {
		batches, err = r.drawRelease(ctx, publisher, name)
		return err
	}
	publishTheRest := func() error {
		origin, err := client.DialOrigin(ctx, addresses(r.origins()), r.as("trainer"))
		if err != nil {
			return err
		}
		defer origin.Close()
		load, err := origin.BeginLoad(ctx, client.LoadOptions{Name: name})
		if err != nil {
			return err
		}
		defer load.End()
		for ; len(batches) > 0; batches = batches[1:] {
			for part, err := range load.Parts(ctx, batches[0]) {
				if err == nil {
					_, err = publisher.Publish(ctx, part)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	}
	return retry("the rows are rounded", round) && retry("the rows are published", publishTheRest)
}

// drawRelease returns all rows of a release, rounded, and puts them in the record.
func (r *run) drawRelease(ctx context.Context, publisher *client.Publisher, name string) (batches []client.Batch, err error) {
	random := r.stream("release " + name)
	release := Release{name, map[int32]uint64{}}
	for _, t := range r.model.tables {
		rowsInBatch, weightsInRow := 500, t.dimension
		if t.dimension == 0 {
			rowsInBatch, weightsInRow = 1, r.layout.layer
		}
		var rows []int32
		for i := range t.rows {
			rows = append(rows, int32(t.first+i))
		}
		for chunk := range slices.Chunk(rows, rowsInBatch) {
			batch := client.Batch{Table: t.name + "@" + name, IDs: r.model.ids(chunk)}
			for range len(chunk) * weightsInRow {
				batch.Weights = append(batch.Weights, float32(random.NormFloat64()))
			}
			batch, err = publisher.Round(ctx, batch)
			if err != nil {
				return nil, err
			}
			for i, value := range split(batch.Values, nil, len(chunk)) {
				release.Hashes[chunk[i]] = hash(value)
			}
			batches = append(batches, batch)
		}
	}
	r.update(func(record *Record) { record.Releases = append(record.Releases, release) })
	return batches, nil
}

// anyRelease draws a release that has been created, whatever its state is now.
func (r *run) anyRelease(random *rand.Rand) (name string) {
	name = baseRelease
	r.update(func(record *Record) {
		if len(record.Releases) > 0 {
			name = pick(random, record.Releases).Name
		}
	})
	return name
}

// rankInReleases makes requests of two lookups each. Most follow the live release, and one in four tries another, as a canary does.
func (r *run) rankInReleases(ctx context.Context, reader *client.Reader) {
	random := r.stream("ranker of releases")
	draw := func(table int) query { return query{table, r.model.draw(random, table, 20)} }
	for sleep(ctx, 50*time.Millisecond) {
		request, view := Request{Ranker: "a Reader", Live: true}, reader.Live()
		if random.IntN(4) == 0 {
			request.Live, view = false, reader.InRelease(r.anyRelease(random))
		}
		request.Release = view.Release()
		for _, queries := range [][]query{{draw(exactTable), draw(denseTable), draw(stepTable)}, {draw(autoTable)}} {
			call, cancel := context.WithTimeout(ctx, second/2)
			results, _ := r.lookUpInGo(call, view, queries...)
			cancel()
			for n, q := range queries {
				for i := range q.rows {
					if s, host := q.seenIn(results[n], i); host != "" {
						request.Rows = append(request.Rows, s)
					}
				}
			}
			sleep(ctx, 50*time.Millisecond) // So that a switch often falls within a request.
		}
		r.requested(request)
	}
}

// probeReleases asks one host for rows of any release, also while a Reader would know better than to ask.
func (r *run) probeReleases(ctx context.Context, n *node) {
	var l line
	random := r.stream("releases at " + n.name)
	for sleep(ctx, 50*time.Millisecond) {
		request := Request{Ranker: "a caller of " + n.name, Release: r.anyRelease(random)}
		if request.Release == baseRelease || !l.connect(r, n, "reader", "host") {
			continue
		}
		table := random.IntN(denseTable)
		cell := r.model.cells[table][pick(random, n.shard.partitions())]
		rows := []int32{cell[0], pick(random, cell), cell[len(cell)-1]}
		call, cancel := context.WithTimeout(ctx, second)
		response, err := freshetv1.NewLookupServiceClient(l).Lookup(call,
			&freshetv1.LookupRequest{Table: r.model.tables[table].name + "@" + request.Release, Ids: r.model.ids(rows)})
		cancel()
		if err != nil {
			continue
		}
		for i, value := range split(response.Values, nil, len(rows)) {
			s := Seen{Row: rows[i], Version: response.Versions[i]}
			if response.Found[i] {
				s.Hash = hash(value)
			}
			request.Rows = append(request.Rows, s)
		}
		r.requested(request)
	}
}

func (r *run) requested(request Request) {
	request.Got = r.now()
	r.update(func(record *Record) { record.Requests = append(record.Requests, request) })
}

// awaitLive waits until the ranker has followed a promotion, and got rows. The faults may keep it from that for as long as they last.
func (r *run) awaitLive(name string) bool {
	return r.await("the ranker reads "+name, "P87", length+limit, func() (missing string) {
		missing = "it does not"
		r.update(func(record *Record) {
			for _, request := range slices.Backward(record.Requests) {
				if request.Live {
					if request.Release == name && len(request.Rows) > 0 {
						missing = ""
					}
					return
				}
			}
		})
		return missing
	})
}
