package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/larkfeed/freshet/lab/memory"
)

// A purpose separates the random draws that are made once for a row.
type purpose uint64

const (
	forWeights purpose = iota + 1
	forAbsence
	forStepSize
	forCreep
	forWrites
	forLookups
	forReadRate
	forNoise
	forSteps
	forCrowd
)

// dice repeats any draw on demand, so that none has to be stored.
type dice struct {
	source rand.PCG
	*rand.Rand
	seed uint64
}

func newDice(seed uint64) *dice {
	d := &dice{seed: seed}
	d.Rand = rand.New(&d.source)
	return d
}

// at restarts the dice at the sequence for one purpose and subject.
func (d *dice) at(why purpose, subject uint64) *dice {
	d.source.Seed(scatter(scatter(d.seed)+uint64(why)), scatter(subject))
	return d
}

// scatter is the finalizer of MurmurHash3, a one-to-one mix of all 64 bits.
func scatter(x uint64) uint64 {
	x = (x ^ x>>33) * 0xff51afd7ed558ccd
	x = (x ^ x>>33) * 0xc4ceb9fe1a85ec53
	return x ^ x>>33
}

// gather is the inverse of scatter.
func gather(x uint64) uint64 {
	x = (x ^ x>>33) * 0x9cb4b2f8129337db
	x = (x ^ x>>33) * 0x4f74430c22a54005
	return x ^ x>>33
}

// rankOffset keeps the rate of the hottest rows finite.
const rankOffset = 0.00005

// popularity is the relative rate of a rank among so many rows.
func popularity(rank, rows int, skew float64) float64 {
	return math.Pow(float64(rank)/float64(rows)+rankOffset, -skew)
}

// meanOverRanks averages a smooth function of popularity over all ranks. It
// takes the hottest one by one and the rest in bands a thousandth wide.
func meanOverRanks(rows int, skew float64, f func(popularity float64) float64) float64 {
	var sum float64
	for rank := 0; rank < rows; {
		band := min(1+rank/1000, rows-rank)
		sum += float64(band) * f(popularity(rank+band/2, rows, skew))
		rank += band
	}
	return sum / float64(rows)
}

// scale returns the factor that turns popularity into writes a second.
func (w Writes) scale(rows int) float64 {
	if w.Changed == 0 {
		return 0
	}
	low, high := 1e-15, 1e6
	for range 40 {
		middle := math.Sqrt(low * high)
		if w.shareChanged(rows, middle, w.Within) < w.Changed {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// shareChanged returns the expected share of the rows that are written within some time, at a given scale.
func (w Writes) shareChanged(rows int, scale float64, within time.Duration) float64 {
	return meanOverRanks(rows, w.Skew, func(p float64) float64 { return -math.Expm1(-scale * p * within.Seconds()) })
}

// An urn draws indexes in proportion to their weights, in constant time and
// with eight bytes an index (Walker's alias method).
type urn struct {
	total float64
	slots []slot
}

// A slot yields its own index with the chance keep, and otherwise other.
type slot struct {
	keep  float32
	other uint32
}

func newUrn(count int, weight func(index int) float64) urn {
	u := urn{slots: memory.Large[slot](count)}
	left := make([]float64, count)
	for i := range left {
		left[i] = weight(i)
		u.total += left[i]
	}
	var light, heavy []uint32
	for i := range left {
		u.slots[i] = slot{keep: 1, other: uint32(i)}
		left[i] *= float64(count) / u.total
		if left[i] < 1 {
			light = append(light, uint32(i))
		} else {
			heavy = append(heavy, uint32(i))
		}
	}
	for len(light) > 0 && len(heavy) > 0 {
		taker, giver := light[len(light)-1], heavy[len(heavy)-1]
		light = light[:len(light)-1]
		u.slots[taker] = slot{keep: float32(left[taker]), other: giver}
		left[giver] -= 1 - left[taker]
		if left[giver] < 1 {
			light, heavy = append(light, giver), heavy[:len(heavy)-1]
		}
	}
	return u
}

func (u urn) draw(d *dice) int { return u.drawMany(d, 1)[0] }

// drawMany reads its slots in a loop of their own, so that the waits for their cache misses overlap.
func (u urn) drawMany(d *dice, count int) []int {
	indexes, slots := make([]int, count), make([]slot, count)
	for i := range indexes {
		indexes[i] = d.IntN(len(u.slots))
	}
	for i, index := range indexes {
		slots[i] = u.slots[index]
	}
	for i, slot := range slots {
		if d.Float32() >= slot.keep {
			indexes[i] = int(slot.other)
		}
	}
	return indexes
}
