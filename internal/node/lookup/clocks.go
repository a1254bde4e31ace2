package lookup

import (
	"context"
	"fmt"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/port"
)

// pollForMarkEvery is how often a call that waits for a fresh proof looks for it.
const pollForMarkEvery = 20 * time.Millisecond

// callClock is the node's clock as one call must read it: ahead by any jump that has not been settled; see package freeze.
type callClock struct{ jump time.Duration }

func (c callClock) now() time.Duration { return clock.Now() + c.jump }

// clocked is a request that carries its caller's clocks.
type clocked interface {
	GetCallerTimeUs() int64
	GetCallerId() uint64
	GetCallerUptimeUs() int64
}

func clocksOf(request clocked) freeze.CallerReading {
	return freeze.CallerReading{Wall: freeze.Micros(request.GetCallerTimeUs()), ID: request.GetCallerId(), Uptime: freeze.Micros(request.GetCallerUptimeUs())}
}

// clockFor compares the node's clock with those of a call's caller. arrived must have just been read.
// If a jump alone would make the node refuse the call, it first waits a little for a proof from after the jump.
// The answer depends on the copies of table's model, in the partitions that partitionsRead lists.
func (s *Service) clockFor(ctx context.Context, arrived time.Duration, reading freeze.CallerReading, table string, partitionsRead func(*shardRows) []partition.ID) (callClock, error) {
	held := s.rows.Load()
	if held == nil {
		return callClock{}, s.Refuse(s.waiting())
	}
	freezes := held.Freezes()
	freezes.TickIfStepped(arrived)
	connection := port.CallerClock(ctx)
	jump := freezes.ForCaller(connection, arrived, reading.Wall)
	byWall, byUptime := freezes.Doubts(connection, arrived, reading)
	if jump.By == 0 && byWall.By == 0 && byUptime.By == 0 && freezes.SharedStep().By == 0 {
		return callClock{}, nil
	}
	model, read := held.ModelOf(table), partitionsRead(held)
	for now := arrived; ; now = clock.Now() {
		counted := jump
		for _, doubt := range []freeze.Jump{byWall, byUptime, freezes.SharedStep()} { // the step may come or go while the call waits
			if doubt.By > counted.By && held.HasProofUpTo(doubt.SeenAt, model, read) {
				counted = doubt
			}
		}
		fresh, doubtful := held.SortByJump(now, model, read, counted.By)
		if len(doubtful) == 0 {
			if now != arrived {
				admission.From(ctx).Requeue()
			}
			return callClock{counted.By}, nil
		}
		if jump.By > 0 && freezes.Settled(jump) {
			jump = freeze.Jump{}
			continue
		}
		if freezes.GiveUp(counted, now, len(fresh) > 0) || !clock.Sleep(ctx, pollForMarkEvery) {
			return callClock{}, s.refuseForJump(held, model.Copy(doubtful[0]), counted.By)
		}
	}
}

// refuseForJump names the partitions that are fresh by either clock, so that the caller asks again for those.
func (s *Service) refuseForJump(held *shardRows, doubtful partition.CopyID, jump time.Duration) error {
	detail := &freshetv1.NotReady{Host: s.name, Partition: uint32(doubtful.Partition)}
	detail.Reason = fmt.Sprintf("the caller's clock or another has jumped %v ahead, so the host may have been frozen, "+
		"and it has not caught up with the origin since: check the machines' clocks, and the link to the origin", jump.Round(time.Millisecond))
	fresh, _ := held.SortByJump(clock.Now(), doubtful.Model, held.Partitions(), jump)
	detail.ReadyPartitions = numbers(fresh)
	return notReadyError(detail)
}

// partitionsOf returns those of the shard's partitions that have a request's rows.
// An answer that has no rows, or that says that a table is unknown, speaks for the whole shard.
func (r *shardRows) partitionsOf(request *freshetv1.LookupManyRequest) []partition.ID {
	if len(request.Ids) == 0 {
		return r.Partitions()
	}
	isRead := map[partition.ID]bool{}
	ids := answer.Unpack(request.Ids)
	for t, name := range request.Tables {
		table, recorded := r.Catalog().Table(name)
		if !recorded {
			return r.Partitions()
		}
		for _, id := range ids[:request.Counts[t]] {
			p, _ := r.Locate(table.Key(id))
			isRead[p] = true
		}
		ids = ids[request.Counts[t]:]
	}
	return slices.DeleteFunc(slices.Clone(r.Partitions()), func(p partition.ID) bool { return !isRead[p] })
}
