package ledger

// The log's part in expiry; see package expiry.

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/expiry"
)

type clockChange struct {
	Table  row.Table
	Tick   *expiry.Tick   `json:",omitempty"`
	Allow  row.Version    `json:",omitempty"`
	Roster *expiry.Roster `json:",omitempty"`
}

// expiryClocks has the clock of each table that has a ttl. It is read off the lane.
type expiryClocks struct {
	mu      sync.Mutex
	byTable map[row.Table]expiry.Clock
}

func (c *expiryClocks) save() map[row.Table]expiry.Clock {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.byTable)
}

func (c *expiryClocks) load(saved map[row.Table]expiry.Clock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byTable = map[row.Table]expiry.Clock{}
	maps.Copy(c.byTable, saved)
}

func (c *expiryClocks) set(table row.Table, clock expiry.Clock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if clock.TTL == 0 {
		delete(c.byTable, table)
	} else {
		c.byTable[table] = clock
	}
}

// ExpiryClock may be called at any time.
func (l *Ledger) ExpiryClock(table row.Table) expiry.Clock {
	l.clocks.mu.Lock()
	defer l.clocks.mu.Unlock()
	return l.clocks.byTable[table]
}

// ExpiryClocks returns all the clocks. It may be called at any time.
func (l *Ledger) ExpiryClocks() map[row.Table]expiry.Clock { return l.clocks.save() }

// TickEntry returns the entry that advances a table's clock.
func TickEntry(table row.Table, tick expiry.Tick) []byte {
	return jsonEntry(entry.KindExpiryClock, clockChange{Table: table, Tick: &tick})
}

// AllowExpiryEntry returns the entry that lets a table's rows up to a version expire, as far as they are due.
func AllowExpiryEntry(table row.Table, upTo row.Version) []byte {
	return jsonEntry(entry.KindExpiryClock, clockChange{Table: table, Allow: upTo})
}

// RosterEntry returns the entry that gives a table's clock the next revision of its roster.
func RosterEntry(table row.Table, roster expiry.Roster) []byte {
	return jsonEntry(entry.KindExpiryClock, clockChange{Table: table, Roster: &roster})
}

func (l *Ledger) applyClockChange(body []byte) error {
	var change clockChange
	if json.Unmarshal(body, &change) != nil {
		return entry.ErrMalformed
	}
	clock := l.ExpiryClock(change.Table)
	if change.Tick != nil {
		clock = clock.Advance(*change.Tick, l.version)
	}
	if change.Roster != nil {
		clock = clock.Enrol(*change.Roster)
	}
	l.clocks.set(change.Table, clock.Allow(change.Allow))
	return nil
}

// ExpireEntry returns the entry that deletes those of some rows that may expire when it is applied.
func ExpireEntry(wall time.Time, table row.Table, keys []row.Key, shape partition.Shape, group int) ([]byte, error) {
	deletes := batch.Batch{Table: table, Deletes: make([]uint64, len(keys))}
	for i, key := range keys {
		deletes.Deletes[i] = table.ID(key)
	}
	data, err := entry.EncodePublish(wall, entry.Stamp{}, deletes, shape, group)
	if err != nil {
		return nil, err
	}
	data[0] = entry.KindExpire
	return data, nil
}

func (l *Ledger) applyExpire(now time.Duration, data []byte) (uint64, error) {
	version, err := l.commit(now, data, byExpiry)
	return uint64(version), err
}

// removeUnexpired takes out of writes the rows that have been published or deleted since the leader chose them.
//
// A member that replays the entry over an image that ran ahead agrees with the others. Either its row
// is as they saw it, or it is newer than the entry, and would have outlived the delete anyway.
func (l *Ledger) removeUnexpired(table row.Table) {
	allowed := l.ExpiryClock(table).Allowed
	for i, held := range l.copies {
		l.writes[i] = slices.DeleteFunc(l.writes[i], func(write exporter.Write) (stays bool) {
			held.Read(table, write.Key, func(r row.Row) { stays = r.Deleted() || r.Version > allowed })
			return stays
		})
	}
}

// ScanVersions is expiry.Rows.
func (v View) ScanVersions(table row.Table, from expiry.Cursor, limit int, visit func(row.Key, row.Version)) (next expiry.Cursor, ok bool) {
	l := v.ledger
	l.swapping.RLock()
	defer l.swapping.RUnlock()
	if v.incarnation != l.incarnation || from.Copy >= len(l.copies) {
		return next, false
	}
	held := l.copies[from.Copy]
	key, _ := held.List(table, from.Key, limit, func(r row.Row) {
		if !r.Deleted() {
			visit(r.Key, r.Version)
		}
	})
	switch {
	case key != 0:
		next = expiry.Cursor{Copy: from.Copy, Key: key}
	case from.Copy+1 < len(l.copies):
		next = expiry.Cursor{Copy: from.Copy + 1}
	}
	return next, !held.Damaged()
}
