package workload

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

// LookupRows is how many rows a lookup asks for, unless it is for a dense layer.
const LookupRows = 100

// Audience draws the lookups that one region makes in a model's slice.
// It is not safe for concurrent use.
type Audience struct {
	model *Model
	dice  *dice
	// populations draws an index into the model's populations, and into ranks.
	populations urn
	ranks       []urn
}

// NewAudience draws a region's own taste for each row.
func (m *Model) NewAudience(region string) *Audience {
	a := &Audience{model: m, dice: newDice(m.seed ^ xxh3.HashString(region))}
	for _, p := range m.populations {
		a.ranks = append(a.ranks, newUrn(p.rows, func(rank int) float64 {
			taste := a.dice.at(forReadRate, p.serial(rank)).NormFloat64()
			return popularity(p.whole(rank), p.wholeRows, p.Reads.Skew) * math.Exp(p.Reads.Spread*taste)
		}))
	}
	a.populations = newUrn(len(m.populations), func(i int) float64 {
		// The expected weight of the whole population spares a pass over other slices' rows.
		p := m.populations[i]
		mean := meanOverRanks(p.wholeRows, p.Reads.Skew, func(popularity float64) float64 { return popularity })
		expected := float64(p.wholeRows) * mean * math.Exp(p.Reads.Spread*p.Reads.Spread/2)
		return p.Reads.Share * a.ranks[i].total / expected
	})
	a.dice.at(forLookups, uint64(m.slice.Index))
	return a
}

// Share returns the part of the region's lookups that falls on this slice.
func (a *Audience) Share() float64 { return a.populations.total }

// Gap draws the time to the next lookup of a Poisson stream at the given rate.
func (a *Audience) Gap(lookupsPerSecond float64) time.Duration {
	return time.Duration(a.dice.ExpFloat64() / lookupsPerSecond * float64(time.Second))
}

// Lookup draws the rows of one lookup. They are of one table, and may repeat.
func (a *Audience) Lookup(now time.Duration) []int {
	i := a.populations.draw(a.dice)
	p, count := a.model.populations[i], LookupRows
	if p.Layers > 0 {
		count = 1
	}
	shift := p.Reads.Move.shift(now, p.rows)
	rows := a.ranks[i].drawMany(a.dice, count)
	for j, rank := range rows {
		rows[j] = p.firstRow + (rank+shift)%p.rows
	}
	return rows
}
