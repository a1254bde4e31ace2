package ledger

// What an override went on without may come back long afterwards, and must not undo what was published since. Rows show that by
// their versions, but only until their tombstones are dropped, or another override stamps them all again. So from an override
// on, a group also remembers when it last wrote each row, and when it last deleted each.
//
// These records are small. Once one is full, what the copies themselves have kept takes over; see exporter/past.go.

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/internal/model/row"
)

// maxTouched is how many rows a group remembers of each kind. Past that it forgets them all, which at worst puts rows in doubt.
const maxTouched = 1 << 19

// touched is when rows were last changed in one way. It decides nothing that is replicated, and is safe for concurrent use.
type touched struct {
	mu sync.Mutex
	// last is nil unless a record is being kept. It then has every such change that is later than upTo.
	last touchedRows
	upTo row.Version
}

type tableKey struct {
	table row.Table
	key   row.Key
}

// touchedRecord is saved as JSON.
type touchedRecord struct {
	UpTo row.Version
	Rows touchedRows
}

// touchedRows is saved as 16 bytes for each row, by table, and in the order of keys so that a simulation replays.
type touchedRows map[tableKey]row.Version

func (rows touchedRows) MarshalJSON() ([]byte, error) {
	packed := map[row.Table][]byte{}
	for _, at := range slices.SortedFunc(maps.Keys(rows), func(a, b tableKey) int { return cmp.Compare(a.key, b.key) }) {
		packed[at.table] = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(packed[at.table], uint64(at.key)), uint64(rows[at]))
	}
	return json.Marshal(packed)
}

func (rows *touchedRows) UnmarshalJSON(text []byte) error {
	var packed map[row.Table][]byte
	err := json.Unmarshal(text, &packed)
	*rows = touchedRows{}
	for table, rest := range packed {
		for ; len(rest) >= 16; rest = rest[16:] {
			(*rows)[tableKey{table, row.Key(binary.LittleEndian.Uint64(rest))}] = row.Version(binary.LittleEndian.Uint64(rest[8:]))
		}
	}
	return err
}

// begin follows an override, or precedes a rescue. latest is the last change so far.
func (t *touched) begin(latest row.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		t.last, t.upTo = touchedRows{}, latest
	}
}

// note takes 8 bytes for each key. The changes up to beforeOverride, the last before the last override, are the first to be forgotten.
func (t *touched) note(version row.Version, table row.Table, keys []byte, beforeOverride row.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		return
	}
	for key := range slices.Chunk(keys, 8) {
		t.last[tableKey{table, row.Key(binary.LittleEndian.Uint64(key))}] = version
	}
	if len(t.last) > maxTouched && t.upTo < beforeOverride {
		t.upTo = beforeOverride
		maps.DeleteFunc(t.last, func(_ tableKey, changed row.Version) bool { return changed <= t.upTo })
	}
	if len(t.last) > maxTouched {
		t.last = nil
	}
}

// narrow is given a version by which a row had had its last change. It returns one that may be lower, and whether that is the change's own.
func (t *touched) narrow(table row.Table, key row.Key, atMost row.Version) (version row.Version, exact bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		return atMost, false
	}
	if last := t.last[tableKey{table, key}]; last > t.upTo {
		return last, true
	}
	return min(atMost, t.upTo), false
}

func (t *touched) save() *touchedRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == nil {
		return nil
	}
	return &touchedRecord{t.upTo, maps.Clone(t.last)}
}

func (t *touched) load(saved *touchedRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last = nil; saved != nil {
		t.last, t.upTo = saved.Rows, saved.UpTo
	}
}
