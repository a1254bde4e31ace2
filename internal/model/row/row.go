// Package row defines what Freshet moves: a table's id, a key, a version and bytes.
package row

// Row is one state of one row. Two states of a row merge by highest version,
// so the order and number of times that they arrive make no difference.
type Row struct {
	Key     Key
	Version Version
	// Value is nil for a delete, and otherwise exactly the published bytes.
	Value []byte
}

// Deleted reports whether r is a tombstone.
func (r Row) Deleted() bool { return r.Value == nil }

// MemoryOverhead is about what a row's key, version and place in the index take in a node's memory, in bytes.
const MemoryOverhead = 32
