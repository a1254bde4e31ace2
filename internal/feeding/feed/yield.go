package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A relay lets only a few of its receivers catch up at a time (mux/ration.go). The sessions of the others send no rows, and read none.

// longestSilence is how often such a session shows that it is alive, so that its receiver neither gives it up nor turns to another relay.
const longestSilence = 2 * time.Second

// CatchingUp reports whether the session has work that must wait for its turn: raw rows, or a comparison of all rows.
func (s *Sender) CatchingUp() bool {
	return s.followsLog() && s.state != Checking && (s.forwarding != forwarding || s.ComparesRows())
}

// Sweeping reports whether that work goes through all keys.
func (s *Sender) Sweeping() bool {
	return s.CatchingUp() && (!s.readsLog() || s.round != nil || s.ComparesRows())
}

// ComparesRows reports whether the session is in a fill, or in an opening comparison of more than its dense layers.
func (s *Sender) ComparesRows() bool { return s.Comparing() && !s.positioned }

// Waits reports whether the session has nothing to do for a new block, since its last turn had to yield.
func (s *Sender) Waits() bool { return s.pace.Yields && s.CatchingUp() && !s.Forwarding() }

// TakeWork returns about how many rows the session has looked at in catching up, since the last call.
func (s *Sender) TakeWork() (rows int) {
	if rows, s.worked = s.worked, 0; !s.followsLog() {
		return 0
	}
	return rows
}

// appendSignOfLife appends a block of no rows, if one is due.
func (s *Sender) appendSignOfLife(now time.Duration, scratch *Scratch, out []*wire.Message) []*wire.Message {
	if now-s.activeAt < longestSilence {
		return out
	}
	s.activeAt = now
	scratch.changes, scratch.slots = scratch.changes[:0], scratch.slots[:0]
	return append(out, &wire.Message{Body: &wire.Message_Rows{Rows: s.encodeGathered(s.rowTable(), scratch)}})
}

// rowTable returns any table that is not dense, or nil. A session that has none never yields.
func (s *Sender) rowTable() *rowset.Table {
	for _, table := range s.feed.partition.Rows.Tables() {
		if !table.ID().Dense() {
			return table
		}
	}
	return nil
}
