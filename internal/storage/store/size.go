package store

// Size is what some tables hold together.
type Size struct {
	// Rows leaves out the tombstones.
	Rows, Tombstones int
	Bytes            int64
	// Deleted is the part of Bytes that had the values of deleted rows, or a little less. Compact gives it back.
	Deleted int64
}

// CountIn has a new table keep its part of a total up to date. An owner of thousands of tables then need not ask each.
func (t *Table) CountIn(total *Size) { t.total = total }

// recount must follow every change to Len, Tombstones or Bytes.
func (t *Table) recount() {
	if t.total == nil {
		return
	}
	present := Size{Rows: t.Len() - t.tombstones, Tombstones: t.tombstones, Bytes: t.Bytes()}
	inWideSlots := t.tombstones
	if narrow := t.records.narrow; narrow != nil {
		inWideSlots = max(inWideSlots-narrow.rows, 0)
	}
	present.Deleted = int64(inWideSlots * t.id.Width())
	t.total.Deleted += present.Deleted - t.counted.Deleted
	t.total.Rows += present.Rows - t.counted.Rows
	t.total.Tombstones += present.Tombstones - t.counted.Tombstones
	t.total.Bytes += present.Bytes - t.counted.Bytes
	t.counted = present
}
