//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// The ballast is a table of narrow rows, too many to ask every host for every second. A sample of them is in the model,
// and so before every checker. The others have ids from firstBallast up, are written once, and are counted by scans.
const (
	ballastSample = 4000
	firstBallast  = 1 << 32
)

func (r *run) ballastIDs(keep func(i int) bool) (ids []uint64) {
	for i := range r.layout.ballast {
		if keep(i) {
			ids = append(ids, firstBallast+uint64(i))
		}
	}
	return ids
}

func (r *run) loadBallast(p *client.Publisher) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	for ids := range slices.Chunk(r.ballastIDs(func(int) bool { return true }), 100_000) {
		get(p.Publish(ctx, client.Batch{Table: "ballast", IDs: ids, Weights: make([]float32, len(ids)), Bulk: true, Paced: true}))
	}
}

// deleteBallast deletes, in one batch, the rows whose number modulo 16 is in a range.
func (r *run) deleteBallast(from, to int) {
	r.fault("bulk-delete", to-from, "sixteenths")
	doomed := func(i int) bool { return i%16 >= from && i%16 < to }
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	p := get(client.NewPublisher(ctx, addresses(r.origins()), "expiry", r.as("trainer")))
	defer p.Close()
	c := change{table: ballastTable}
	for i := range ballastSample {
		if doomed(i) {
			c.deletes = append(c.deletes, int32(r.model.tables[ballastTable].first+i))
		}
	}
	b := &Batch{Writer: "expiry", Epoch: r.opened("expiry"), Impatient: true}
	r.note(b, c, nil)
	versions, err := p.Publish(ctx, client.Batch{Table: "ballast", Deletes: append(r.model.ids(c.deletes), r.ballastIDs(doomed)...)})
	must(err)
	r.finish(b, versions[:len(c.deletes)], nil)
}

// countBallast scans each host once it is ready, more than a bound after the last delete. It must have just the rows from the given sixteenth up.
func (r *run) countBallast(kept int) {
	want := len(r.ballastIDs(func(i int) bool { return i%16 >= kept }))
	for _, n := range slices.DeleteFunc(r.find(anySite), func(n *node) bool { return !n.serves() }) {
		var count Count
		scanned := r.await(n.name+" is scanned", "P22", limit, func() string {
			conn := r.dial(n, "reader", "host")
			defer conn.Close()
			count = Count{Host: n.host, Sent: r.now(), Missing: want}
			ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
			defer cancel()
			for request := (&freshetv1.ScanRequest{Table: "ballast"}); ; {
				page, err := freshetv1.NewLookupServiceClient(conn).Scan(ctx, request)
				if err != nil {
					return fmt.Sprint(err)
				}
				for _, id := range page.Ids {
					if i := id - firstBallast; i < uint64(r.layout.ballast) && int(i%16) < kept {
						count.Deleted++
					} else if i < uint64(r.layout.ballast) {
						count.Missing--
					}
				}
				if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
					return ""
				}
			}
		})
		if scanned {
			r.update(func(record *Record) { record.Counts = append(record.Counts, count) })
		}
	}
}

// bulkDelete deletes three quarters of the ballast while the regions are cut off. Each comes back at a moment of its own,
// on a thin link, so that it is catching up when the origin drops the tombstones, two bounds after the delete.
func bulkDelete(r *run) {
	var heals []func()
	r.changeBudget(300_000, 0)
	for site := 1; site <= r.layout.regions; site++ {
		heals = append(heals, r.cut(r.find(site), r.abroad(site)))
	}
	r.deleteBallast(0, 12)
	time.Sleep(2*r.layout.bound - 10*second)
	for _, heal := range heals {
		hold(between(r.random, 1, 3), heal)
	}
	time.Sleep(3 * r.layout.target)
	r.ballastArrives(12)
}

// bulkDeleteInChaos cuts nothing off for long: the deletes alone put the regions behind.
func bulkDeleteInChaos(r *run) {
	faults := func(d time.Duration) {
		r.chaos(d, 3, []mischief{restart("origin"), cutLink, cutSiblings}, []mischief{restart("relay", "host"), badFolder("relay", "host")})
	}
	r.deleteBallast(0, 10)
	faults(r.layout.bound)
	r.recoverOrigin()
	r.deleteBallast(10, 15)
	faults(3 * r.layout.bound)
	r.ballastArrives(15)
}

func (r *run) recoverOrigin() {
	r.awaitReady("P28", limit, r.origins()...)
	r.awaitPublishes("P28", 30*second)
}

// ballastArrives widens the links, so that the run need not wait for them, and counts the rows.
func (r *run) ballastArrives(kept int) {
	r.setBudget(wideBudget, 0)
	r.countBallast(kept)
}

func ballast(rows int) func(*layout) {
	return func(l *layout) { l.ballast, l.shards, l.hostShards, l.hosts = rows, 1, 0, 1 }
}
