package ledger

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/row"
)

// maxLeftAlone is how many rows a group remembers having left alone.
const maxLeftAlone = 1 << 15

// leftAlone remembers the publishes that left rows unchanged. Those rows are newer than their versions say, which
// a rescue must know. It decides nothing that is replicated: a member that replays its log may note fewer rows, since later entries have written them.
// It is safe for concurrent use.
type leftAlone struct {
	mu sync.Mutex
	leftAloneRecord
	rows int
}

// leftAloneRecord is saved as JSON.
type leftAloneRecord struct {
	// Recent is in order of versions.
	Recent []leftAlonePublish `json:",omitempty"`
	// Forgotten has, for each table, the last publish that left rows alone and is not in Recent.
	Forgotten map[row.Table]row.Version `json:",omitempty"`
	// Since is when the record begins.
	Since row.Version `json:",omitempty"`
}

type leftAlonePublish struct {
	Version row.Version
	Table   row.Table
	// Keys has 8 bytes for each row.
	Keys []byte
}

// note takes the positions of the writes that a publish left alone.
func (a *leftAlone) note(version row.Version, p publish, positions []uint32) {
	if len(positions) == 0 {
		return
	}
	keys := make([]byte, 0, 8*len(positions))
	for _, at := range positions {
		keys = append(keys, p.keys[8*at:][:8]...)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Recent, a.rows = append(a.Recent, leftAlonePublish{version, p.Table, keys}), a.rows+len(positions)
	for a.rows > maxLeftAlone {
		if a.Forgotten == nil {
			a.Forgotten = map[row.Table]row.Version{}
		}
		oldest := a.Recent[0]
		a.Forgotten[oldest.Table], a.rows = oldest.Version, a.rows-len(oldest.Keys)/8
		a.Recent[0], a.Recent = leftAlonePublish{}, a.Recent[1:]
	}
}

// untouched is what a group remembers of one table's rows that were left alone.
type untouched struct {
	// last has the last publish that left each row alone. Any row may also have been left alone at or before forgotten.
	last      map[row.Key]row.Version
	forgotten row.Version
}

func (a *leftAlone) of(table row.Table) untouched {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := untouched{last: map[row.Key]row.Version{}, forgotten: max(a.Since, a.Forgotten[table])}
	for _, p := range a.Recent {
		if p.Table == table {
			for key := range slices.Chunk(p.Keys, 8) {
				u.last[row.Key(binary.LittleEndian.Uint64(key))] = p.Version
			}
		}
	}
	return u
}

func (a *leftAlone) save() *leftAloneRecord {
	a.mu.Lock()
	defer a.mu.Unlock()
	return &leftAloneRecord{slices.Clone(a.Recent), maps.Clone(a.Forgotten), a.Since}
}

func (a *leftAlone) load(saved leftAloneRecord) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leftAloneRecord, a.rows = saved, 0
	for _, p := range saved.Recent {
		a.rows += len(p.Keys) / 8
	}
}
