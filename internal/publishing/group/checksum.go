package group

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// An entry lies in many buffers between its proposer and each machine. So in memory and in messages it has a checksum:
//
//	| 1 byte: checksumMark | 4 bytes: checksum | the machine's entry |
//
// This is the very checksum that the log stores, and that the sums are made of. It is checked wherever
// the entry is handed on. What is done about a broken one keeps every log sound:
//
//	proposing   the proposer calls VerifyChecksum, and refuses the request
//	receiving   Decode marks the message, the member drops it, and Raft sends it again
//	resending   the message is dropped, and so is the cache, so that the next is read from the disk
//	logging     the node stops before the write, and comes back without the entry, which it had not acknowledged
//	applying    the log's copy is used. The machine is damaged, and is loaded again from the checkpoint and the log on disk
//
// Calls of a Node take turns, for all its groups together. So while members keep up, no such call reads an entry's bytes.

const (
	checksumMark = 0xff
	// ChecksumBytes is the room that a checksum takes ahead of its entry.
	ChecksumBytes = 1 + 4
)

// WithChecksum returns a copy of an entry, with a checksum. Propose adds one to an entry that has none,
// but a proposer that does so itself can check afterwards that it covers the right bytes.
func WithChecksum(entry []byte) []byte {
	data := append(make([]byte, ChecksumBytes), entry...)
	PutChecksum(data)
	return data
}

// PutChecksum is WithChecksum without the copy, for an entry that was built after ChecksumBytes of room.
func PutChecksum(data []byte) {
	data[0] = checksumMark
	binary.LittleEndian.PutUint32(data[1:], wal.Checksum(data[ChecksumBytes:]))
}

// hasChecksum holds even if a bit of the mark has flipped. A machine's own entry begins with a small number.
func hasChecksum(data []byte) bool {
	return len(data) >= ChecksumBytes && bits.OnesCount8(data[0]) >= 7
}

// VerifyChecksum returns the machine's entry, which is part of data, and whether it is intact.
func VerifyChecksum(data []byte) (entry []byte, intact bool) {
	if !hasChecksum(data) {
		return data, true
	}
	checksum, entry := cutChecksum(data)
	return entry, data[0] == checksumMark && checksum == wal.Checksum(entry)
}

// cutChecksum returns an entry's checksum and the rest. It checks nothing.
// Raft's own entries, which are small, have no checksum until this makes one.
func cutChecksum(data []byte) (checksum uint32, entry []byte) {
	if !hasChecksum(data) {
		return wal.Checksum(data), data
	}
	return binary.LittleEndian.Uint32(data[1:]), data[ChecksumBytes:]
}

// asLogged returns what the log will note of an entry, unless the entry is damaged.
func asLogged(e *raftpb.Entry) wal.Entry {
	checksum, data := cutChecksum(e.Data)
	return wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Length: uint32(len(data)), Checksum: checksum}
}

// forDisk returns a write of the same entries without their checksums, to which those that the log makes are then held.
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
	bare.Check = func(described []wal.Entry) error {
		for i, e := range w.Entries {
			if described[i] != asLogged(e) {
				return errDamagedEntry
			}
		}
		return nil
	}
	return &bare
}

// fromDisk puts the log's checksum ahead of the data of an entry that has been read from it.
func fromDisk(e wal.Entry, data []byte) []byte {
	if e.Type != raftpb.EntryNormal || len(data) == 0 {
		return data
	}
	return append(binary.LittleEndian.AppendUint32([]byte{checksumMark}, e.Checksum), data...)
}

func isDamaged(e *raftpb.Entry) bool {
	_, intact := VerifyChecksum(e.Data)
	return !intact || isPlaceholder(e)
}

var errDamagedEntry = errors.New("an entry was damaged in memory: check this machine's memory")

// hasDamagedEntry reports whether a message would append an entry that fails its checksum.
func hasDamagedEntry(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && slices.ContainsFunc(message.Entries, isDamaged)
}

// resendsDamagedEntry is hasDamagedEntry for a message that is about to be sent. It checks only one that repeats
// an entry: the receiver checks them all, and if it drops one, Raft sends that entry again.
func (s *storage) resendsDamagedEntry(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp {
		return false
	}
	if s.sent == nil {
		s.sent = map[uint64]uint64{}
	}
	sent := s.sent[message.GetTo()]
	s.sent[message.GetTo()] = max(sent, message.GetIndex()+uint64(len(message.Entries)))
	return message.GetIndex() < sent && hasDamagedEntry(message)
}
