package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	magic       = "\xf5log"
	headerBytes = 24
)

// What a record does with its bootstrap.
const (
	keepBootstrap   = iota // it has none
	repeatBootstrap        // the same as before, so that older segments can go
	newBootstrap           // the group's log starts again
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errDirectory = errors.New("a frame's directory does not describe its data")
)

// Checksum is the one by which the log knows an entry's data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// record is a Write as a frame's directory has it.
type record struct {
	group     int
	action    uint64
	bootstrap []byte
	state     State
	entries   []Entry
}

// footerRecord is all that a footer holds. It is stored as the state of a group that does not exist.
var footerRecord = record{group: math.MaxInt32}

var footerBytes = int64(len(footerFrame(0, 0)))

func footerFrame(segment uint64, offset int64) []byte {
	frame := footerRecord.appendTo(make([]byte, headerBytes))
	directory := frame[headerBytes:]
	header{directoryBytes: uint32(len(directory)), directoryChecksum: Checksum(directory)}.put(frame, segment, offset)
	return frame
}

func isFooter(records []record) bool {
	return len(records) == 1 && records[0].group == footerRecord.group && records[0].action == keepBootstrap
}

// header gives the sizes of the two parts that follow it.
type header struct {
	directoryBytes, directoryChecksum uint32
	dataBytes                         uint64
}

func (h header) frameBytes() int64 { return headerBytes + int64(h.directoryBytes) + int64(h.dataBytes) }

// put writes the header of a frame at the given place. The place is under the
// checksum, so neither a misdirected write nor a row's value can pass for a frame.
func (h header) put(dst []byte, segment uint64, offset int64) {
	copy(dst, magic)
	binary.LittleEndian.PutUint32(dst[4:], h.directoryBytes)
	binary.LittleEndian.PutUint32(dst[8:], h.directoryChecksum)
	binary.LittleEndian.PutUint64(dst[12:], h.dataBytes)
	binary.LittleEndian.PutUint32(dst[20:], headerChecksum(dst, segment, offset))
}

func parseHeader(src []byte, segment uint64, offset int64) (header, bool) {
	if len(src) < headerBytes || binary.LittleEndian.Uint32(src[20:]) != headerChecksum(src, segment, offset) {
		return header{}, false
	}
	h := header{
		directoryBytes:    binary.LittleEndian.Uint32(src[4:]),
		directoryChecksum: binary.LittleEndian.Uint32(src[8:]),
		dataBytes:         binary.LittleEndian.Uint64(src[12:]),
	}
	return h, h.dataBytes < 1<<62
}

func headerChecksum(src []byte, segment uint64, offset int64) uint32 {
	var place [16]byte
	binary.LittleEndian.PutUint64(place[:], segment)
	binary.LittleEndian.PutUint64(place[8:], uint64(offset))
	return crc32.Update(Checksum(place[:]), castagnoli, src[:20])
}

func (r record) appendTo(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(r.group), r.action, r.state.Term, r.state.Vote, r.state.Commit,
		uint64(len(r.bootstrap)), uint64(len(r.entries)))
	dst = append(dst, r.bootstrap...)
	for _, e := range r.entries {
		dst = appendNumbers(dst, e.Index, e.Term, uint64(e.Type), uint64(e.Length), uint64(e.Checksum))
	}
	return dst
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

func parseDirectory(src []byte) ([]record, error) {
	var records []record
	bad := false
	next := func() uint64 {
		number, n := binary.Uvarint(src)
		src, bad = src[max(n, 0):], bad || n <= 0
		return number
	}
	for len(src) > 0 && !bad {
		r := record{group: int(uint32(next())), action: next(), state: State{next(), next(), next()}}
		bootstrapBytes, count := next(), next()
		if r.action > newBootstrap || bootstrapBytes > uint64(len(src)) {
			return nil, errDirectory
		}
		r.bootstrap, src = src[:bootstrapBytes], src[bootstrapBytes:]
		for ; count > 0 && !bad; count-- {
			r.entries = append(r.entries, Entry{
				Index: next(), Term: next(), Type: raftpb.EntryType(next()), Length: uint32(next()), Checksum: uint32(next()),
			})
		}
		records = append(records, r)
	}
	if bad {
		return nil, errDirectory
	}
	return records, nil
}

// locate places the records' entries end to end from offset, and returns where they stop.
func locate(records []record, segment uint64, offset int64) int64 {
	for _, r := range records {
		for i := range r.entries {
			r.entries[i].Segment, r.entries[i].offset = segment, offset
			offset += int64(r.entries[i].Length)
		}
	}
	return offset
}
