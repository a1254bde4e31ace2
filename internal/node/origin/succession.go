package origin

// A trainer that is killed cannot wait for its requests to expire, and only a successor with the same name fences it.
// So the leader also refuses a request if one of its rows has been taken over: published by a writer that was
// opened after the request was sent. It is refused as expired, so a trainer that is alive sends it again.
//
// As with the expiry, the leader decides that under the lock with which entries join the log, and by its own clock alone.

import (
	"fmt"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// A leader that knows of more openings or rows than these forgets them, and instead refuses all that they could have refused.
const (
	mostOpenings  = 4 << 10
	mostRowsTaken = 16 << 10
)

var errTakenOver = fmt.Errorf("a writer that was opened since this request was sent may have published its rows: %w", errExpired)

// succession is what one group's leader knows of such writers. Its times are in milliseconds, as in a ClockReading.
type succession struct {
	term uint64
	// floor is the earliest time at which a request may have been sent. Nothing is kept that only an earlier one would need.
	floor uint64
	// openedAt has each writer's last opening, and newest the last of them all.
	openedAt map[string]uint64
	newest   uint64
	// takenAt has, for a row, the latest opening of a writer that has published it.
	takenAt map[tableRow]uint64
}

type tableRow struct {
	table string
	id    uint64
}

// followTerm is told the term in which the node leads, or zero. Writers may have been opened under another leader.
func (s *succession) followTerm(now time.Duration, term uint64) {
	if term != s.term || term == 0 {
		*s = succession{term: term, floor: uint64(now.Milliseconds())}
	}
}

// admit must be called for each request just before it joins the log.
func (s *succession) admit(now time.Duration, request *freshetv1.PublishToGroupRequest) error {
	writer, rows := request.GetStamp().GetWriter(), request.GetRows()
	switch {
	case writer == "":
	case rows == nil:
		s.noteOpening(uint64(now.Milliseconds()), writer)
	case s.isTakenOver(request):
		return errTakenOver
	case s.openedAt[writer] > s.floor:
		s.noteRows(s.openedAt[writer], rows)
	}
	return nil
}

func (s *succession) isTakenOver(request *freshetv1.PublishToGroupRequest) bool {
	expires, rows := request.Expires.GetMilliseconds(), request.Rows
	if request.LifetimeMs == 0 || len(rows.Ids)+len(rows.Deletes) == 0 {
		return false
	}
	sent := expires - min(request.LifetimeMs, expires)
	if sent < s.floor {
		return true
	}
	isTaken := func(id uint64) bool { return sent < s.takenAt[tableRow{rows.Table, id}] }
	return sent < s.newest && (slices.ContainsFunc(rows.Ids, isTaken) || slices.ContainsFunc(rows.Deletes, isTaken))
}

func (s *succession) noteOpening(at uint64, writer string) {
	if s.openedAt == nil || len(s.openedAt) == mostOpenings {
		s.floor = max(s.floor, s.newest)
		s.openedAt, s.takenAt = map[string]uint64{}, map[tableRow]uint64{}
	}
	s.openedAt[writer], s.newest = at, at
}

func (s *succession) noteRows(openedAt uint64, rows *freshetv1.Rows) {
	if len(s.takenAt)+len(rows.Ids)+len(rows.Deletes) > mostRowsTaken {
		*s = succession{term: s.term, floor: s.newest}
		return
	}
	for _, id := range slices.Concat(rows.Ids, rows.Deletes) {
		key := tableRow{rows.Table, id}
		s.takenAt[key] = max(s.takenAt[key], openedAt)
	}
}

// checkInTime is for the proposals of one entry, which fail together, just before that joins the log.
func (o *origin) checkInTime(now time.Duration, expires *freshetv1.ClockReading, proposals []proposal) error {
	if err := checkExpiry(expires, now); err != nil {
		return err
	}
	for _, p := range proposals {
		if err := o.successions[p.group].admit(now, p.request); err != nil {
			return err
		}
	}
	return nil
}
