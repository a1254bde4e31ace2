package rowset

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Digest sums the live rows of a key range, in all tables, with their versions and
// values. It leaves out tombstones, because copies drop those at different times.
func (s *Set) Digest(keys row.Range) (sum uint64) {
	var words [24]byte
	for _, table := range s.tables {
		binary.LittleEndian.PutUint64(words[:], uint64(table.ID()))
		for slot := range table.Scan(keys.Keys()) {
			if r := s.Read(table, slot); !r.Deleted() {
				binary.LittleEndian.PutUint64(words[8:], uint64(r.Key))
				binary.LittleEndian.PutUint64(words[16:], uint64(r.Version))
				sum += xxh3.HashSeed(words[:], xxh3.Hash(r.Value))
			}
		}
	}
	return sum
}
