package fanout

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// Log is the blocks that a copy has lately applied, and the positions that the copy holds. B is what a block is to its owner.
//
// The owner must tell it of every change to the rows: by Append, or else by Gap. The zero value is that of a plain host.
// It has no position of its own, so nobody can resume it, until Branch gives it one.
//
// Entries are numbered in order, from 1. Those numbers are for this log's cursors, and are no positions.
type Log[B any] struct {
	// entries[0] follows the trimmed ones.
	entries []Entry[B]
	trimmed uint64
	// appended adds up all entries that there have been.
	appended Size

	// branch is that of the next position, and last is the copy's present one. sum is last's, even if that is damaged.
	branch Branch
	last   Held
	sum    uint32
	// held is the latest position of each branch that the copy holds, and trails has the earlier ones too.
	held   Held
	trails trails

	// past is the copy's own positions of the last few epochs, in order; see past.go.
	epoch Epoch
	past  []pastPositions
}

// Size measures some entries.
type Size struct {
	Rows int
	// Bytes is what they take on the wire, and Memory what they take here.
	Bytes, Memory int64
}

func (s Size) plus(other Size) Size {
	return Size{s.Rows + other.Rows, s.Bytes + other.Bytes, s.Memory + other.Memory}
}

func (s Size) minus(other Size) Size {
	return Size{s.Rows - other.Rows, s.Bytes - other.Bytes, s.Memory - other.Memory}
}

// Entry is one block in a log.
type Entry[B any] struct {
	Block B
	// Digest is that of the block's rows.
	Digest Digest
	// Floor is the copy's frontier when the block arrived. A receiver that lacks the block can be promised no more.
	Floor frontier.Floor
	// Logged is when it arrived.
	Logged time.Duration
	// Epoch is the log's at that time.
	Epoch Epoch
	// Names is the positions that the block led to, in this log and in those that it came through.
	// A copy that holds any of them has no need of it.
	Names Held
	// Held is what this copy held once it had the block. So does a receiver that has the block, and all that this copy had before it.
	Held Held

	// follows is for a short Label, or zero if the entry needs a whole one.
	follows uint32
	// resumesFrom is the position that the block followed. It is nil if there has been a gap since.
	resumesFrom Held
	// earlier adds up all entries before this one.
	earlier Size
}

// entryMemory is about what an entry takes beside its block.
const entryMemory = 512

// Branch begins a new [Branch]. No other call, in any life of any node, may be given the same seed.
func (l *Log[B]) Branch(seed uint64) {
	l.branch = nextBranch(l.branch, seed)
	if l.last == nil {
		l.step(0)
	}
}

func nextBranch(previous Branch, seed uint64) Branch {
	return Branch(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(previous)), seed))
}

// step moves the copy's own position by a change, if it has a branch.
func (l *Log[B]) step(change Digest) Position {
	if l.branch == 0 {
		return Position{}
	}
	next := Position{Sum: l.sum}.after(change)
	next.Index = 0
	for last := range l.last.All() {
		next.Index = last.Index + 1
	}
	if next.Index == 0 {
		l.branch = nextBranch(l.branch, 0) // the indexes have run out, or the last was damaged, and they must rise within a branch
	}
	next.Branch = l.branch
	l.last, l.sum = HeldOf(next), next.Sum
	l.Hold(l.last)
	l.remember(next)
	return next
}

// Held returns the positions that the copy holds, its own first.
func (l *Log[B]) Held() Held { return l.held.With(l.last) }

// Has reports whether the copy has no need of a block with these names.
func (l *Log[B]) Has(names Held) bool {
	for name := range names.All() {
		// The index is compared too, so that the trail's one chance of a mistake matters only after a rollback.
		if latest, found := l.held.in(name.Branch); found && latest.Index >= name.Index && l.trails.has(name) {
			return true
		}
	}
	return false
}

// Hold notes that the copy has all that a sender had when that held some positions.
// If a block has brought that about, call it just before the block's Append.
func (l *Log[B]) Hold(theirs Held) {
	l.held = l.held.With(theirs)
	for p := range theirs.All() {
		if l.trails == nil {
			l.trails = trails{}
		}
		l.trails.add(p, l.held)
	}
}

// Append adds a block that the copy has just applied. The caller sets the entry's Block, Digest, Floor and Logged, and the Names with which it came.
// An entry of no rows leaves the position as it is, and has no names.
func (l *Log[B]) Append(entry Entry[B], size Size) {
	entry.resumesFrom, entry.earlier, entry.Epoch = l.last, l.appended, l.epoch
	var names builder
	if size.Rows > 0 && l.branch != 0 {
		names.add(l.step(entry.Digest))
	}
	for name := range entry.Names.All() {
		names.add(name)
	}
	entry.Names, entry.Held = names.held(), l.held
	if len(l.entries) > 0 {
		entry.follows = shortLabel(l.At(l.End()-1), &entry)
	}
	size.Memory += entryMemory
	l.entries, l.appended = append(l.entries, entry), l.appended.plus(size)
}

// Gap notes that the copy has gained rows that are in no entry. No earlier position can be resumed from.
// The cursors that exist go on, so their sessions must send those rows in another way.
func (l *Log[B]) Gap(gained Digest) {
	l.step(gained)
	for i := len(l.entries) - 1; i >= 0 && l.entries[i].resumesFrom != nil; i-- {
		l.entries[i].resumesFrom = nil
	}
}

// Lose notes that the copy has lost rows, and so holds no position that it did. It has none of its own until Branch. There may be no cursors.
func (l *Log[B]) Lose() {
	l.TrimTo(l.End())
	l.branch, l.last, l.held, l.trails, l.past = 0, nil, nil, nil, nil
}

// First is the number of the oldest entry, and End the number that the next will have.
func (l *Log[B]) First() uint64 { return l.trimmed + 1 }

// End is described with First.
func (l *Log[B]) End() uint64 { return l.First() + uint64(len(l.entries)) }

// At returns an entry, which is good until the log next changes.
func (l *Log[B]) At(number uint64) *Entry[B] { return &l.entries[number-l.First()] }

// SizeFrom measures the entries from a number on.
func (l *Log[B]) SizeFrom(number uint64) Size {
	if number == l.End() {
		return Size{}
	}
	return l.appended.minus(l.At(number).earlier)
}

// TrimTo frees the entries before a number. No cursor may need them.
func (l *Log[B]) TrimTo(number uint64) {
	count := number - l.First()
	clear(l.entries[:count])
	l.entries, l.trimmed = l.entries[count:], l.trimmed+count
}
