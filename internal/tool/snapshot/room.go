package snapshot

// Invariant: the origin's capacity stops an import before its first change, or never. So does its memory, as far as that can be foreseen.
//
// The import counts what it will add and delete. If its peak fits, it holds that room until it ends. It adds its rows before it
// deletes others, so that rankers always have one or the other. If only its result fits, it deletes first.
// If memory still runs short, its new rows wait for some, and do not fail.
//
// Exports and salvages bring back rows that there once was room for, and the capacity does not apply to them. An export may also take
// a full node's working memory. Only the origin knows which of a salvage's rows it lacks, so those are not counted beforehand.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	renewRoomEvery = time.Second
	// endRoomTimeout is short, since the origin also forgets a reservation that is not renewed.
	endRoomTimeout = 2 * time.Second
	// mostRefusals is how many leaders in a row may refuse a batch because they have yet to hear of the reservation.
	mostRefusals = 10
	// memoryPatience is how long a batch waits for memory. That of tombstones comes back only after two bounds.
	memoryPatience = time.Hour
	// noteWaitAfter is longer than a node that is full for a moment holds a batch back.
	noteWaitAfter = 10 * time.Second
)

// growth is by how much an import will yet change one measure of the rows. Both parts fall as it goes on.
type growth struct{ toAdd, toDelete atomic.Int64 }

func (g *growth) count(added, deleted int64) {
	g.toAdd.Add(added)
	g.toDelete.Add(deleted)
}

// peak returns by how much the rows will yet grow, at the most.
func (g *growth) peak(deletesFirst bool) int64 {
	if deletesFirst {
		return max(g.toAdd.Load()-g.toDelete.Load(), 0)
	}
	return max(g.toAdd.Load(), 0)
}

// room is what an import needs of the origin.
type room struct {
	isExport, deletesFirst bool
	// values is what counts against the capacity.
	values, memory growth
	// widths has the mean bytes of a row in each table.
	widths map[client.Table]int64
	// isFull says that some origin node's memory was, at the last renewal.
	isFull   atomic.Bool
	noteWait sync.Once
}

// memoryPeak counts on deletes only for an export, which may be the way out of a full origin. Their memory can take two bounds to come back.
func (r *room) memoryPeak() int64 { return r.memory.peak(r.deletesFirst && r.isExport) }

// count takes numbers of rows, which are negative for those that are done.
func (r *room) count(table client.Table, added, deleted int64) {
	width := r.widths[table]
	if table.Dimension == 0 { // the size of another layer is not known, and none is deleted first
		deleted = 0
	} else if !r.isExport {
		r.values.count(added*width, deleted*width)
	}
	r.memory.count(added*(width+row.MemoryOverhead), deleted*(width+row.MemoryOverhead))
}

// usage is what the groups' answers say together.
type usage struct {
	capacity, rows, reserved int64
	// These are as in a PrepareImportResponse.
	memoryForRows, memoryAtMost, reservedMemory int64
}

func usageOf(answers []*freshetv1.PrepareImportResponse) usage {
	u := usage{memoryForRows: math.MaxInt64, memoryAtMost: math.MaxInt64}
	for _, answer := range answers {
		// The nodes' files differ only while one is being changed.
		u.capacity, u.reserved = max(u.capacity, int64(answer.Capacity)), max(u.reserved, int64(answer.ReservedBytes))
		u.rows += int64(answer.RowBytes)
		if answer.MemoryForRows != nil {
			u.memoryForRows, u.memoryAtMost = min(u.memoryForRows, *answer.MemoryForRows), min(u.memoryAtMost, answer.MemoryAtMost)
			u.reservedMemory = max(u.reservedMemory, int64(answer.ReservedMemory))
		}
	}
	return u
}

// check passes an import that adds nothing, however full the origin is.
func (u usage) check(r *room) error {
	size := func(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }
	others := func(reserved int64) string {
		if reserved == 0 {
			return ""
		}
		return fmt.Sprintf(", and other imports are to add %s", size(reserved))
	}
	if values := r.values.peak(r.deletesFirst); values > 0 && u.capacity > 0 && u.rows+u.reserved+values > u.capacity {
		return fmt.Errorf("the import would add %s of rows, and the origin already holds %s of its capacity of %s%s: "+
			"delete rows, retire a release, or raise origin.capacity", size(values), size(u.rows), size(u.capacity), others(u.reserved))
	}
	spare := u.memoryForRows
	if r.isExport {
		spare = u.memoryAtMost
	}
	// Rows take more while they are on their way, and the log's cache keeps some of that.
	memory := r.memoryPeak()
	if memory += min(memory/2, u.memoryAtMost-u.memoryForRows); memory > 0 && memory+u.reservedMemory > spare {
		return fmt.Errorf("the import would take about %s, and the origin has memory for only %s more%s: "+
			"delete rows, retire a release, or give the origin nodes more memory", size(memory), size(spare), others(u.reservedMemory))
	}
	return nil
}

func (m *importer) prepare(ctx context.Context, request *freshetv1.PrepareImportRequest) ([]*freshetv1.PrepareImportResponse, error) {
	request.Writer = m.Name
	return callWithTimeout(ctx, m.Origin.PrepareImport, request)
}

// checkOriginTakes refuses an import that the origin would shut out, or has no room for. It sets room, unless the files are a salvage.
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
	if files.salvage != nil {
		return nil
	}
	return m.planRoom(ctx, files)
}

func (m *importer) planRoom(ctx context.Context, files *contents) error {
	m.Progress.begin("checking for room")
	m.room = &room{isExport: files.whole, widths: files.meanWidths()}
	stays := m.staysIn(files)
	for _, table := range files.tables {
		found, err := m.compareIDs(ctx, table, stays(table))
		if err != nil {
			return err
		}
		m.room.count(table, found.added, found.deleted)
		m.Progress.add(1/float64(len(files.tables)), 0, 0)
	}
	answers, err := m.prepare(ctx, &freshetv1.PrepareImportRequest{})
	if err != nil {
		return err
	}
	used := usageOf(answers)
	m.room.deletesFirst = used.check(m.room) != nil
	return used.check(m.room)
}

// meanWidths returns the bytes of a row in each table. The layers of a dense table differ.
func (c *contents) meanWidths() map[client.Table]int64 {
	widths, rows := map[client.Table]int64{}, c.rowsByTable()
	for _, s := range c.sources {
		for _, b := range s.blocks {
			widths[b.table] += b.rows * b.width
		}
	}
	for _, table := range c.tables {
		if widths[table] /= max(rows[table], 1); table.Dimension > 0 {
			widths[table] = int64(table.Width())
		}
	}
	return widths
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
	return release, usageOf(answers).check(m.room)
}

func (m *importer) renewRoom(ctx context.Context) error {
	r := m.room
	answers, err := m.prepare(ctx, &freshetv1.PrepareImportRequest{
		ReserveBytes: new(uint64(r.values.peak(r.deletesFirst))), ReserveMemory: uint64(r.memoryPeak()),
	})
	r.isFull.Store(usageOf(answers).memoryForRows <= 0)
	return err
}

// publishPatiently has the usual timeout, but lets a batch wait for longer while an origin node's memory is full.
func (m *importer) publishPatiently(ctx context.Context, rows client.Batch) error {
	waiting, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	go func() {
		for end := clock.Now() + callTimeout; clock.Now() < end && clock.Sleep(waiting, noteWaitAfter); {
			if m.room.isFull.Load() {
				end = clock.Now() + callTimeout
				m.room.noteWait.Do(func() {
					m.note("an origin node's memory is full, so rows wait until there is more, in", []string{rows.Table})
				})
			}
		}
		cancel()
	}()
	_, err := m.publisher.Publish(waiting, rows)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return fmt.Errorf("%w: %s", context.DeadlineExceeded, err.Error())
	}
	return err
}

// publishInRoom sends a batch again if a new leader, which has yet to hear of the reservation, refuses some of its ids.
func (m *importer) publishInRoom(ctx context.Context, rows client.Batch) error {
	for refusals := 0; ; refusals++ {
		err := m.publishPatiently(ctx, rows)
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
	m.room.count(table, -int64(added), -int64(deleted))
}
