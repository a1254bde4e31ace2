package feed

// Compact takes one step towards returning the memory of removed rows, and reports whether there was one to take.
//
// That moves rows to other slots. Feeds and their logs name rows by slot, so it is only for a copy that has none, as a plain host's.
func (p *Partition) Compact() bool {
	if len(p.feeds) > 0 || p.Rows.Damaged() {
		return false
	}
	for _, table := range p.Rows.Tables() {
		if table.Sparse() {
			table.Compact()
			return true
		}
	}
	return false
}
