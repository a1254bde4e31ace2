package host

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Answers are built in buffers that are used again, and sent from there.
func TestNoAnswerHasBytesOfAnother(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	values := model(2000, 1)
	r.publish(items, values)
	host, _ := r.startHost(r.hostOptions(whole))
	r.await(r.holds(host, "items", values))

	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			ids := slices.Collect(maps.Keys(values))
			for range 200 {
				ids = append(ids, rand.Uint64()) // not found, and so all zeros
			}
			for range 20 {
				rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
				rows, err := host.Lookup(t.Context(), "items", ids)
				if status.Code(err) == codes.ResourceExhausted {
					continue
				}
				if err != nil {
					t.Error(err)
					return
				}
				want := make([]byte, len(ids)*items.Width())
				for i, id := range ids {
					copy(want[i*items.Width():], values[id])
				}
				if !bytes.Equal(rows.Values, want) {
					t.Error("an answer has bytes that are not its rows'")
					return
				}
			}
		})
	}
	callers.Wait()
}
