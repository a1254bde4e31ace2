package main

import (
	"bytes"
	"fmt"
	"math/big"
	"sort"
	"sync"
	"time"
)

// Multiplying by scatter spreads the rows' numbers over all ids, and multiplying by gather undoes it.
const scatter, gather = 0x9E37_79B9_7F4A_7C15, 0xF1DE_83E1_9937_733D

// ledger says which rows are written next, and knows the value of any row at any version. It keeps only a line for each commit.
//
// A partition's writes go round all its rows, so no row is ever in a processor's cache, as in a shard of 125 GB.
// One more row, its pulse, is written by every commit, so a lookup of that shows at once how far a node has got.
type ledger struct {
	values *values
	salt   uint64
	parts  []*part
	// places has where each row is, by its number.
	places []place
}

type place struct{ part, turn uint32 }

type part struct {
	pulse uint32
	// rows has the others, in the order in which each round writes them.
	rows []uint32
	// The first round takes every stride-th row, so that later rounds do not go through a node's memory in order. inverse undoes that.
	stride, inverse int64

	mu      sync.Mutex
	commits []commit
}

type commit struct {
	version uint64
	// end counts the partition's writes up to and with this commit, apart from those of the pulse.
	end int64
	at  time.Time
}

func newLedger(v *values, seed uint64, rows, partitions int, partitionOf func(id uint64) int) *ledger {
	l := &ledger{values: v, salt: seed, places: make([]place, rows)}
	members := make([][]uint32, partitions)
	for number := range uint32(rows) {
		p := partitionOf(l.id(number))
		l.places[number] = place{part: uint32(p), turn: uint32(len(members[p]))}
		members[p] = append(members[p], number)
	}
	for _, all := range members {
		p, count := &part{pulse: all[len(all)-1], rows: all[:len(all)-1]}, int64(len(all)-1)
		inverse := new(big.Int)
		for p.stride = count * 618 / 1000; inverse.ModInverse(big.NewInt(p.stride), big.NewInt(count)) == nil; {
			p.stride++
		}
		p.inverse = inverse.Int64()
		l.parts = append(l.parts, p)
	}
	return l
}

func (l *ledger) id(number uint32) uint64 { return uint64(number)*scatter ^ l.salt }

// history returns the commits so far, which never change.
func (p *part) history() []commit {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.commits
}

func endOf(commits []commit) int64 {
	if len(commits) == 0 {
		return 0
	}
	return commits[len(commits)-1].end
}

// rowsWritten counts all writes.
func (l *ledger) rowsWritten() (rows int64) {
	for _, p := range l.parts {
		commits := p.history()
		rows += endOf(commits) + int64(len(commits))
	}
	return rows
}

// loaded reports whether every row has been written.
func (l *ledger) loaded() bool {
	for _, p := range l.parts {
		if endOf(p.history()) < int64(len(p.rows)) {
			return false
		}
	}
	return true
}

// mostInCommit is the most rows that a partition's next commit can have, without writing one twice.
func (p *part) mostInCommit() int {
	return 1 + len(p.rows) - int(endOf(p.history())%int64(len(p.rows)))
}

// A batch is the rows of one commit, with their values end to end.
type batch struct {
	ids    []uint64
	values []byte
}

func (b batch) value(i int) []byte { return b.values[i*rowBytes:][:rowBytes] }

// next fills a batch with a partition's next writes, and notes that they are committed now. Each partition needs a single caller.
func (l *ledger) next(p *part, version uint64, b batch) {
	commits := p.history()
	end, count := endOf(commits), int64(len(p.rows))
	b.ids[0] = l.id(p.pulse)
	l.values.fill(b.value(0), p.pulse, uint32(len(commits)+1))
	for i := 1; i < len(b.ids); i, end = i+1, end+1 {
		round, turn := end/count, end%count
		if round == 0 {
			turn = turn * p.stride % count
		}
		b.ids[i] = l.id(p.rows[turn])
		l.values.fill(b.value(i), p.rows[turn], uint32(round+1))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commits = append(p.commits, commit{version: version, end: end, at: time.Now()})
}

// A checker judges answers by the commits that were made before it was.
type checker struct {
	*ledger
	commits [][]commit
	wanted  [rowBytes]byte
}

func (l *ledger) checker() *checker {
	c := &checker{ledger: l}
	for _, p := range l.parts {
		c.commits = append(c.commits, p.history())
	}
	return c
}

// A servedRow is what an answer shows.
type servedRow struct {
	// number is negative if there is no such row.
	number int
	// writes is how often the row had been written at the answer's version.
	writes uint32
	// supersededAt is when the next write was committed, if it has been.
	supersededAt time.Time
}

// check returns an error unless value, which is nil for "not found", is bit for bit what the row had at that version.
func (c *checker) check(id, version uint64, value []byte) (servedRow, error) {
	number := (id ^ c.salt) * gather
	if number >= uint64(len(c.places)) {
		return servedRow{number: -1}, fmt.Errorf("row %d was never written", id)
	}
	row, place := servedRow{number: int(number)}, c.places[number]
	p, commits := c.parts[place.part], c.commits[place.part]
	reached := sort.Search(len(commits), func(i int) bool { return commits[i].version > version })
	if value != nil && reached > 0 && reached == len(commits) && version > commits[reached-1].version {
		return row, fmt.Errorf("row %d has version %d, which has not been issued", id, version)
	}
	superseding := reached
	if row.writes = uint32(reached); uint32(number) != p.pulse {
		var next int64
		row.writes, next = p.writesAmong(endOf(commits[:reached]), int64(place.turn))
		superseding = sort.Search(len(commits), func(i int) bool { return commits[i].end > next })
	}
	if superseding < len(commits) {
		row.supersededAt = commits[superseding].at
	}
	var wanted []byte
	if row.writes > 0 {
		wanted = c.wanted[:]
		c.values.fill(wanted, uint32(number), row.writes)
	}
	if !bytes.Equal(value, wanted) {
		return row, fmt.Errorf("row %d at version %d is not what it was after its %d writes", id, version, row.writes)
	}
	return row, nil
}

// writesAmong returns how many of a partition's first writes were of the row that has some turn, and which write is its next.
func (p *part) writesAmong(first, turn int64) (writes uint32, next int64) {
	count := int64(len(p.rows))
	if load := turn * p.inverse % count; first <= load {
		return 0, load
	}
	rounds := max((first-turn+count-1)/count, 1)
	return uint32(rounds), rounds*count + turn
}
