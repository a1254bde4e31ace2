package store

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// Any id can be published, and the scramble from id to key has no secret. So keys may share their leading 32 bits.
// Loading a checkpoint inserts them in this order too.
func TestKeysThatShareAPrefixAreNotQuadratic(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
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
