package priority

import (
	"cmp"
	"time"

	"github.com/larkfeed/freshet/internal/storage/store"
)

// Time is counted in ticks, and spans of it in targets, so that the policy
// behaves the same whether the target is a second or an hour.
const ticksInTarget = 2048

type tick int64

func (t tick) targets() float32 { return float32(t) / ticksInTarget }

// Planner holds what the queues of one partition share.
type Planner struct {
	target, bound time.Duration
	// cut is from SetCut.
	cut         time.Duration
	tickLength  time.Duration
	tickSeconds float32
	schedule    TopKSchedule
	tables      []table
	// counting is set by the first Priority queue. Until then rows cost no memory.
	counting bool
	writes   meter
}

type table struct {
	weight float32
	// slots is one more than the highest number written in each slab. Together they are about the number of rows.
	slots [store.Slabs]uint32
}

// NewPlanner returns the planner of a partition whose rows should arrive
// within target and must within bound. A bound of zero means that there is none.
func NewPlanner(target, bound time.Duration) *Planner {
	tickLength := max(1, target/ticksInTarget)
	return &Planner{target: target, bound: bound, tickLength: tickLength, tickSeconds: float32(tickLength.Seconds()), schedule: DefaultSchedule(target)}
}

// Target returns how soon a change should arrive.
func (p *Planner) Target() time.Duration { return p.target }

// SetSchedule replaces the default schedule of TopK queues. A field that is zero keeps its default.
func (p *Planner) SetSchedule(schedule TopKSchedule) {
	p.schedule = TopKSchedule{Every: cmp.Or(schedule.Every, p.schedule.Every), Share: cmp.Or(schedule.Share, p.schedule.Share)}
}

// SetWeight says how much a table's staleness counts. The default is 1.
func (p *Planner) SetWeight(table uint32, weight float64) {
	p.table(table).weight = within(float32(weight), 1e-6, 1e6)
}

// Created records a write to a row that did not exist. Call it before Put.
// It says nothing of how often the row will change, so a bulk load is not heat.
func (p *Planner) Created(now time.Duration, ref Ref) {
	p.cover(ref)
	if p.counting {
		p.writes.restart(p.tick(now), ref)
	}
}

// Written records any later change to a row. Call it before Put.
func (p *Planner) Written(now time.Duration, ref Ref) {
	p.cover(ref)
	if p.counting {
		p.writes.add(p.tick(now), ref, 1)
	}
}

// MeterBytes returns the memory in which rows' writes are counted.
func (p *Planner) MeterBytes() (bytes int64) {
	for i := range p.writes.slabs {
		bytes += p.writes.slabs[i].Bytes()
	}
	return bytes
}

// Forget frees what is known of the rows of a table that has none left.
func (p *Planner) Forget(table uint32) {
	p.table(table).slots = [store.Slabs]uint32{}
	clear(SlabsOf(p.writes.slabs, table))
}

// Prefetch prepares for the Written of some rows of a table.
func (p *Planner) Prefetch(table uint32, slots []uint32) { p.writes.prefetch(table, slots) }

// NewQueue returns an empty queue for one receiver.
func (p *Planner) NewQueue(policy Policy) Queue {
	switch policy {
	case OldestFirst:
		return newOldestFirst(p.target)
	case TopK:
		return newTopK(p)
	default:
		p.counting = true
		return newScheduler(p)
	}
}

func (p *Planner) tick(at time.Duration) tick { return tick(at / p.tickLength) }

func (p *Planner) table(index uint32) *table {
	for int(index) >= len(p.tables) {
		p.tables = append(p.tables, table{weight: 1})
	}
	return &p.tables[index]
}

func (p *Planner) cover(ref Ref) {
	table := p.table(ref.Table)
	slab, number := store.Slot(ref.Slot).Place()
	table.slots[slab] = max(table.slots[slab], number+1)
}

func (p *Planner) rows() (rows int) {
	for i := range p.tables {
		for _, slots := range p.tables[i].slots {
			rows += int(slots)
		}
	}
	return rows
}

// within clamps x, and takes a NaN for low. Numbers from outside pass through
// it, so that one bad value cannot spoil an average for good.
func within(x, low, high float32) float32 {
	if !(x > low) {
		return low
	}
	if x > high {
		return high
	}
	return x
}
