package snapshot

// Invariant: the origin's capacity stops an import before its first change, or never.
//
// The import counts what it will add and delete. If its peak fits, it holds that room until it ends. It adds its rows before it
// deletes others, so that rankers always have one or the other. If only its result fits, it deletes first.
// Exports and salvages bring back rows that there once was room for, and the capacity does not apply to them.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	renewRoomEvery = time.Second
	// endRoomTimeout is short, since the origin also forgets a reservation that is not renewed.
	endRoomTimeout = 2 * time.Second
	// mostRefusals is how many leaders in a row may refuse a batch because they have yet to hear of the reservation.
	mostRefusals = 10
)

// room is what an import needs of the origin's capacity, in bytes of values.
type room struct {
	deletesFirst bool
	// toAdd and toDelete fall as the import goes on.
	toAdd, toDelete atomic.Int64
}

// peak returns by how much the rows will yet grow, at the most.
func (r *room) peak() int64 {
	if r.deletesFirst {
		return max(r.toAdd.Load()-r.toDelete.Load(), 0)
	}
	return max(r.toAdd.Load(), 0)
}

// usage is what the groups' answers say together.
type usage struct{ capacity, rows, reserved int64 }

func usageOf(answers []*freshetv1.PrepareImportResponse) (u usage) {
	for _, answer := range answers {
		// The nodes' files differ only while one is being changed.
		u.capacity, u.reserved = max(u.capacity, int64(answer.Capacity)), max(u.reserved, int64(answer.ReservedBytes))
		u.rows += int64(answer.RowBytes)
	}
	return u
}

// check passes an import that adds nothing, however full the origin is.
func (u usage) check(growth int64) error {
	if growth == 0 || u.capacity == 0 || u.rows+u.reserved+growth <= u.capacity {
		return nil
	}
	size := func(bytes int64) string { return humanize.Bytes(uint64(bytes)) }
	others := ""
	if u.reserved > 0 {
		others = fmt.Sprintf(", and other imports are to add %s", size(u.reserved))
	}
	return fmt.Errorf("the import would add %s of rows, and the origin already holds %s of its capacity of %s%s: "+
		"delete rows, retire a release, or raise origin.capacity", size(growth), size(u.rows), size(u.capacity), others)
}

func (m *importer) prepare(ctx context.Context, request *freshetv1.PrepareImportRequest) ([]*freshetv1.PrepareImportResponse, error) {
	request.Writer = m.Name
	return callWithTimeout(ctx, m.Origin.PrepareImport, request)
}

// checkOriginTakes refuses an import that the origin would shut out, or has no room for. It sets room if the capacity applies.
func (m *importer) checkOriginTakes(ctx context.Context, files *contents) error {
	request := &freshetv1.PrepareImportRequest{}
	for _, table := range files.tables {
		if !table.Retired {
			request.Tables = append(request.Tables, table.Name)
		}
	}
	answers, err := m.prepare(ctx, request)
	if err != nil {
		return err
	}
	for _, answer := range answers {
		if len(answer.StoppedTables) > 0 {
			return fmt.Errorf("%w: release %s takes no rows until an operator runs `freshet rollback --release %[2]s --resume-writers`",
				client.ErrRolledBack, client.Table{Name: answer.StoppedTables[0]}.Release())
		}
		if answer.Closed && files.salvage == nil {
			return errors.New("an override has closed the origin for a rescue: import what can be salvaged, and then run `freshet reopen`")
		}
	}
	if usageOf(answers).capacity == 0 || files.whole || files.salvage != nil {
		return nil
	}
	return m.planRoom(ctx, files)
}

func (m *importer) planRoom(ctx context.Context, files *contents) error {
	m.Progress.begin("checking the capacity")
	m.room = &room{}
	stays := m.staysIn(files)
	for _, table := range files.tables {
		if table.Dimension == 0 {
			continue
		}
		found, err := m.compareIDs(ctx, table, stays(table))
		if err != nil {
			return err
		}
		m.room.toAdd.Add(found.added * int64(table.Width()))
		m.room.toDelete.Add(found.deleted * int64(table.Width()))
		m.Progress.add(1/float64(len(files.tables)), 0, 0)
	}
	answers, err := m.prepare(ctx, &freshetv1.PrepareImportRequest{})
	if err != nil {
		return err
	}
	used := usageOf(answers)
	m.room.deletesFirst = used.check(m.room.peak()) != nil
	return used.check(m.room.peak())
}

// holdRoom reserves what planRoom has found, until release is called. It looks again once every leader has the reservation,
// so of two imports that begin together at least one sees the other.
func (m *importer) holdRoom(ctx context.Context) (release func(), _ error) {
	if m.room == nil || m.DryRun {
		return func() {}, nil
	}
	renewing, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	release = func() {
		stop()
		renewer.Wait()
		ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), endRoomTimeout)
		defer cancel()
		_, _ = m.prepare(ending, &freshetv1.PrepareImportRequest{Finished: true})
	}
	if err := m.renewRoom(ctx); err != nil {
		return release, err
	}
	renewer.Go(func() {
		for range clock.Ticks(renewing, renewRoomEvery) {
			briefly, cancel := context.WithTimeout(renewing, 5*renewRoomEvery) // so that a group with no leader costs the others no room
			_ = m.renewRoom(briefly)                                           // publishInRoom reports a failure that matters
			cancel()
		}
	})
	answers, err := m.prepare(ctx, &freshetv1.PrepareImportRequest{})
	if err != nil {
		return release, err
	}
	return release, usageOf(answers).check(m.room.peak())
}

func (m *importer) renewRoom(ctx context.Context) error {
	_, err := m.prepare(ctx, &freshetv1.PrepareImportRequest{ReserveBytes: new(uint64(m.room.peak()))})
	return err
}

// publishInRoom sends a batch again if a new leader, which has yet to hear of the reservation, refuses some of its ids.
func (m *importer) publishInRoom(ctx context.Context, rows client.Batch) error {
	for refusals := 0; ; refusals++ {
		_, err := callWithTimeout(ctx, m.publisher.Publish, rows)
		if _, isFull := errors.AsType[*client.CapacityError](err); !isFull || m.room == nil || refusals == mostRefusals {
			return err
		}
		if err := m.renewRoom(ctx); err != nil {
			return err
		}
	}
}

// noteGrowth counts rows that have been added, or are about to be deleted.
func (m *importer) noteGrowth(table client.Table, added, deleted int) {
	if m.room != nil && table.Dimension > 0 {
		m.room.toAdd.Add(-int64(added * table.Width()))
		m.room.toDelete.Add(-int64(deleted * table.Width()))
	}
}
