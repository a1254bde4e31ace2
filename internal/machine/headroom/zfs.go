package headroom

import (
	"io/fs"
	"os"
	"strconv"
	"strings"
)

// procFiles is where the kernel tells of itself.
var procFiles = os.DirFS("/proc")

// zfsCacheBytes returns how much of ZFS's cache the kernel can reclaim, all of which MemAvailable leaves out.
// That is what is neither dirty nor in use, down to the cache's least size.
func zfsCacheBytes(proc fs.FS) float64 {
	text, _ := fs.ReadFile(proc, "spl/kstat/zfs/arcstats") // there is none without ZFS
	var aboveLeast, evictable float64
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line) // a name, a type and a figure
		if len(fields) != 3 {
			continue
		}
		figure, _ := strconv.ParseFloat(fields[2], 64)
		switch fields[0] {
		case "size":
			aboveLeast += figure
		case "c_min":
			aboveLeast -= figure
		case "mru_evictable_data", "mru_evictable_metadata", "mfu_evictable_data", "mfu_evictable_metadata":
			evictable += figure
		}
	}
	return max(min(aboveLeast, evictable), 0)
}
