package origin

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// startBytes is ample for what a start writes beside its checkpoints.
const startBytes = 4 << 20

// diskRoom tells images, which are saved beside the node, what group.Node.Room last said.
type diskRoom struct {
	folder       disk.FS
	needed, held atomic.Int64
	// reserve holds enough for a start and a cycle, which is startBytes and forCycle, in case something else fills the disk.
	reserve  *disk.Reserve
	forCycle atomic.Int64
}

func (r *diskRoom) follow(node *group.Node) {
	needed, held := node.Room()
	r.needed.Store(needed)
	r.held.Store(held)
	r.forCycle.Store(node.RoomForCheckpoints())
}

// keepReserve runs until ctx ends. In a folder that lies in memory, room for checkpoints would be taken from the rows.
func (r *diskRoom) keepReserve(ctx context.Context, isInMemory bool) {
	for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = time.Second {
		want := int64(startBytes)
		if !isInMemory {
			want += r.forCycle.Load()
		}
		r.reserve.Keep(want)
	}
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
