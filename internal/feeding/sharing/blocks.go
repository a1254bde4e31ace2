package sharing

import (
	"cmp"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Block is rows of one table, coded against the values that a region holds once it has all earlier blocks.
type Block struct {
	Table row.Table
	Rows  int
	// Data is never changed, since connections share it.
	Data []byte
	// UpperSum is the rest of the block's checksum, or zero if it has no bases. Recent is the encoder's.
	UpperSum uint32
	Recent   row.Version
	// Undoing says that a rollback wrote the rows.
	Undoing bool
	// after is the cursor of a region that has been sent the block.
	after Cursor
}

// Scratch is working memory for Code. The zero value is ready.
type Scratch struct {
	encoder coding.Encoder
	batch   []*entry
	slots   []store.Slot
	keys    []row.Key
	changes []coding.Change
	data    []byte
}

const (
	// maxRawBytes bounds a block before coding, however cheap its rows are expected to be.
	maxRawBytes = 256 << 10
	// keyBytes is about what a row's key and version take in a block.
	keyBytes = 4
)

// Next returns the first coded block that a region lacks, if there is one, and moves its cursor past that.
func (l *Log) Next(at *Cursor) (block Block, found bool) {
	if !l.check(*at) || at.block == l.blocks.end() {
		return Block{}, false
	}
	block = l.blocks.from(at.block)[0]
	*at = block.after
	return block, true
}

// Code makes a batch of all changes that are in none, in blocks of about so many bytes. It reads the
// new values from rows. If those or the log are Damaged afterwards, no block may be sent.
func (l *Log) Code(rows *rowset.Set, blockBytes int, scratch *Scratch) {
	if !l.check(l.coded) || !l.HasUnsent(l.coded) {
		return
	}
	batch := l.gatherBatch(scratch.batch[:0])
	scratch.batch = batch
	defer clear(batch)
	for len(batch) > 0 && !l.damaged {
		table := rows.Tables()[batch[0].Table]
		count := l.fit(batch, table.ID(), blockBytes)
		block := l.codeBlock(rows, table, batch[:count], scratch)
		// A link refuses a block of over twice its turn. So if the rows were much dearer than expected, take fewer.
		for count > 1 && len(block.Data) > 2*blockBytes {
			count = max(1, count*blockBytes/len(block.Data))
			block = l.codeBlock(rows, table, batch[:count], scratch)
		}
		batch = batch[count:]
		// The batch is in order of table, so its oldest change may be in its last block.
		firstUnsent := l.coded.change
		if len(batch) == 0 {
			firstUnsent = l.entries.end()
		}
		block.after = cursorAt(firstUnsent, l.blocks.end()+1)
		l.blocks.push(block)
		l.blockBytes += int64(len(block.Data))
	}
	l.coded = l.End()
}

// gatherBatch appends each row's first uncoded change, in order of table.
func (l *Log) gatherBatch(batch []*entry) []*entry {
	waiting := l.entries.from(l.coded.change)
	undone := map[priority.Ref]bool{} // the rows with a merged change that a rollback made
	for i := range waiting {
		e := &waiting[i]
		if e.parity != e.currentParity() {
			l.damaged = true
		}
		// Every change above the first one's floor is in this batch, and so is the one that made the replaced version.
		if e.Replaced > waiting[0].Floor {
			e.setBlock(merged)
			if e.Importance == priority.Undoing {
				undone[e.ref()] = true
			}
		} else {
			batch = append(batch, e)
		}
	}
	for i := 0; i < len(batch) && len(undone) > 0; i++ {
		if undone[batch[i].ref()] {
			batch[i].Importance = priority.Undoing
		}
	}
	byKind := func(a, b *entry) int { return cmp.Compare(a.kind(), b.kind()) }
	if !slices.IsSortedFunc(batch, byKind) {
		slices.SortStableFunc(batch, byKind)
	}
	return batch
}

func (e *entry) ref() priority.Ref { return priority.Ref{Table: e.Table, Slot: e.Slot} }

// kind is equal for changes that may share a block: they are of one table, and a rollback wrote both or neither.
func (e *entry) kind() uint64 {
	if e.Importance == priority.Undoing {
		return 2 * uint64(e.Table)
	}
	return 2*uint64(e.Table) + 1
}

// fit returns how many of a batch's first changes go in one block.
func (l *Log) fit(batch []*entry, table row.Table, blockBytes int) int {
	most := min(len(batch), coding.MaxRows(table), maxRawBytes/table.Width())
	count, bytes := 1, l.expectedBytes(batch[0], table.Width())
	for count < most && bytes < blockBytes && batch[count].kind() == batch[0].kind() {
		bytes += l.expectedBytes(batch[count], table.Width())
		count++
	}
	return count
}

func (l *Log) expectedBytes(e *entry, width int) int {
	if e.baseBytes == 0 || l.codedShare == 0 {
		return keyBytes + width
	}
	return max(keyBytes, int(l.codedShare*float64(width)))
}

// learnShare takes in a block's size, and that of its rows. Rows differ severalfold, so one block says little of the next.
func (l *Log) learnShare(coded, raw int) {
	const memoryBytes = 256 << 10
	weight := min(1, float64(raw)/memoryBytes)
	if l.codedShare == 0 {
		weight = 1
	}
	l.codedShare += weight * (float64(coded)/float64(raw) - l.codedShare)
}

func (l *Log) codeBlock(rows *rowset.Set, table *rowset.Table, entries []*entry, scratch *Scratch) Block {
	scratch.slots, scratch.keys = scratch.slots[:0], scratch.keys[:0]
	for _, e := range entries {
		scratch.slots, scratch.keys = append(scratch.slots, store.Slot(e.Slot)), append(scratch.keys, e.Key)
	}
	table.PrefetchIndexes(scratch.keys)
	// No prefix shorter than this would be cheaper to send.
	leastPrefix := max(row.RangeBits(table.Len(), 2), 1)
	changes, bases := scratch.changes[:0], 0
	for i, e := range entries {
		table.PrefetchAhead(scratch.slots, i)
		prefetch.Bytes(l.baseOf(e))
		e.setBlock(l.blocks.end())
		change := coding.Change{Row: table.Row(store.Slot(e.Slot)), Base: l.baseOf(e)}
		if change.Base != nil {
			change.Prefix = max(leastPrefix, table.TellingBits(e.Key))
			bases++
		}
		changes = append(changes, change)
	}
	scratch.changes = changes
	defer clear(changes)

	encoder := &scratch.encoder
	encoder.Compress = true
	encoder.Recent = rows.Frontier
	scratch.data = encoder.Append(scratch.data[:0], table.ID(), changes)
	block := Block{Table: table.ID(), Rows: len(changes), Data: slices.Clone(scratch.data), Recent: encoder.Recent}
	block.Undoing = entries[0].Importance == priority.Undoing
	if bases > 0 {
		block.UpperSum = encoder.UpperSum()
		l.learnShare(len(block.Data), len(changes)*table.ID().Width())
	}

	// Not before: the block's checksum would cover a bit that had flipped between the check and the coding.
	for i, e := range entries {
		stored := rows.Read(table, store.Slot(e.Slot))
		if stored.Key != e.Key || changes[i].Key != e.Key || changes[i].Version != stored.Version {
			rows.MarkDamaged()
		}
	}
	return block
}
