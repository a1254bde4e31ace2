package wire

import "github.com/larkfeed/freshet/internal/model/partition"

// CopyID returns the copy that a message is about. A peer may name any, held here or not.
func (m *Message) CopyID() partition.CopyID {
	return partition.CopyID{Model: partition.Model(m.Model), Partition: partition.ID(m.Partition)}
}

// SetCopyID says which copy a message is about.
func (m *Message) SetCopyID(id partition.CopyID) {
	m.Model = string(id.Model)
	m.Partition = uint32(id.Partition)
}
