package ledger

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

// packedPublish sets a thousand rows to the weights 1 and 0.
func packedPublish(t *testing.T, stamp entry.Stamp) []byte {
	b := batch.Batch{Table: table, Values: bytes.Repeat([]byte{0, 0x3c, 0, 0}, 1000)}
	for id := range uint64(1000) {
		b.IDs = append(b.IDs, id)
	}
	data, err := entry.EncodePublish(noon, stamp, b, shape, 0)
	packed := entry.WithPackedValues(data, b, entry.SkipUnchanged)
	if err != nil || len(packed) >= len(data) {
		t.Fatalf("%d bytes were packed to %d: %v", len(data), len(packed), err)
	}
	return packed
}

func (f fixture) expectPackedRows() {
	f.t.Helper()
	for id := range uint64(1000) {
		f.View().Read(table, []row.Key{table.Key(id)}, func(_ int, r row.Row) {
			if !bytes.Equal(r.Value, []byte{0, 0x3c, 0, 0}) {
				f.t.Fatalf("row %d is %x", id, r.Value)
			}
		})
	}
}

func TestAPackedEntryIsAppliedAndRefusedLikeAnyOther(t *testing.T) {
	f, packed := newFixture(t), packedPublish(t, stamp(5, 1))
	if _, err := f.Apply(0, packed); !errors.Is(err, ErrFenced) {
		t.Fatalf("before the writer's opening: %v", err)
	}
	f.apply(stamp(5, 0), 0, nil)
	first, err := f.Apply(0, packed)
	again, retryErr := f.Apply(0, entry.AppendTicketed(nil, packed, 1))
	if err != nil || retryErr != nil || first == 0 || again != first {
		t.Fatalf("version %d (%v), and %d for a retry (%v)", first, err, again, retryErr)
	}
	f.expectPackedRows()
}

// The other members have applied the entry. One that only refused it would go on with other rows and other versions.
func TestAMemberThatCannotExpandAnEntryAppliesNoMore(t *testing.T) {
	const keyBytes = 8 * 1000
	for name, at := range map[string]int{"a key": 100, "a group's width": keyBytes, "a weight": keyBytes + 100} {
		f, packed := newFixture(t), packedPublish(t, entry.Stamp{})
		packed[1+entry.HeadBytes+at] ^= 1
		if _, err := f.Apply(0, packed); !errors.Is(err, group.ErrNotLeader) {
			t.Errorf("a flipped bit in %s gave %v", name, err)
		}
		f.apply(stamp(5, 0), 0, group.ErrNotLeader)
	}
}

func TestAGuessExpandsPackedEntries(t *testing.T) {
	guessed, err := guessFrom(t, packedPublish(t, entry.Stamp{}))
	if err != nil {
		t.Fatal(err)
	}
	guessed.expectPackedRows()
}
