package store

// Size is what some tables hold together.
type Size struct {
	// Rows leaves out the tombstones.
	Rows, Tombstones int
	Bytes            int64
}

// CountIn has a new table keep its part of a total up to date. An owner of thousands of tables then need not ask each.
func (t *Table) CountIn(total *Size) { t.total = total }

// recount must follow every change to Len, Tombstones or Bytes.
func (t *Table) recount() {
	if t.total == nil {
		return
	}
	present := Size{Rows: t.Len() - t.tombstones, Tombstones: t.tombstones, Bytes: t.Bytes()}
	t.total.Rows += present.Rows - t.counted.Rows
	t.total.Tombstones += present.Tombstones - t.counted.Tombstones
	t.total.Bytes += present.Bytes - t.counted.Bytes
	t.counted = present
}
