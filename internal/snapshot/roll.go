package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/partition"
)

// heldIDs is how many a roll keeps in memory before it writes them out.
const heldIDs = 4 << 20

// roll is every id of a snapshot, by slice. They can outgrow memory, so it keeps
// them in a file, and hands them back a slice at a time. It is safe for concurrent use.
type roll struct {
	partitions, limit int
	// file has no name, so nothing is left behind however the process ends.
	file *os.File

	mu      sync.Mutex
	entries map[client.Table][]entry // by partition
	held    int
	size    int64
}

type entry struct {
	held    []byte
	written []extent
}

type extent struct{ offset, bytes int64 }

func newRoll(partitions int) (*roll, error) {
	file, err := os.CreateTemp("", "freshet-import-")
	if err != nil {
		return nil, err
	}
	return &roll{partitions: partitions, limit: heldIDs, file: file, entries: map[client.Table][]entry{}}, os.Remove(file.Name())
}

func (r *roll) add(table client.Table, ids []uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.entries[table] == nil {
		r.entries[table] = make([]entry, r.partitions)
	}
	entries, keys := r.entries[table], idOf(table)
	for _, id := range ids {
		e := &entries[partition.Of(keys.Key(id), r.partitions)]
		e.held = binary.LittleEndian.AppendUint64(e.held, id)
	}
	if r.held += len(ids); r.held < r.limit {
		return nil
	}
	r.held = 0
	for _, entries := range r.entries {
		for i, e := range entries {
			if len(e.held) == 0 {
				continue
			}
			if _, err := r.file.Write(e.held); err != nil {
				return fmt.Errorf("%w: an import needs 8 bytes for each row there: set TMPDIR to a folder with room", err)
			}
			entries[i] = entry{written: append(e.written, extent{r.size, int64(len(e.held))})}
			r.size += int64(len(e.held))
		}
	}
	return nil
}

// keys returns a slice's keys in rising order, which is that of a listing. No add may follow.
func (r *roll) keys(s slice) (keys []uint64, err error) {
	if r.entries[s.table] == nil {
		return nil, nil
	}
	e, table := r.entries[s.table][s.partition], idOf(s.table)
	take := func(packed []byte) {
		for id := range slices.Chunk(packed, 8) {
			keys = append(keys, uint64(table.Key(binary.LittleEndian.Uint64(id))))
		}
	}
	take(e.held)
	for _, written := range e.written {
		packed := make([]byte, written.bytes)
		_, unread := r.file.ReadAt(packed, written.offset)
		err = errors.Join(err, unread)
		take(packed)
	}
	slices.Sort(keys)
	return keys, err
}
