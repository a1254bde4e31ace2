package priority

import "time"

// Planner holds what the queues of one partition share.
type Planner struct {
	target, bound time.Duration
	tables        []table
}

type table struct {
	weight float64
	// slots is one more than the highest slot written: about the number of rows.
	slots uint32
}

// NewPlanner returns the planner of a partition whose rows should arrive
// within target and must within bound. A bound of zero means that there is none.
func NewPlanner(target, bound time.Duration) *Planner {
	return &Planner{target: target, bound: bound}
}

// SetWeight says how much a table's staleness counts. The default is 1.
func (p *Planner) SetWeight(table uint32, weight float64) { p.table(table).weight = weight }

// Written records a change to a row. Call it for every change, before Put.
func (p *Planner) Written(_ time.Duration, ref Ref) {
	table := p.table(ref.Table)
	table.slots = max(table.slots, ref.Slot+1)
}

// Forget says that a row's slot is free, and may come back as another row.
func (p *Planner) Forget(ref Ref) {
	if table := p.table(ref.Table); table.slots == ref.Slot+1 {
		table.slots--
	}
}

// NewQueue returns an empty queue for one receiver.
func (p *Planner) NewQueue(policy Policy) Queue {
	switch policy {
	case OldestFirst:
		return newOldestFirst(p.target)
	case TopK:
		return newTopK(p)
	default:
		return newHottestFirst(p)
	}
}

func (p *Planner) table(index uint32) *table {
	for int(index) >= len(p.tables) {
		p.tables = append(p.tables, table{weight: 1})
	}
	return &p.tables[index]
}

func (p *Planner) rows() (rows int) {
	for i := range p.tables {
		rows += int(p.tables[i].slots)
	}
	return rows
}
