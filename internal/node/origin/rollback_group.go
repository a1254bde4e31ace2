package origin

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/agreedtime"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

// mostClockSkew is how far a group's versions may be from the time of the node that has chosen a restore point. A version has only whole seconds.
const mostClockSkew = agreedtime.Tolerance + time.Second

// RollBackGroup is part of the RollbackService.
func (s *rollbackService) RollBackGroup(ctx context.Context, request *freshetv1.RollBackGroupRequest) (*freshetv1.RollBackGroupResponse, error) {
	o := s.origin
	if err := o.checkGroup(request.Group); err != nil {
		return nil, invalid(err)
	}
	number := int(request.Group)
	view, err := o.confirmedView(ctx, number)
	if err == nil {
		err = o.checkNotBehind(number)
	}
	if err != nil {
		return nil, asStatus(err)
	}
	if isUndoing := request.Step != freshetv1.RollBackGroupRequest_STEP_UNSPECIFIED && request.Step != freshetv1.RollBackGroupRequest_STEP_RESUME; isUndoing && o.ledgers[number].Closed() {
		return nil, refusal("%v", ledger.ErrClosed)
	}
	response := &freshetv1.RollBackGroupResponse{}
	switch request.Step {
	case freshetv1.RollBackGroupRequest_STEP_CHECK, freshetv1.RollBackGroupRequest_STEP_COUNT:
		err = s.examineUndoLog(ctx, view, request, response)
	case freshetv1.RollBackGroupRequest_STEP_STOP:
		err = s.stopWriters(ctx, request)
	case freshetv1.RollBackGroupRequest_STEP_RESUME:
		_, err = o.proposeAndWait(ctx, number, ledger.StopEntry(request.Release, request.Id, request.To.AsTime(), true))
	case freshetv1.RollBackGroupRequest_STEP_RESTORE:
		response.Restored, err = s.restoreSome(ctx, view, request)
	}
	stop := o.ledgers[number].Stop(request.Release)
	response.Done = describeCounts(stop.Counts)
	response.Finished = stop.ID == request.Id && stop.Finished()
	response.WritersStopped = stop.ID != 0 && !stop.Resumed
	return response, asStatus(err)
}

// stopWriters also notes a comparison. A rollback may find all of a group's rows right, and a salvage must not replace those unasked.
func (s *rollbackService) stopWriters(ctx context.Context, request *freshetv1.RollBackGroupRequest) error {
	o, number := s.origin, int(request.Group)
	if tables := o.ledgers[number].TablesOf(request.Release); len(tables) > 0 {
		if _, err := o.proposeAndWait(ctx, number, ledger.ComparisonEntry(o.time.now(), tables)); err != nil {
			return err
		}
	}
	_, err := o.proposeAndWait(ctx, number, ledger.StopEntry(request.Release, request.Id, request.To.AsTime(), false))
	return err
}

func (s *rollbackService) examineUndoLog(ctx context.Context, view ledger.View, request *freshetv1.RollBackGroupRequest, response *freshetv1.RollBackGroupResponse) error {
	o, number := s.origin, int(request.Group)
	if err := o.time.checkRestorePoint(request.To.AsTime()); err != nil {
		return err
	}
	takeVersion, _ := entry.EncodeOpen(o.time.now(), entry.Stamp{}) // only a stamp can be wrong
	taken, err := o.proposeAndWait(ctx, number, takeVersion)
	if err != nil {
		return err
	}
	response.Version = taken
	newest := row.Version(taken)
	query, err := view.Query(o.ledgers[number].PointAt(request.To.AsTime(), newest), newest, o.ledgers[number].TablesOf(request.Release))
	if err != nil {
		return err
	}
	source := s.source(ctx, number, pinOf(request), request.TrustOneCopy)
	if response.HadRows, err = view.HadRows(source, query); err != nil {
		return err
	}
	if request.Step == freshetv1.RollBackGroupRequest_STEP_CHECK {
		query.Tables = nil
	}
	counts, err := view.Count(source, query)
	response.Tables = map[uint64]*freshetv1.RollbackCounts{}
	var total ledger.Counts
	for table, counted := range counts {
		response.Tables[uint64(table)] = describeCounts(*counted)
		total = total.Plus(*counted)
	}
	if err != nil {
		return err
	}
	return o.checkMemoryForRollback(number, total, func() (int64, error) { return view.PeakOfRollback(source, query) })
}

// checkMemoryForRollback refuses one that would wait for memory halfway. It calls peak only if the group has no room for all the rows as new ones.
func (o *origin) checkMemoryForRollback(number int, total ledger.Counts, peak func() (int64, error)) error {
	const passingShortage = 1 << 20 // which rows in flight can cause, and which a rollback can wait out
	spare := max(o.memory.spare(number).ForRestores, 0)
	allowed := max(spare, passingShortage)
	if int64(total.Bytes+total.Restored*row.MemoryOverhead) <= allowed {
		return nil
	}
	needed, err := peak()
	if err != nil || needed <= allowed {
		return err
	}
	return refusal("group %d would bring back %s of deleted rows, and has memory for only %s: "+
		"give the origin nodes more, or import an export",
		number, humanize.Bytes(uint64(needed)), humanize.Bytes(uint64(spare)))
}

// checkClock refuses a group whose versions are not dated by our time, as when all nodes were last run with clocks that were ahead.
// It would go back to another time than the others.
func checkClock(number int, version row.Version, asked, latest time.Time) error {
	dated := version.Time()
	if dated.After(asked.Add(-mostClockSkew)) && dated.Before(latest.Add(mostClockSkew)) {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "group %d dates its changes %s, and it is %s: set the origin nodes' clocks right, or import an export",
		number, formatTime(dated), formatTime(asked))
}

func (s *rollbackService) restoreSome(ctx context.Context, view ledger.View, request *freshetv1.RollBackGroupRequest) (*freshetv1.RollbackCounts, error) {
	o, number := s.origin, int(request.Group)
	stop := o.ledgers[number].Stop(request.Release)
	switch {
	case stop.ID != request.Id:
		return nil, status.Errorf(codes.FailedPrecondition, "group %d has lost its record of the rollback: see `freshet status`", number)
	case request.MaxBytes == 0:
		return nil, invalid(errors.New("max_bytes: give at least 1"))
	case stop.Finished():
		return nil, nil
	}
	reader := s.pages.resume(number, pinOf(request), stop)
	source := reader.from(s.source(ctx, number, pinOf(request), request.TrustOneCopy))
	entry, counts, err := view.RestoreEntry(o.time.now(), stop, source, int(min(request.MaxBytes, restoreStepBytes)))
	if err != nil {
		return nil, err
	}
	s.pages.keep(reader, counts == ledger.Counts{})
	if err := o.memory.admit(clock.Now(), number, int64(len(entry)), func() int64 { return view.GrowthOfRestore(entry) }); err != nil {
		return nil, err
	}
	_, err = o.proposeAndWait(ctx, number, entry)
	return describeCounts(counts), err
}

// pinOf has no ID for a rollback that has not begun.
func pinOf(request *freshetv1.RollBackGroupRequest) undo.Pin {
	return undo.Pin{To: request.To.GetSeconds(), ID: request.Id, Release: request.Release}
}

func describeCounts(c ledger.Counts) *freshetv1.RollbackCounts {
	return &freshetv1.RollbackCounts{Restored: c.Restored, Deleted: c.Deleted, Bytes: c.Bytes, WaitingBytes: c.WaitingBytes}
}

func countsOf(c *freshetv1.RollbackCounts) ledger.Counts {
	return ledger.Counts{Restored: c.GetRestored(), Deleted: c.GetDeleted(), Bytes: c.GetBytes(), WaitingBytes: c.GetWaitingBytes()}
}
