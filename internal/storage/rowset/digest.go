package rowset

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Digest sums the live rows of a key range, in all tables, with their versions and
// values. It leaves out tombstones, because copies drop those at different times.
// The digest of some keys is the sum of the digests of their parts.
func (s *Set) Digest(keys row.KeyRun) (sum uint64) {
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

// Shortened returns the longest beginning of a span in which no table has over so many bytes, or else just one row.
func (s *Set) Shortened(keys row.Span, bytes int) row.Span {
	const keyAndVersion = 16
	for _, table := range s.tables {
		id := table.ID()
		if !id.Dense() && table.Len()*(id.Width()+keyAndVersion) <= bytes {
			continue
		}
		rows, left := 0, bytes
		for slot := range table.Scan(keys.Keys()) {
			rows, left = rows+1, left-id.Width()-keyAndVersion
			if id.Dense() {
				left -= len(table.Row(slot).Value)
			}
			if left < 0 && rows > 1 {
				keys.Last = min(keys.Last, max(table.Row(slot).Key, keys.First+1)-1) // a damaged key may lie anywhere
				break
			}
		}
	}
	return keys
}
