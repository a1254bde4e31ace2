package entry

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// MaxWriterBytes is the longest name of a writer.
const MaxWriterBytes = 128

// Stamp names a publish for retries. With no Writer it is zero.
type Stamp struct {
	Writer          string
	Epoch, Sequence uint64
	// After, unless zero, is a sequence that must have come first.
	After uint64
}

// Head is the fixed part of a publish or an open.
type Head struct {
	// Second is the proposer's wall clock. It only makes versions readable.
	Second                 int64
	Epoch, Sequence, After uint64
	// Fingerprint is a hash of the rows, to tell a retry from a sequence used twice.
	Fingerprint                  uint64
	Table                        row.Table
	Writes, Deletes, Importances uint32
	WriterBytes                  uint8
}

const HeadBytes = 6*8 + 3*4 + 1

// append and decodeHead are written out, since encoding/binary's reflection would cost as much as several rows.
func (h Head) append(entry []byte) []byte {
	for _, word := range [...]uint64{uint64(h.Second), h.Epoch, h.Sequence, h.After, h.Fingerprint, uint64(h.Table)} {
		entry = binary.LittleEndian.AppendUint64(entry, word)
	}
	for _, count := range [...]uint32{h.Writes, h.Deletes, h.Importances} {
		entry = binary.LittleEndian.AppendUint32(entry, count)
	}
	return append(entry, h.WriterBytes)
}

func decodeHead(body []byte) (Head, error) {
	if len(body) < HeadBytes {
		return Head{}, ErrMalformed
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(body[8*i:]) }
	count := func(i int) uint32 { return binary.LittleEndian.Uint32(body[6*8+4*i:]) }
	return Head{
		Second: int64(word(0)), Epoch: word(1), Sequence: word(2), After: word(3), Fingerprint: word(4), Table: row.Table(word(5)),
		Writes: count(0), Deletes: count(1), Importances: count(2), WriterBytes: body[HeadBytes-1],
	}, nil
}

func (s Stamp) begin(entry []byte, kind byte, wall time.Time, h Head) ([]byte, error) {
	switch {
	case s == Stamp{}:
	case s.Writer == "" || len(s.Writer) > MaxWriterBytes:
		return nil, fmt.Errorf("writer: the name has %d bytes: use 1 to %d", len(s.Writer), MaxWriterBytes)
	case s.Epoch == 0:
		return nil, errors.New("stamp.epoch: it is zero: use the epoch that OpenWriter returned")
	case s.Sequence == 0 && kind == KindPublish:
		return nil, errors.New("stamp.sequence: it is zero: count a writer's publishes from 1")
	}
	h.Second, h.Epoch, h.Sequence, h.After, h.WriterBytes = wall.Unix(), s.Epoch, s.Sequence, s.After, uint8(len(s.Writer))
	entry = append(slices.Grow(entry, 1+HeadBytes+len(s.Writer)), kind)
	return append(h.append(entry), s.Writer...), nil
}

// EncodeOpen returns the entry that moves a writer to an epoch. With a zero stamp it only takes a version.
func EncodeOpen(wall time.Time, stamp Stamp) ([]byte, error) {
	return stamp.begin(nil, KindOpen, wall, Head{})
}

// EncodePublish checks a batch, and returns the entry that publishes it in a group.
func EncodePublish(wall time.Time, stamp Stamp, b batch.Batch, shape partition.Shape, group int) ([]byte, error) {
	return AppendPublish(nil, wall, stamp, b, shape, group)
}

// PublishBytes returns the size of a batch's entry, with room for WithFlags to work in place.
func PublishBytes(stamp Stamp, b batch.Batch) int {
	return 1 + HeadBytes + len(stamp.Writer) + 8*b.Len() + 4*len(b.Importance) + len(b.Values) + 1
}

// AppendPublish is EncodePublish onto the end of front.
func AppendPublish(front []byte, wall time.Time, stamp Stamp, b batch.Batch, shape partition.Shape, group int) ([]byte, error) {
	if err := b.CheckSize(); err != nil {
		return nil, err
	}
	if err := b.Check(); err != nil {
		return nil, err
	}
	h := Head{Table: b.Table, Writes: uint32(len(b.IDs)), Deletes: uint32(len(b.Deletes)), Importances: uint32(len(b.Importance))}
	entry, err := stamp.begin(slices.Grow(front, PublishBytes(stamp, b)), KindPublish, wall, h)
	if err != nil {
		return nil, err
	}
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
	binary.LittleEndian.PutUint64(entry[len(front)+fingerprintAt:], xxh3.Hash(entry[rowsAt:]))
	return entry, nil
}

// Publishes reports whether an entry from EncodePublish, with or without flags, still has just the changes of a batch.
func Publishes(entry []byte, b batch.Batch) bool {
	p, err := Parse(entry)
	if err == nil {
		var memory *Expansion
		memory, err = p.Expand()
		defer memory.Free()
	}
	if err != nil || p.Kind != KindPublish || p.Table != b.Table || int(p.Writes) != len(b.IDs) || int(p.Deletes) != len(b.Deletes) {
		return false
	}
	for i := range b.Len() {
		if row.Key(binary.LittleEndian.Uint64(p.Keys[8*i:])) != b.Table.Key(b.ID(i)) {
			return false
		}
	}
	return bytes.Equal(p.Values, b.Values) && (!p.Has(packed) || p.HasFingerprint())
}

// HasStamp reports whether an entry from EncodePublish or EncodeOpen still has a stamp.
func HasStamp(entry []byte, stamp Stamp) bool {
	h, err := decodeHead(entry[1:])
	if err != nil {
		return false
	}
	rest := entry[1+HeadBytes:]
	return int(h.WriterBytes) <= len(rest) && stamp == Stamp{string(rest[:h.WriterBytes]), h.Epoch, h.Sequence, h.After}
}

// fingerprintAt is where head.Fingerprint lies in an entry.
const fingerprintAt = 1 + 4*8

// RetryQuery returns the entry that asks whether an entry from EncodePublish is a retry.
// Its result is the version of the original, or zero if the group remembers none.
func RetryQuery(publish []byte) []byte {
	writerBytes := int(publish[HeadBytes])
	query := slices.Clone(publish[:1+HeadBytes+writerBytes])
	query[0] = KindRetryQuery
	return query
}

// ParseRetryQuery returns the stamp and the fingerprint in an entry from RetryQuery.
func ParseRetryQuery(entry []byte) (Publish, error) {
	h, err := decodeHead(entry[1:])
	if err != nil {
		return Publish{}, err
	}
	return Publish{Kind: KindRetryQuery, Head: h, Writer: entry[1+HeadBytes:]}, nil
}
