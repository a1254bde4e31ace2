package ledger

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// View reads a ledger from any goroutine, until the ledger is next reset, loaded or dropped.
type View struct {
	ledger      *Ledger
	incarnation int
}

// View may be called at any time.
func (l *Ledger) View() View {
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	return View{l, l.incarnation}
}

// readTogether is how many rows are read under one hold of a copy's lock. Each hold may first wait for a publish
// to be applied, or for a block to be coded, which takes far longer than reading all these.
const readTogether = 512

// Read calls found with the applied state of each key, in no particular order. The value is good only
// during that call. It reports false if the view has ended, a key is another group's, or rows are damaged.
func (v View) Read(table row.Table, keys []row.Key, found func(i int, r row.Row)) bool {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	placesByCopy := make([][]int, len(l.copies))
	for place, key := range keys {
		i, ok := l.copyOfRow(table, key)
		if !ok || v.incarnation != l.incarnation {
			return false
		}
		placesByCopy[i] = append(placesByCopy[i], place)
	}
	read := func(held *exporter.Copy, places []int) (sound bool) {
		held.RLock()
		defer held.RUnlock()
		rows := held.Partition.Rows
		stored := rows.Existing(table)
		for _, place := range places {
			rows.LendKey(stored, keys[place], func(r row.Row) { found(place, r) })
		}
		return !rows.Damaged()
	}
	for i, places := range placesByCopy {
		for some := range slices.Chunk(places, readTogether) {
			if l.missedEntry.Load() || !read(l.copies[i], some) {
				return false
			}
		}
	}
	return true
}

// Use lends a copy. It reports false, and what was read must not be
// used, if the view has ended, the ledger has no such copy, or its rows are damaged.
func (v View) Use(id partition.CopyID, use func(*exporter.Copy)) bool {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	i, ok := l.copyOf(id)
	if !ok || v.incarnation != l.incarnation || l.missedEntry.Load() {
		return false
	}
	use(l.copies[i])
	return !l.copies[i].Damaged()
}
