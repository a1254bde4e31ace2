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
	"github.com/larkfeed/freshet/internal/storage/disk"
)

const (
	maintainHistoryEvery = 100 * time.Millisecond
	// History leaves free on the disk twice the node's rows, for the Raft log and the checkpoints, and spareDiskBytes more.
	spareDiskBytes   = 4 * checkpointBytes
	releasePinsEvery = time.Second
)

// openHistory makes room on the disk, so it must come before the groups are opened.
func (o *origin) openHistory(folder disk.FS) (err error) {
	o.history, err = undo.Open(folder, o.shape.Groups)
	if err != nil {
		return err
	}
	o.trimHistory(spareDiskBytes)
	for number, l := range o.ledgers {
		l.SetUndoLog(o.history.Log(number))
	}
	return nil
}

// maintainHistory writes the undo logs and trims them, until ctx ends.
func (o *origin) maintainHistory(ctx context.Context) {
	var held int64
	var measuredAt time.Duration
	for now := range clock.Ticks(ctx, maintainHistoryEvery) {
		if now-measuredAt >= time.Second {
			held = o.bytesHeld()
			measuredAt = now
		}
		o.trimHistory(2*held + spareDiskBytes)
	}
}

func (o *origin) trimHistory(reserve int64) {
	length := o.watcher.Current().Origin.History
	o.history.SetLength(length)
	o.history.Maintain(o.time.earliest(length), reserve)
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
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(o.history.Bytes()) })
}

// releasePins unpins the history of each rollback that has ended, until ctx ends. A node that gets no answer keeps its pins.
func (s *rollbackService) releasePins(ctx context.Context) {
	for range clock.Ticks(ctx, releasePinsEvery) {
		for _, pin := range s.origin.history.Pins() {
			if s.hasEnded(ctx, pin) {
				s.origin.history.Unpin(pin)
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
