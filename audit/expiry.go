//go:build linux

package main

import (
	"context"
	"fmt"
)

var expiringTable = table{name: "expiring", format: "fp32", precision: "2^-7", dimension: 8, rows: 700, ttl: 15 * second}

// abandoned is how many of that table's first rows are loaded, and never trained.
const abandoned = 100

func withExpiry(l *layout) { l.expiry = true }

// trainSeldom publishes each row about once in a ttl, so many are published just as they are due.
// Half of the time a row gets the bytes that it had. About twice a minute the trainer rests, at times for longer than the ttl.
func (r *run) trainSeldom(ctx context.Context) {
	random, table := r.stream("seldom"), r.model.indexOf(expiringTable)
	first := r.model.tables[table].first + abandoned
	weights := map[int32][]float32{}
	r.trainInSteps(ctx, "seldom", table, func(lastSucceeded bool) (s step) {
		if random.IntN(300) == 0 && lastSucceeded {
			from := r.now()
			sleep(ctx, between(random, 6, 20))
			pause := Span{from, r.now()}
			r.update(func(record *Record) { record.Pauses = append(record.Pauses, pause) })
		}
		for _, i := range random.Perm(expiringTable.rows - abandoned)[:5] {
			row := int32(first + i)
			if random.IntN(2) == 0 || weights[row] == nil {
				weights[row] = r.model.train(random, row)
			}
			s.rows = append(s.rows, row)
			s.weights = append(s.weights, weights[row]...)
		}
		return s
	})
}

// expiry follows docs/tables.md and docs/rollback.md.
func expiry(r *run) {
	chaos(r)
	first := r.model.tables[r.model.indexOf(expiringTable)].first
	r.await("the rows that nobody trains expire", "P101", limit, func() string {
		census := r.awaitCensus()
		if census == nil {
			return "the origin does not answer"
		}
		left := count(census[first:first+abandoned], func(s Seen) bool { return s.Hash != 0 })
		if left > 0 {
			return fmt.Sprint(left, " are left")
		}
		return ""
	})
}
