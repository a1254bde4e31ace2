package fanout

import "github.com/larkfeed/freshet/internal/model/row"

// Cursor is one session's place in a log.
//
// Invariant: Began <= Unacknowledged <= Next <= the log's End.
type Cursor struct {
	// Began is the entry at which the cursor started.
	Began uint64
	// Unacknowledged is the first entry that the receiver may lack, and Next the first that it has not been sent.
	Unacknowledged, Next uint64
	// told is the entry after the last one with which it was given positions.
	told uint64
}

// Join returns a cursor at the log's end, for a receiver that will get all earlier rows in another way.
func (l *Log[B]) Join() Cursor { return cursorAt(l.End()) }

// Resume returns a cursor from which the log has all that a receiver lacks, or false if there is no such place.
//
// It goes back to the last of this log's positions that the receiver holds. The cursor begins after that, at the
// first entry that the receiver may lack: it has each one that is named in theirs, or whose name leads to such a name.
func (l *Log[B]) Resume(theirs Held) (Cursor, bool) {
	number, position, firstLacked := l.End(), l.last, l.End()
	// proved is those names of the entry after this one that the receiver holds, and change is that entry's digest.
	var proved Held
	var change Digest
	for !theirs.hasAny(position) {
		if number == l.First() {
			return Cursor{}, false
		}
		number--
		entry := l.At(number)
		changedNothing := position.hasAny(entry.resumesFrom)
		if position = entry.resumesFrom; changedNothing {
			continue
		}
		var held builder
		for name := range entry.Names.All() {
			if theirs.has(name) || proved.has(name.after(change)) {
				held.add(name)
			}
		}
		if proved, change = held.held(), entry.Digest; proved == nil {
			firstLacked = number
		}
	}
	return cursorAt(firstLacked), true
}

func cursorAt(number uint64) Cursor {
	return Cursor{Began: number, Unacknowledged: number, Next: number}
}

// Spare moves a cursor past the entries that the caller knows to be needless.
// Call it whenever the cursor or the log's end has moved. It changes nothing but the cursor.
func (l *Log[B]) Spare(c *Cursor, needless func(*B) bool) {
	spared := func(number uint64) bool { return needless(&l.At(number).Block) }
	for c.Next < l.End() && spared(c.Next) {
		c.Pass()
	}
	for c.Unacknowledged < c.Next && spared(c.Unacknowledged) {
		c.Unacknowledged++
	}
}

// Pass moves a cursor past an entry whose rows have been sent in a way that needs no receipt.
func (c *Cursor) Pass() {
	if c.Unacknowledged == c.Next {
		c.Unacknowledged++
	}
	c.Next++
}

// Acknowledge takes the receiver's word that it has so many entries from Began on. It reports false if it was not sent that many.
func (c *Cursor) Acknowledge(count uint64) bool {
	if count > c.Next-c.Began {
		return false
	}
	c.Unacknowledged = max(c.Unacknowledged, c.Began+count)
	return true
}

// Frontier lowers the frontier that a receiver could otherwise be promised to what the entries that it may lack allow.
func (l *Log[B]) Frontier(c *Cursor, otherwise row.Version) row.Version {
	if c.Unacknowledged == l.End() {
		return otherwise
	}
	return min(otherwise, l.At(c.Unacknowledged).Floor.Version())
}
