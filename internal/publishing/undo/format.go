package undo

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// A file is a series of blocks. All numbers are little-endian, and have 8 bytes unless it says otherwise.
//
//	block: | checksum of the next five | after | through | term | period | length | run ... |
//	run:   | checksum of the rest | table | version of the change | 4 bytes: length | row ... |
//	row:   | key | version | varint: length, 0 if the row did not exist | value |
const (
	blockHeadBytes = 6 * 8
	runHeadBytes   = 3*8 + 4
	rowHeadBytes   = 2 * 8
	// A run ends once it has longRunBytes, so that its length fits however much one version has replaced.
	longRunBytes = 1 << 20
)

// Record is a row as it was just before a change.
type Record struct {
	Table row.Table
	// Changed is the version that replaced the row.
	Changed row.Version
	// Row has no value if it did not exist.
	row.Row
}

// blockHead says what a block covers: it has every record of the versions above after, up to and including through.
type blockHead struct {
	after, through row.Version
	// term is the id of the term that issued through. It tells this log from one that a restore has lost.
	term   uint64
	period time.Duration
	// length is that of the runs.
	length int64
}

func (h blockHead) put(into []byte) {
	for i, word := range [...]uint64{uint64(h.after), uint64(h.through), h.term, uint64(h.period), uint64(h.length)} {
		binary.LittleEndian.PutUint64(into[8+8*i:], word)
	}
	binary.LittleEndian.PutUint64(into, xxh3.Hash(into[8:blockHeadBytes]))
}

func parseBlockHead(data []byte) (head blockHead, intact bool) {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(data[8*i:]) }
	head = blockHead{after: row.Version(word(1)), through: row.Version(word(2)), term: word(3), period: time.Duration(word(4)), length: int64(word(5))}
	return head, word(0) == xxh3.Hash(data[8:blockHeadBytes])
}

// runWriter appends records to data, as runs.
type runWriter struct {
	data []byte
	// If inRun, a run of that table and change begins at start, and lacks its length and checksum.
	inRun   bool
	start   int
	table   row.Table
	changed row.Version
}

func (w *runWriter) add(r Record) {
	if !w.inRun || r.Table != w.table || r.Changed != w.changed || len(w.data)-w.start >= longRunBytes {
		w.beginRun(r.Table, r.Changed)
	}
	w.data = binary.LittleEndian.AppendUint64(w.data, uint64(r.Key))
	w.data = binary.LittleEndian.AppendUint64(w.data, uint64(r.Version))
	w.data = binary.AppendUvarint(w.data, uint64(len(r.Value)))
	w.data = append(w.data, r.Value...)
}

func (w *runWriter) beginRun(table row.Table, changed row.Version) {
	w.endRun()
	*w = runWriter{data: w.data, inRun: true, start: len(w.data), table: table, changed: changed}
	var head [runHeadBytes]byte
	binary.LittleEndian.PutUint64(head[8:], uint64(table))
	binary.LittleEndian.PutUint64(head[16:], uint64(changed))
	w.data = append(w.data, head[:]...)
}

func (w *runWriter) endRun() {
	if !w.inRun {
		return
	}
	run := w.data[w.start:]
	binary.LittleEndian.PutUint32(run[24:], uint32(len(run)-runHeadBytes))
	binary.LittleEndian.PutUint64(run, xxh3.Hash(run[8:]))
	w.inRun = false
}

// runBytes returns the size of the run whose head begins some data.
func runBytes(data []byte) int { return runHeadBytes + int(binary.LittleEndian.Uint32(data[24:])) }

// Decode calls found for each record of some runs, in order. The values share the memory of runs.
// A run is checked after its records have been seen, so after an error none of them may be used.
func Decode(runs []byte, found func(Record)) error {
	for len(runs) > 0 {
		if len(runs) < runHeadBytes {
			return disk.ErrDamaged
		}
		end := runBytes(runs)
		if end > len(runs) {
			return disk.ErrDamaged
		}
		if !decodeRun(runs[:end], found) || binary.LittleEndian.Uint64(runs) != xxh3.Hash(runs[8:end]) {
			return disk.ErrDamaged
		}
		runs = runs[end:]
	}
	return nil
}

func decodeRun(run []byte, found func(Record)) (wellFormed bool) {
	record := Record{Table: row.Table(binary.LittleEndian.Uint64(run[8:])), Changed: row.Version(binary.LittleEndian.Uint64(run[16:]))}
	for rows := run[runHeadBytes:]; len(rows) > 0; {
		if len(rows) <= rowHeadBytes {
			return false
		}
		record.Row = row.Row{Key: row.Key(binary.LittleEndian.Uint64(rows)), Version: row.Version(binary.LittleEndian.Uint64(rows[8:]))}
		length, lengthBytes := binary.Uvarint(rows[rowHeadBytes:])
		if lengthBytes <= 0 || length > uint64(len(rows)-rowHeadBytes-lengthBytes) {
			return false
		}
		rows = rows[rowHeadBytes+lengthBytes:]
		if length > 0 {
			record.Value = rows[:length:length]
		}
		rows = rows[length:]
		found(record)
	}
	return true
}
