package ledger

// An override gives the group's rows versions above all that it lost. A region that was fed those would serve the older
// values until a salvage had been imported, and a trainer that published meanwhile would put that salvage in doubt.
// So an override that may lose what a region holds closes the group: it feeds nobody and opens no writer, and only
// salvages change its rows, until the operator reopens it. That state is in the log, so restarts and elections keep it.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// ErrClosed is why a closed group opens no writer.
var ErrClosed = errors.New("an override has closed the origin for a rescue: import what can be salvaged, and then run `freshet reopen`")

// Closed may be called at any time.
func (l *Ledger) Closed() bool { return l.currentChanges().ClosedAt != 0 }

// ReopenEntry returns the entry that reopens the group, or nil if it is open. A later override makes the entry void.
func (l *Ledger) ReopenEntry() []byte {
	closedAt := l.currentChanges().ClosedAt
	if closedAt == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64([]byte{entry.KindReopen}, uint64(closedAt))
}

func (l *Ledger) reopen(body []byte) error {
	if len(body) != 8 {
		return entry.ErrMalformed
	}
	c := l.changes
	if c.ClosedAt > row.Version(binary.LittleEndian.Uint64(body)) {
		return errors.New("another override has closed the group meanwhile: see `freshet status`")
	}
	if c.ClosedAt != 0 {
		c.ClosedAt, c.ReopenedAt = 0, l.version
	}
	l.setChanges(c)
	return nil
}

// checkOpenAt refuses a restore point at which the group had the rows of a backup, or half a salvage. No host ever served those.
func (c changes) checkOpenAt(point row.Version) error {
	switch {
	case c.ClosedAt != 0:
		return fmt.Errorf("the origin is closed for a rescue: run `freshet reopen`, and then %w", ErrNotUndoable)
	case point <= c.ReopenedAt:
		return fmt.Errorf("the history does not reach back into the rescue that ended at %s: %w", c.ReopenedAt.Time().Format("15:04:05 UTC"), ErrNotUndoable)
	}
	return nil
}

// closedTo reports whether an open or a publish must wait until the group is reopened.
func (l *Ledger) closedTo(p publish) bool {
	if l.changes.ClosedAt == 0 || p.Has(entry.Rescue) {
		return false
	}
	if len(p.Writer) > 0 {
		return p.Kind == entry.KindOpen // the override has fenced every writer, and one that publishes should hear that
	}
	return len(p.Keys) > 0
}
