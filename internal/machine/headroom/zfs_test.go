package headroom

import (
	"fmt"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestWhatZFSWouldGiveBackIsFree(t *testing.T) {
	const stats = `9 1 0x01 147 39984 1405644657 619562335795635
name                            type data
c_min                           4    %d
size                            4    600
mru_evictable_data              4    200
mru_evictable_metadata          4    30
mru_ghost_evictable_data        4    9000
mfu_evictable_data              4    100
mfu_evictable_metadata          4    20
`
	available, total := uint64(10), uint64(1000)
	machine := procfs.Meminfo{MemAvailableBytes: &available, MemTotalBytes: &total}
	for least, want := range map[int]float64{50: 360, 500: 110, 700: 10} {
		proc := fstest.MapFS{"spl/kstat/zfs/arcstats": {Data: fmt.Appendf(nil, stats, least)}}
		if got := machinePool(machine, proc).free; got != want {
			t.Errorf("beside a cache of at least %d bytes, %v are free, want %v", least, got, want)
		}
	}
	if got := machinePool(machine, fstest.MapFS{}); got != (pool{free: 10, total: 1000}) {
		t.Errorf("without ZFS the machine has %+v", got)
	}
}
