package wire

import "github.com/larkfeed/freshet/internal/model/partition"

// CopyID returns the copy that a message is about. A peer may name any, held here or not.
func (m *Message) CopyID() partition.CopyID {
	return partition.CopyID{Release: partition.Release(m.Release), Partition: partition.ID(m.Partition)}
}

// SetCopyID says which copy a message is about.
func (m *Message) SetCopyID(id partition.CopyID) {
	m.Release = uint32(id.Release)
	m.Partition = uint32(id.Partition)
}
