// Package sharing lets an origin code each change once for all the regions that keep up.
//
// A region that lacks nothing holds exactly the values that the next publish overwrites. All such regions
// therefore need the same bytes, and none needs a backlog. A partition appends each change, with the value
// that it replaced, to one [Log], and a region is only a [Cursor] in it:
//
//	changes:  ... sent to all │ coded, not yet sent to all │ not yet coded
//	blocks:                   │ 7  8  9 │ 10 │ 11  12      │
//	                               ▲ west           ▲ east
//
// Changes are coded when the first region has room for them, so the busier the links, the larger the blocks.
// The blocks that are coded together make up a batch, in which a row appears once, with its newest value.
//
// The log is short. A region that falls behind has its [Log.Unsent] changes put in its backlog, with
// the same bases and floors as if they had been recorded there at once. An origin's followers keep the
// log for that alone: they code nothing, and [Log.Skip] what their leader says that it has sent.
//
// Changes must come in order of version, and every other call must come between two versions.
// If a change is left out, [Log.Code] must be called before the same row's next change is added.
// Nothing here locks, reads a clock or touches a socket.
package sharing

import (
	"iter"
	"math"
	"time"
	"unsafe"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Change is one write to a row.
type Change struct {
	// Table and Slot say where the partition keeps the row.
	Table, Slot uint32
	Key         row.Key
	// Replaced is the version that the row had before, or zero.
	Replaced row.Version
	// Floor is the partition's frontier before the write. A region that lacks the change can be promised no more.
	Floor row.Version
	// Born is when the change's deadlines began, and Logged when it was applied here.
	Born, Logged time.Duration
	Importance   float32
}

// entry is a change in the log.
type entry struct {
	Change
	// The replaced value is so many bytes at this position in Log.bases. A row that was absent or deleted has none.
	baseAt    uint64
	baseBytes uint32
	// parity covers the fields in which a flipped bit could let a frontier pass the row.
	// A flipped bit in the base only makes the receiver refuse the block.
	parity uint32
	// block is the number of the block that carries the change, or uncoded, or merged.
	block uint64
}

const (
	// merged marks a change that travels with an earlier change of the same row, in the same batch.
	merged = math.MaxUint64 - 1
	// uncoded marks a change that is in no batch yet.
	uncoded = math.MaxUint64
)

func (e *entry) currentParity() uint32 {
	return e.Table ^ e.Slot ^ e.baseBytes ^ fold(uint64(e.Key)^uint64(e.Replaced)^uint64(e.Floor)^e.baseAt^e.block)
}

// setBlock changes the parity by the difference, which keeps a flipped bit in view.
func (e *entry) setBlock(number uint64) {
	e.parity ^= fold(e.block ^ number)
	e.block = number
}

func fold(word uint64) uint32 { return uint32(word) ^ uint32(word>>32) }

// Log is a partition's latest changes. The zero value is empty.
type Log struct {
	entries window[entry]
	bases   values
	blocks  window[Block]
	// blockBytes is the size of the blocks' data.
	blockBytes int64
	// coded is the end of the last batch.
	coded Cursor
	// codedShare is the size of recent blocks that had bases, over that of their rows. It is zero until there was one.
	codedShare float64
	damaged    bool
}

// Cursor is how far a region has been sent the log.
type Cursor struct {
	// change is the first change of the first batch that has not been sent whole, and block the first block not sent.
	change, block uint64
	parity        uint64
}

func cursorAt(change, block uint64) Cursor {
	return Cursor{change: change, block: block, parity: change ^ block}
}

func (c Cursor) intact() bool { return c.change^c.block == c.parity }

// HasReached reports whether a region has been sent all the blocks before another cursor. It has not if either is damaged.
func (c Cursor) HasReached(other Cursor) bool {
	return c.intact() && other.intact() && c.block >= other.block
}

// Earlier returns the cursor that has been sent less. One that is damaged counts as that.
func Earlier(a, b Cursor) Cursor {
	if !a.intact() {
		return a
	}
	if !b.intact() {
		return b
	}
	return cursorAt(min(a.change, b.change), min(a.block, b.block))
}

// Damaged reports whether a flipped bit has been found. The log may then have lost track of a change.
func (l *Log) Damaged() bool { return l.damaged }

// check reports whether the log and a cursor can be trusted.
func (l *Log) check(at Cursor) bool {
	if !at.intact() {
		l.damaged = true
	}
	return !l.damaged
}

// Add appends a change, and copies the value that it replaces, which may be nil.
func (l *Log) Add(change Change, base []byte) {
	// Field by field, since a copy of the whole would wait until all earlier writes had reached the cache.
	e := l.entries.extend()
	e.Table, e.Slot, e.Key, e.Replaced, e.Floor = change.Table, change.Slot, change.Key, change.Replaced, change.Floor
	e.Born, e.Logged, e.Importance = change.Born, change.Logged, change.Importance
	e.baseAt, e.baseBytes, e.block = l.bases.add(base), uint32(len(base)), uncoded
	e.parity = e.currentParity()
}

func (l *Log) baseOf(e *entry) []byte {
	if e.baseBytes == 0 {
		return nil
	}
	return l.bases.at(e.baseAt, int(e.baseBytes))
}

// End returns the cursor of a region that lacks nothing. If it is to be sent blocks, call [Log.Code]
// first: a batch that began before the cursor would be coded against values that the region no longer has.
func (l *Log) End() Cursor { return cursorAt(l.entries.end(), l.blocks.end()) }

// HasUnsent reports whether a region lacks any change.
func (l *Log) HasUnsent(at Cursor) bool { return at.change != l.entries.end() || !at.intact() }

// Oldest returns the first change of the first batch that a region has not been sent whole.
// HasUnsent must be true. If a bit has flipped, the result is zero, so its floor promises nothing.
func (l *Log) Oldest(at Cursor) Change {
	if l.damaged || !at.intact() {
		return Change{}
	}
	oldest := &l.entries.from(at.change)[0]
	if oldest.parity != oldest.currentParity() {
		return Change{}
	}
	return oldest.Change
}

// Unsent yields the changes that a region lacks, oldest first, each with the value that it replaced.
// For the first change of each row, that is the value which the region holds.
func (l *Log) Unsent(at Cursor) iter.Seq2[Change, []byte] {
	return func(yield func(Change, []byte) bool) {
		if !l.check(at) {
			return
		}
		entries := l.entries.from(at.change)
		for i := range entries {
			e := &entries[i]
			if e.parity != e.currentParity() {
				l.damaged = true
				return
			}
			if e.block == merged || e.block < at.block {
				continue
			}
			if !yield(e.Change, l.baseOf(e)) {
				return
			}
		}
	}
}

// Backlog returns about how many rows a region has yet to be sent, and about how many bytes they will take.
func (l *Log) Backlog(at Cursor) (rows int, bytes int64) {
	if !at.intact() || !l.coded.intact() {
		return 0, 0
	}
	for _, block := range l.blocks.from(at.block) {
		rows += block.Rows
		bytes += int64(len(block.Data))
	}
	waiting := l.entries.from(max(at.change, l.coded.change))
	for i := range waiting {
		if waiting[i].Replaced <= waiting[0].Floor {
			rows++
			bytes += int64(l.expectedBytes(&waiting[i], int(waiting[i].baseBytes)))
		}
	}
	return rows, bytes
}

// Skip moves a cursor past the changes up to a version. It is for a region that this node sends nothing.
func (l *Log) Skip(at Cursor, upTo row.Version) Cursor {
	if !l.check(at) {
		return at
	}
	entries := l.entries.from(at.change)
	skipped := 0
	for skipped < len(entries) && entries[skipped].Floor < upTo {
		skipped++
	}
	return cursorAt(at.change+uint64(skipped), at.block)
}

// Trim drops all that lies before a cursor, which must be the earliest that is in use.
func (l *Log) Trim(earliest Cursor) {
	if !l.check(earliest) || !l.check(l.coded) {
		return
	}
	firstBase := l.bases.end()
	if l.HasUnsent(earliest) {
		first := &l.entries.from(earliest.change)[0]
		if first.parity != first.currentParity() {
			l.damaged = true
			return
		}
		firstBase = first.baseAt
	}
	l.bases.dropBefore(firstBase)
	l.entries.dropBefore(earliest.change)
	sent := l.blocks.from(l.blocks.first)[:earliest.block-l.blocks.first]
	for i := range sent {
		l.blockBytes -= int64(len(sent[i].Data))
	}
	clear(sent)
	l.blocks.dropBefore(earliest.block)
	l.coded = cursorAt(max(l.coded.change, earliest.change), l.blocks.end())
}

// Len returns how many changes the log has.
func (l *Log) Len() int { return l.entries.len() }

const entryBytes = int(unsafe.Sizeof(entry{}))

// Bytes returns the size of the log's contents.
func (l *Log) Bytes() int64 { return int64(l.entries.len()*entryBytes+l.bases.len()) + l.blockBytes }

// Shrink frees the room that has been of no use since the last call, and returns the memory that the log still takes.
func (l *Log) Shrink() int64 {
	l.blocks.shrink()
	return int64(l.entries.shrink()*entryBytes+l.bases.len()) + l.blockBytes
}
