package origin

import (
	"math"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// diskRoom tells images, which are saved beside the node, what group.Node.Room last said.
type diskRoom struct {
	folder       disk.FS
	needed, held atomic.Int64
}

func (r *diskRoom) follow(node *group.Node) {
	needed, held := node.Room()
	r.needed.Store(needed)
	r.held.Store(held)
}

// forBacklogs is exporter.Options.RoomForBacklogs. Backlogs get half of what is to spare, so that they give way before the
// log does. A snapshot is held to the same, and to its receiver's room as well.
func (r *diskRoom) forBacklogs() float64 {
	free, err := r.folder.Free()
	if err != nil {
		return math.MaxFloat32
	}
	return float64(free-r.needed.Load()) / 2 / float64(max(r.held.Load(), 1))
}
