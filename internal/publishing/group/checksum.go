package group

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// An entry lies in many buffers between its proposer and each machine. So in memory it has a checksum:
//
//	| 1 byte: checksumMark | 8 bytes: checksum | the machine's entry |
//
// It is checked wherever the entry is handed on. What is done about a broken one keeps every log sound:
//
//	proposing   the proposal is refused
//	sending     the message is dropped, and so is the cache, so that the next is read from the disk
//	receiving   the message is dropped, and Raft sends it again
//	logging     the node stops before the write, and comes back without the entry, which it had not acknowledged
//	applying    the log's checksum is used. The machine is damaged, and is loaded again from the checkpoint and the log on disk
//
// On disk the log's own checksum takes over, and in a message these checksums follow the entries.

const (
	checksumMark  = 0xff
	checksumBytes = 1 + 8
)

// WithChecksum returns a copy of an entry, with a checksum. Propose adds one to an entry that has none,
// but a proposer that does so itself can check afterwards that it covers the right bytes.
func WithChecksum(entry []byte) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint64([]byte{checksumMark}, xxh3.Hash(entry)), entry)
}

// hasChecksum holds even if a bit of the mark has flipped. A machine's own entry begins with a small number.
func hasChecksum(data []byte) bool {
	return len(data) >= checksumBytes && bits.OnesCount8(data[0]) >= 7
}

// VerifyChecksum returns the machine's entry, which is part of data, and whether it is intact.
func VerifyChecksum(data []byte) (entry []byte, intact bool) {
	if !hasChecksum(data) {
		return data, true
	}
	entry = data[checksumBytes:]
	return entry, data[0] == checksumMark && binary.LittleEndian.Uint64(data[1:]) == xxh3.Hash(entry)
}

// cutChecksum returns an entry's checksum, if it has one, and the rest. It checks nothing.
func cutChecksum(data []byte) (checksum, entry []byte) {
	if !hasChecksum(data) {
		return nil, data
	}
	return data[:checksumBytes], data[checksumBytes:]
}

// forDisk returns a write of the same entries without their checksums, which are checked once the log has made its own.
func forDisk(w *wal.Write) *wal.Write {
	if w == nil || len(w.Entries) == 0 {
		return w
	}
	bare := *w
	bare.Entries = make([]*raftpb.Entry, len(w.Entries))
	for i, e := range w.Entries {
		_, data := cutChecksum(e.Data)
		bare.Entries[i] = &raftpb.Entry{Term: e.Term, Index: e.Index, Type: e.Type, Data: data}
	}
	bare.Check = func() error {
		if slices.ContainsFunc(w.Entries, isDamaged) {
			return errDamagedEntry
		}
		return nil
	}
	return &bare
}

// fromDisk adds a checksum to the data of an entry that has been read from the log, and then holds it to the log's checksum again.
func fromDisk(e wal.Entry, data []byte) ([]byte, error) {
	if e.Type != raftpb.EntryNormal || len(data) == 0 {
		return data, nil
	}
	checksummed := WithChecksum(data)
	if !e.Matches(checksummed[checksumBytes:]) {
		return nil, errDamagedEntry
	}
	return checksummed, nil
}

func isDamaged(e *raftpb.Entry) bool { return !isIntact(e.Data) }

func isIntact(data []byte) bool {
	_, intact := VerifyChecksum(data)
	return intact
}

var errDamagedEntry = errors.New("an entry was damaged in memory: check this machine's memory")

// hasDamagedEntry reports whether a message would append an entry that fails its checksum.
func hasDamagedEntry(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && slices.ContainsFunc(message.Entries, isDamaged)
}
