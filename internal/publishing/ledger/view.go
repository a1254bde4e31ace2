package ledger

import (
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

// Read calls found with the applied state of each key, whose value is good only
// during that call. It reports false if the view has ended, a key is another group's, or rows are damaged.
func (v View) Read(table row.Table, keys []row.Key, found func(i int, r row.Row)) bool {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	for n, key := range keys {
		i, ok := l.copyOfRow(table, key)
		if !ok || v.incarnation != l.incarnation || l.missedEntry.Load() {
			return false
		}
		l.copies[i].Read(table, key, func(r row.Row) { found(n, r) })
		if l.copies[i].Damaged() {
			return false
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
