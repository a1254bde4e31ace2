package ledger

// Guards run before a publish is proposed; see package guard. But a request that breaks a limit may be the retry of one
// that was published, since the row or the limit may have changed in between. Only the log knows, so the leader asks it.

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func (l *Ledger) answerRetryQuery(data []byte) (uint64, error) {
	query, err := entry.ParseRetryQuery(data)
	if err != nil {
		return 0, err
	}
	p := publish{Publish: query}
	if !l.writers.sound(p.Writer) {
		l.MarkDamaged()
		return 0, group.ErrNotLeader
	}
	w := l.writers.byName[string(p.Writer)]
	if w == nil || w.Epoch < p.Epoch {
		return 0, nil
	}
	if w.fences(p) {
		return 0, w.fenced(p) // a replaced trainer's rows are far from its successor's, and it should hear the real reason
	}
	for _, r := range w.Recent {
		if r.Sequence == p.Sequence && r.Fingerprint == p.Fingerprint {
			return uint64(r.Version), nil
		}
	}
	followsAfter := func(r receipt) bool { return r.Sequence >= p.After }
	if p.After > 0 && !slices.ContainsFunc(w.Recent, followsAfter) {
		return 0, ErrEarly // its move must be measured from the publish that it overtook
	}
	return 0, nil
}

// Values is a guard.Published. It is Read for many keys, which it finds in no particular order.
func (v View) Values(table row.Table, keys []row.Key, found func(i int, value []byte)) bool {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	if v.incarnation != l.incarnation || l.missedEntry.Load() {
		return false
	}
	keysOf, places := make([][]row.Key, len(l.copies)), make([][]int, len(l.copies))
	for n, key := range keys {
		i, ok := l.copyOfRow(table, key)
		if !ok {
			return false
		}
		keysOf[i], places[i] = append(keysOf[i], key), append(places[i], n)
	}
	for i, held := range l.copies {
		held.ReadMany(table, keysOf[i], func(n int, r row.Row) { found(places[i][n], r.Value) })
		if len(keysOf[i]) > 0 && held.Damaged() {
			return false
		}
	}
	return true
}
