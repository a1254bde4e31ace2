package group

// Raft reads the log in calls of the node, which take turns for all its groups. So an entry that has left the cache
// is not read then. Raft gets a *placeholder* of the same size, and the data is read on a lane when it is to be sent or applied.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/freshet/internal/publishing/wal"
)

// placeholderMark begins a placeholder's data. It is several flipped bits away from the first byte of any entry.
const placeholderMark = 0xf0

// placeholder stands for a stored entry. Raft counts an entry's bytes in and out, so it has as many.
func (n *Node) placeholder(e wal.Entry) *raftpb.Entry {
	length := int(e.Length)
	if e.Type == raftpb.EntryNormal && length > 0 {
		length += ChecksumBytes
	}
	if length >= len(n.blank) {
		n.blank = make([]byte, 2*length+1)
		n.blank[0] = placeholderMark
	}
	return withData(e, n.blank[:length:length])
}

func withData(e wal.Entry, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: new(e.Index), Term: new(e.Term), Type: e.Type.Enum(), Data: data}
}

func isPlaceholder(e *raftpb.Entry) bool { return len(e.Data) > 0 && e.Data[0] == placeholderMark }

// read passes to then a copy of some entries in which the placeholders have their data. The storage must still have those.
func (s *storage) read(lane Lane, entries []*raftpb.Entry, then func(now time.Duration, read []*raftpb.Entry)) {
	entries = slices.Clone(entries)
	stored := make([]wal.Entry, len(entries))
	for i, e := range entries {
		stored[i] = s.record(e.GetIndex())
	}
	s.node.run(lane, func(time.Duration) error {
		for i, e := range stored {
			if !isPlaceholder(entries[i]) {
				continue
			}
			data, err := s.node.log.Read(e)
			if err != nil {
				return err
			}
			entries[i] = withData(e, fromDisk(e, data))
		}
		return nil
	}, func(now time.Duration) { then(now, entries) })
}

// afterReads calls then once the reads that have begun are done, so that their segments may be deleted.
func (n *Node) afterReads(then func(now time.Duration)) {
	nothing := func(time.Duration) error { return nil }
	n.run(ReadToSendLane, nothing, func(time.Duration) { n.run(ReadToApplyLane, nothing, then) })
}
