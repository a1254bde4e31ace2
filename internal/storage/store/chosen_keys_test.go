package store

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Any id can be published, and the scramble from id to key has no secret. So keys may share their leading 32 bits.
// Loading a checkpoint inserts them in this order too.
func TestKeysThatShareAPrefixAreNotQuadratic(t *testing.T) {
	const rows = 30_000
	load := func(spacing row.Key) time.Duration {
		table := NewTable(row.NewTable("users", row.FP32, 4))
		defer table.Close()
		began := time.Now()
		for i := range row.Key(rows) {
			if _, present := table.Find(i * spacing); !present {
				table.Set(table.Insert(i*spacing), 1, make([]byte, 16))
			}
		}
		return time.Since(began)
	}
	if spread, crowded := load((1<<64-1)/rows), load(6); crowded > 20*spread+time.Second {
		t.Errorf("%d rows took %v with spread keys, and %v with keys that share a prefix", rows, spread, crowded)
	}
}

// An insert moves at most a segment's entries, and a search reads as many records as there are Candidates.
func TestChosenKeysMakeNoLongSegmentAndNoLongSearch(t *testing.T) {
	const rows = 4 * splitAt
	random := rand.New(rand.NewPCG(1, 2))
	for name, keyOf := range map[string]func(i uint64) uint64{
		"ascending":     func(i uint64) uint64 { return 6 * i },
		"descending":    func(i uint64) uint64 { return ^(6 * i) },
		"one prefix":    func(uint64) uint64 { return 5<<60 | random.Uint64()>>32&^1 },
		"many prefixes": func(uint64) uint64 { return 5<<60 | random.Uint64()>>maxDepth&^1 },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMirror(row.NewTable("t", row.FP16, 1))
			defer m.Close()
			for i := range uint64(rows) {
				m.put(row.Row{Key: row.Key(keyOf(i)), Version: 1, Value: []byte{1, 2}})
			}
			m.check(t)
			var keys []row.Key
			for slot := range m.Scan(0, ^row.Key(0)) {
				keys = append(keys, m.Row(slot).Key)
			}
			for i := 1; i < len(keys)-1; i++ {
				key := keys[i]
				s, _, _ := m.index.seek(key)
				if read := len(slices.Collect(m.Candidates(key ^ 1))); s.count > splitAt || read > 16 {
					t.Fatalf("key %x is in a segment of %d, and a search beside it reads %d records", key, s.count, read)
				}
				if shared := max(bits.LeadingZeros64(uint64(key^keys[i-1])), bits.LeadingZeros64(uint64(key^keys[i+1]))); m.TellingBits(key) <= shared {
					t.Fatalf("key %x shares %d bits with a neighbour, and is told by %d", key, shared, m.TellingBits(key))
				}
			}
		})
	}
}

func TestASearchThatAFlippedKeyLeadsAstrayReadsThatKey(t *testing.T) {
	const rows = 200
	table := NewTable(row.NewTable("t", row.FP16, 1))
	defer table.Close()
	for key := range row.Key(rows) {
		table.Set(table.Insert(key), 1, []byte{1, 2})
	}
	for damaged := range Slot(rows) {
		record := table.records.At(uint32(damaged))
		record[0] ^= 1 << (damaged % 8)
		for key := range row.Key(rows) {
			if _, found := table.Find(key); !found && !slices.Contains(slices.Collect(table.Candidates(key)), damaged) {
				t.Fatalf("damage to row %d hides row %d, and a lookup would not notice", damaged, key)
			}
		}
		record[0] ^= 1 << (damaged % 8)
	}
}
