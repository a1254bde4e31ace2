package sharing

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestValuesOfAnyLengthLastUntilTheyAreDropped(t *testing.T) {
	type added struct {
		position uint64
		value    []byte
	}
	var store values
	var kept []added
	random := rand.New(rand.NewPCG(1, 2))
	lengths := []int{0, 1, 256, 4096, chunkBytes / 2, chunkBytes - 1, chunkBytes, chunkBytes + 1}
	for i := range 500 {
		value := bytes.Repeat([]byte{byte(i)}, lengths[random.IntN(len(lengths))])
		kept = append(kept, added{store.add(value), value})
		if random.IntN(8) == 0 {
			kept = kept[random.IntN(len(kept)):]
			store.dropBefore(kept[0].position)
		}
		total := 0
		for _, want := range kept {
			total += len(want.value)
			if !bytes.Equal(store.at(want.position, len(want.value)), want.value) {
				t.Fatalf("after %d values, one of %d bytes has changed", i, len(want.value))
			}
		}
		if store.len() != total {
			t.Fatalf("%d bytes are counted, and %d kept", store.len(), total)
		}
	}
	store.dropBefore(store.end())
	if store.len() != 0 || store.chunks.len() != 0 {
		t.Errorf("%d bytes are left, in %d chunks", store.len(), store.chunks.len())
	}
}
