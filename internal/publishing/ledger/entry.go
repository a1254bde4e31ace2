package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// An entry is a kind and then, little-endian:
//
//	publish: | head | writer | 8 bytes for each key, writes first | 4 for each importance | values |
//	flagged publish: as a publish, and then | 1 byte: Flags |
//	grids:   | JSON |
//	open:    | head | writer |
//	notes:   | 4 bytes: copy, see notedAddress | 4: length | note | ... again for other partitions
//	begin digest: | 8 bytes: round | 1: bits in a range of keys | 1: withClocks |
//	step digest:  nothing
//	drop:    | head |
const (
	kindPublish = iota + 1
	kindOpen
	kindNotes
	kindBeginDigest
	kindStepDigest
	kindDrop
)

const (
	kindFlaggedPublish = 25
	kindGrids          = 26
)

// MaxWriterBytes is the longest name of a writer.
const MaxWriterBytes = 128

var errMalformed = errors.New("malformed entry")

// Stamp names a publish for retries. With no Writer it is zero.
type Stamp struct {
	Writer          string
	Epoch, Sequence uint64
	// After, unless zero, is a sequence that must have come first.
	After uint64
}

// head is the fixed part of a publish or an open.
type head struct {
	// Second is the proposer's wall clock. It only makes versions readable.
	Second                 int64
	Epoch, Sequence, After uint64
	// Fingerprint is a hash of the rows, to tell a retry from a sequence used twice.
	Fingerprint                  uint64
	Table                        row.Table
	Writes, Deletes, Importances uint32
	WriterBytes                  uint8
}

const headBytes = 6*8 + 3*4 + 1

// append and decodeHead are written out, since encoding/binary's reflection would cost as much as several rows.
func (h head) append(entry []byte) []byte {
	for _, word := range [...]uint64{uint64(h.Second), h.Epoch, h.Sequence, h.After, h.Fingerprint, uint64(h.Table)} {
		entry = binary.LittleEndian.AppendUint64(entry, word)
	}
	for _, count := range [...]uint32{h.Writes, h.Deletes, h.Importances} {
		entry = binary.LittleEndian.AppendUint32(entry, count)
	}
	return append(entry, h.WriterBytes)
}

func decodeHead(body []byte) (head, error) {
	if len(body) < headBytes {
		return head{}, errMalformed
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(body[8*i:]) }
	count := func(i int) uint32 { return binary.LittleEndian.Uint32(body[6*8+4*i:]) }
	return head{
		Second: int64(word(0)), Epoch: word(1), Sequence: word(2), After: word(3), Fingerprint: word(4), Table: row.Table(word(5)),
		Writes: count(0), Deletes: count(1), Importances: count(2), WriterBytes: body[headBytes-1],
	}, nil
}

// publish is a parsed entry. Its slices alias the entry.
type publish struct {
	head
	writer, keys, importance, values []byte
	// rows is keys, importance and values together.
	rows []byte
	// skipUnchanged, bulk, rescue and exactAfter are its Flags.
	skipUnchanged, bulk, rescue, exactAfter bool
	// restoring says that it is part of a rollback.
	restoring bool
	// expiring says that it is the body of a kindExpire.
	expiring bool
}

func (s Stamp) begin(kind byte, wall time.Time, h head) ([]byte, error) {
	switch {
	case s == Stamp{}:
	case s.Writer == "" || len(s.Writer) > MaxWriterBytes:
		return nil, fmt.Errorf("writer: the name has %d bytes: use 1 to %d", len(s.Writer), MaxWriterBytes)
	case s.Epoch == 0:
		return nil, errors.New("stamp.epoch: it is zero: use the epoch that OpenWriter returned")
	case s.Sequence == 0 && kind == kindPublish:
		return nil, errors.New("stamp.sequence: it is zero: count a writer's publishes from 1")
	}
	h.Second, h.Epoch, h.Sequence, h.After, h.WriterBytes = wall.Unix(), s.Epoch, s.Sequence, s.After, uint8(len(s.Writer))
	entry := append(make([]byte, 0, 1+headBytes+len(s.Writer)), kind)
	return append(h.append(entry), s.Writer...), nil
}

// OpenEntry returns the entry that moves a writer to an epoch. With a zero stamp it only takes a version.
func OpenEntry(wall time.Time, stamp Stamp) ([]byte, error) {
	return stamp.begin(kindOpen, wall, head{})
}

// PublishEntry checks a batch, and returns the entry that publishes it in a group.
func PublishEntry(wall time.Time, stamp Stamp, b batch.Batch, shape partition.Shape, group int) ([]byte, error) {
	return PublishEntryAfter(0, wall, stamp, b, shape, group)
}

// PublishEntryAfter is PublishEntry, with room empty bytes ahead of the entry for its checksum.
func PublishEntryAfter(room int, wall time.Time, stamp Stamp, b batch.Batch, shape partition.Shape, group int) ([]byte, error) {
	if err := b.CheckSize(); err != nil {
		return nil, err
	}
	if err := b.Check(); err != nil {
		return nil, err
	}
	h := head{Table: b.Table, Writes: uint32(len(b.IDs)), Deletes: uint32(len(b.Deletes)), Importances: uint32(len(b.Importance))}
	const flagsBytes = 1 // so that WithFlags need not copy the entry
	start, err := stamp.begin(kindPublish, wall, h)
	if err != nil {
		return nil, err
	}
	size := room + len(start) + 8*b.Len() + 4*len(b.Importance) + len(b.Values) + flagsBytes
	entry := append(make([]byte, room, size), start...)
	rowsAt := len(entry)
	for i := range b.Len() {
		key := b.Table.Key(b.ID(i))
		if actual := shape.GroupOf(key); actual != group {
			return nil, fmt.Errorf("ids: %d belongs to group %d, not %d: send it there, or use Publish", b.ID(i), actual, group)
		}
		entry = binary.LittleEndian.AppendUint64(entry, uint64(key))
	}
	for _, importance := range b.Importance {
		entry = binary.LittleEndian.AppendUint32(entry, math.Float32bits(importance))
	}
	entry = append(entry, b.Values...)
	binary.LittleEndian.PutUint64(entry[room+fingerprintAt:], xxh3.Hash(entry[rowsAt:]))
	return entry, nil
}

// Publishes reports whether an entry from PublishEntry, with or without flags, still has just the changes of a batch.
func Publishes(entry []byte, b batch.Batch) bool {
	parse := parsePublish
	if entry[0] == kindFlaggedPublish {
		parse = parseFlaggedPublish
	} else if entry[0] != kindPublish {
		return false
	}
	p, err := parse(entry[1:])
	if err != nil || p.Table != b.Table || int(p.Writes) != len(b.IDs) || int(p.Deletes) != len(b.Deletes) {
		return false
	}
	for i := range b.Len() {
		if row.Key(binary.LittleEndian.Uint64(p.keys[8*i:])) != b.Table.Key(b.ID(i)) {
			return false
		}
	}
	return bytes.Equal(p.values, b.Values)
}

// HasStamp reports whether an entry from PublishEntry or OpenEntry still has a stamp.
func HasStamp(entry []byte, stamp Stamp) bool {
	h, err := decodeHead(entry[1:])
	if err != nil {
		return false
	}
	rest := entry[1+headBytes:]
	return int(h.WriterBytes) <= len(rest) && stamp == Stamp{string(rest[:h.WriterBytes]), h.Epoch, h.Sequence, h.After}
}

// fingerprintAt is where head.Fingerprint lies in an entry.
const fingerprintAt = 1 + 4*8

func parsePublish(body []byte) (p publish, err error) {
	p.head, err = decodeHead(body)
	if err != nil {
		return p, err
	}
	body = body[headBytes:]
	keyBytes, importanceBytes := 8*(int(p.Writes)+int(p.Deletes)), 4*int(p.Importances)
	if int(p.WriterBytes)+keyBytes+importanceBytes > len(body) || p.Importances != 0 && p.Importances != p.Writes {
		return p, errMalformed
	}
	p.writer, body = body[:p.WriterBytes], body[p.WriterBytes:]
	p.rows = body
	p.keys, p.importance, p.values = body[:keyBytes], body[keyBytes:][:importanceBytes], body[keyBytes+importanceBytes:]
	isLayer := p.Table.Dense() && p.Writes == 1 && len(p.values) > 0 && len(p.values) <= row.MaxDenseBytes
	areRows := (!p.Table.Dense() || p.Writes == 0) && len(p.values) == int(p.Writes)*p.Table.Width()
	if keyBytes > 0 && !p.Table.Valid() || !isLayer && !areRows {
		return p, errMalformed
	}
	return p, nil
}

func appendNote(entry []byte, p partition.ID, note []byte) []byte {
	if entry == nil {
		entry = []byte{kindNotes}
	}
	entry = binary.LittleEndian.AppendUint32(entry, uint32(p))
	return append(binary.LittleEndian.AppendUint32(entry, uint32(len(note))), note...)
}

func cutNote(body []byte) (p partition.ID, note, rest []byte, ok bool) {
	if len(body) < 8 || int(binary.LittleEndian.Uint32(body[4:])) > len(body)-8 {
		return 0, nil, nil, false
	}
	end := 8 + int(binary.LittleEndian.Uint32(body[4:]))
	return partition.ID(binary.LittleEndian.Uint32(body)), body[8:end], body[end:], true
}
