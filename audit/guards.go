//go:build linux

package main

import (
	"context"
	"strings"
)

// The usual writers stay under a tenth of these limits.
const (
	maxNorm = 1000
	maxMove = 100
)

var guardedTable = table{name: "guarded", format: "fp32", precision: "exact", dimension: 8, rows: 300}

func withGuards(l *layout) { l.guards = true }

// isGuardRefusal goes by the text in docs/rollback.md, which is all that the record keeps of an error.
func isGuardRefusal(text string) bool { return strings.Contains(text, "over the table's max_") }

// trainWildly breaks a limit in one row of every third batch. Nobody deletes a row of its table.
func (r *run) trainWildly(ctx context.Context) {
	random, table := r.stream("wild"), r.model.indexOf(guardedTable)
	groupOf := func(row int32) int { return r.model.rows[row].Partition % r.layout.groups }
	r.trainInSteps(ctx, "wild", table, func(bool) step {
		s := r.healthyStep(random, r.model.draw(random, table, 8))
		if random.IntN(3) > 0 {
			return s
		}
		wild := random.IntN(len(s.rows))
		weight := float32(2 * maxNorm)
		if isLoaded(int(s.rows[wild])-r.model.tables[table].first) && random.IntN(2) == 0 {
			weight = 2 * maxMove // Only a row that exists can move.
		}
		s.weights[wild*guardedTable.dimension+random.IntN(guardedTable.dimension)] = weight
		for _, row := range s.rows {
			if groupOf(row) == groupOf(s.rows[wild]) {
				s.forbidden = append(s.forbidden, row)
			}
		}
		return s
	})
}
