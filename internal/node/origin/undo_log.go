package origin

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	maintainUndoLogEvery = 100 * time.Millisecond
	// spareDiskBytes is the least that history leaves free on the disk.
	spareDiskBytes   = 4 * checkpointBytes
	releasePinsEvery = time.Second
)

// openUndoLog makes room on the disk, so it must come before the groups are opened.
func (o *origin) openUndoLog(folder disk.FS) (err error) {
	o.undoLog, err = undo.Open(folder, o.shape.Groups)
	if err != nil {
		return err
	}
	o.trimUndoLog(spareDiskBytes)
	for number, l := range o.ledgers {
		l.SetUndoLog(o.undoLog.Log(number))
	}
	return nil
}

// maintainUndoLog writes the undo logs and trims them, until ctx ends.
func (o *origin) maintainUndoLog(ctx context.Context) {
	var held, logged int64
	var measuredAt time.Duration
	for now := range clock.Ticks(ctx, maintainUndoLogEvery) {
		if now-measuredAt >= time.Second {
			held, logged = o.bytesHeld(), wal.BytesIn(o.room.folder)
			measuredAt = now
		}
		o.trimUndoLog(roomLeftByHistory(held, logged, o.room.needed.Load()))
	}
}

// roomLeftByHistory is twice the node's rows, for the Raft log and the checkpoints, and spareDiskBytes more. What the log takes
// beyond twice the rows counts toward that: it is long only while the disk has room, and one cycle gives that back.
func roomLeftByHistory(held, logged, neededByGroups int64) int64 {
	usual, lent := 2*held+spareDiskBytes, max(logged-2*held, 0)
	return min(usual, max(usual-lent, neededByGroups, spareDiskBytes))
}

func (o *origin) trimUndoLog(reserve int64) {
	length := o.watcher.Current().Origin.History
	o.undoLog.SetLength(length)
	o.undoLog.Maintain(o.time.earliest(length), reserve)
}

func (o *origin) bytesHeld() (bytes int64) {
	for c := range o.replica.Copies {
		_, held := c.Unsaved()
		bytes += held
	}
	return bytes
}

func (o *origin) historyGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "freshet_history_bytes", Help: "Disk taken by the rows that this origin node keeps for rollbacks."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(o.undoLog.Bytes()) })
}

// releasePins unpins the history of each rollback that has ended, until ctx ends. A node that gets no answer keeps its pins.
func (s *rollbackService) releasePins(ctx context.Context) {
	for range clock.Ticks(ctx, releasePinsEvery) {
		for _, pin := range s.origin.undoLog.Pins() {
			if s.hasEnded(ctx, pin) {
				s.origin.undoLog.Unpin(pin)
				s.pages.forget(pin)
			}
		}
	}
}

// hasEnded asks the leader of group 0, since this node may be a member of no group.
func (s *rollbackService) hasEnded(ctx context.Context, pin undo.Pin) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var answer *freshetv1.GetRollbackResponse
	err := s.origin.leaders.Do(ctx, 0, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		answer, err = freshetv1.NewRollbackServiceClient(leader).GetRollback(ctx, &freshetv1.GetRollbackRequest{Release: pin.Release})
		return err
	})
	if err != nil {
		return status.Code(err) == codes.FailedPrecondition // there is no such release
	}
	switch ledger.Phase(answer.Rollback.GetPhase()) {
	case ledger.Stopping, ledger.Failed:
		return false // a rollback that takes another's place, or tries it again, has yet to pin for itself
	case ledger.Restoring:
		return answer.Rollback.GetId() != pin.ID
	}
	return true
}
