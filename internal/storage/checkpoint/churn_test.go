package checkpoint

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Ids come and go at a steady pace. The running relay sweeps their tombstones, and uses the slots again.
func TestARelayLoadsItsLogInTheMemoryThatItRanWith(t *testing.T) {
	const idsAtATime = 1000
	folder := disk.NewMemory()
	r := loggingRelay(t, folder)
	table, value := r.origin.Rows.Table(items), make([]byte, items.Width())
	var most int64
	for first := uint64(relayRows); first < 30*idsAtATime; first += idsAtATime {
		for _, value := range [][]byte{value, nil} {
			r.version++
			for id := range uint64(idsAtATime) {
				r.origin.Merge(table, row.Row{Key: items.Key(first + id), Version: r.version, Value: value}, feed.Arrival{})
			}
			r.commit()
			r.deliver()
			r.WriteLogs(target)
		}
		held := r.copy.Partition
		_, _, bytes := held.Rows.Size()
		most = max(most, bytes)
		held.DropTombstones(held.Rows.Table(items), row.Range{}, r.version)
	}
	if got := recovered(t, folder.Clone()); got != r.version {
		t.Fatalf("version %d of %d came back", got, r.version)
	}
	if _, _, bytes := start(t, folder.Clone(), owner).copy.Partition.Rows.Size(); bytes > most*3/2 {
		t.Errorf("the relay ran with at most %d bytes of rows, but its restart takes %d", most, bytes)
	}
}
