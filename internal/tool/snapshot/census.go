package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// heldIDs is how many a census keeps in memory before it writes them out.
const heldIDs = 4 << 20

// census is every id of a snapshot, by slice. They can outgrow memory, so it keeps
// them in a file, and hands them back a slice at a time. It is safe for concurrent use.
type census struct {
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
	// total is the sum of its keys, which shows a flipped bit in any one.
	total uint64
}

type extent struct{ offset, bytes int64 }

func newCensus(partitions int) (*census, error) {
	file, err := os.CreateTemp("", "freshet-import-")
	if err != nil {
		return nil, err
	}
	return &census{partitions: partitions, limit: heldIDs, file: file, entries: map[client.Table][]entry{}}, os.Remove(file.Name())
}

func (c *census) add(table client.Table, ids []uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[table] == nil {
		c.entries[table] = make([]entry, c.partitions)
	}
	entries, keys := c.entries[table], idOf(table)
	for _, id := range ids {
		e := &entries[partition.Of(keys.Key(id), c.partitions)]
		e.held = binary.LittleEndian.AppendUint64(e.held, id)
		e.total += uint64(keys.Key(id))
	}
	c.held += len(ids)
	if c.held < c.limit {
		return nil
	}
	c.held = 0
	for _, entries := range c.entries {
		for i, e := range entries {
			if len(e.held) == 0 {
				continue
			}
			if _, err := c.file.Write(e.held); err != nil {
				return fmt.Errorf("%w: an import needs 8 bytes for each row there: set TMPDIR to a folder with room", err)
			}
			entries[i] = entry{total: e.total, written: append(e.written, extent{c.size, int64(len(e.held))})}
			c.size += int64(len(e.held))
		}
	}
	return nil
}

// keys returns a slice's keys in rising order, which is that of a listing. No add may follow.
func (c *census) keys(s slice) (keys []uint64, err error) {
	if c.entries[s.table] == nil {
		return nil, nil
	}
	e, table := c.entries[s.table][s.partition], idOf(s.table)
	take := func(packed []byte) {
		for id := range slices.Chunk(packed, 8) {
			keys = append(keys, uint64(table.Key(binary.LittleEndian.Uint64(id))))
		}
	}
	take(e.held)
	for _, written := range e.written {
		packed := make([]byte, written.bytes)
		_, unread := c.file.ReadAt(packed, written.offset)
		err = errors.Join(err, unread)
		take(packed)
	}
	slices.Sort(keys)
	return keys, err
}

// total returns what a slice's keys must add up to, modulo 2^64. No add may follow.
func (c *census) total(s slice) uint64 {
	if c.entries[s.table] == nil {
		return 0
	}
	return c.entries[s.table][s.partition].total
}

func total(keys []uint64) (sum uint64) {
	for _, key := range keys {
		sum += key
	}
	return sum
}
