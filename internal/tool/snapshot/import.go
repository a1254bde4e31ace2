package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// Others says what becomes of a table's rows that the files do not have.
type Others string

// Auto deletes them if the files are a whole snapshot, for then they were created since.
// It does the same under a map of slots, which lists every id that has a row of its own.
const (
	Auto   Others = "auto"
	Keep   Others = "keep"
	Delete Others = "delete"
)

// Import says what to load.
type Import struct {
	Origin *client.Origin
	// Open is called once the files have passed, unless they are a salvage.
	Open func(context.Context) (*client.Publisher, error)
	// OpenAs opens another writer. It is needed for tables that hold a module.
	OpenAs func(ctx context.Context, writer string) (*client.Publisher, error)
	// DryRun only counts rows.
	DryRun bool
	// Redelete makes a salvage's deletes, in place of importing its rows.
	Redelete bool
	// Paths are files, or folders of them. Tables is empty for all that they hold.
	Paths, Tables []string
	// Release, if set, is the release whose tables the names in the files stand for.
	Release string
	// Renames gives tensors other names.
	Renames map[string]string
	// Ignore has the names of tensors to leave out, in which * stands for any part.
	Ignore []string
	// IgnoreTimes takes the files for one save, whenever they were written.
	IgnoreTimes bool
	// NewLayout lets a module replace one of another layout.
	NewLayout bool
	// RoundTowers lets a module into a table that rounds its weights.
	RoundTowers bool
	// AnyColumnOrder takes the operator's word that rankers give a tower a TorchRec collection's columns as its trainer did.
	AnyColumnOrder bool
	// Note, if set, is told of what the import leaves out.
	Note func(string)
	// Ranks is how many ranks wrote the files of a distributed checkpoint that has no index.
	Ranks int
	// Int8Layout is that of U8 tensors. If it is empty they are taken for FBGEMM's, unless they may have another.
	Int8Layout Int8Layout
	// Layouts gives, for a dense table whose layer 0 has no layout, a file of the same module, or NoLayout.
	Layouts map[string]string
	Others  Others
	// Exact publishes weights as they are in the table's format, whatever its grid.
	Exact bool
	// Doubtful says which of a salvage's rows to publish, of those that the origin cannot prove newer than its own.
	Doubtful freshetv1.RescueRequest_Doubtful
	// TakeUnproven has a merge or a rebase publish the rows that it would otherwise count as Unproven.
	TakeUnproven bool
	// KeepDoubtful and KeepUnproven say that the operator has chosen to leave those rows as the origin has them.
	KeepDoubtful, KeepUnproven bool
	// DeleteUnknown has Redelete delete the rows that it would otherwise count as kept.
	DeleteUnknown bool
	// Name is that of the writer which Open opens. The cluster's status calls the import so.
	Name string
	// Unpaced publishes without waiting for the regions to have room.
	Unpaced bool
	// BytesPerSecond limits what is published, unless it is zero.
	BytesPerSecond float64
	Progress       *Progress

	// shortNames has those of the tables of Release.
	shortNames []string
	// keepsFullNames says that the files' own names never stand for those; see matchReleases.
	keepsFullNames bool
	// endedReleases are the cluster's retired and aborted ones.
	endedReleases []string
	// cluster is as in a Manifest.
	cluster string
}

// Outcome counts one table's rows by what became of them.
type Outcome struct {
	Table                                    string
	Unchanged, Changed, Added, Deleted, Kept int
	// Salvaged says that the files were a salvage. Only then are rows left out: those that the
	// origin has written or deleted since, and those of which it cannot tell.
	Salvaged             bool
	Superseded, Doubtful int
	// Conflicting counts those of Doubtful, or in a redelete of DoubtfulDeletes, that the origin may have changed too.
	Conflicting int
	// Unproven counts those of the same for which a merge or a rebase has no proof either way.
	Unproven int
	// Of a salvage, Deleted counts the deletes that the origin has lost, whether or not they were made again. DoubtfulDeletes
	// counts those that the origin may have written over, and Kept the rows of which it cannot tell whether the salvaged copies ever had them.
	DoubtfulDeletes int
	// Retired says that a salvage's rows were only counted, since the table takes no publishes.
	Retired bool
	// Unchecked says that the origin awaits an override, so that a salvaged module's layout and tag could not be fitted to its weights.
	Unchecked bool
	// Switched says that the import has made a release of the table's model live; see restore.go.
	Switched bool
}

// importer is one run of an Import.
type importer struct {
	Import
	ids       *census
	publisher *client.Publisher
	// pace is nil unless the cluster paces the import.
	pace      *client.Load
	salvageID uint64
	// room is nil for a salvage.
	room *room
	// fileBytes is the size of all the rows, as the files have them.
	fileBytes int64
	// rollback says that the files are a whole export.
	rollback bool
	// wasEmpty is from findEmptyTables.
	wasEmpty map[client.Table]bool
	// leaving, wasRefused and wasLive are from findLeavingTables.
	leaving             []string
	wasRefused, wasLive map[string]bool

	mu       sync.Mutex
	outcomes []Outcome
	// free is when the bytes published so far will have been paid for.
	free time.Time
}

// Run checks all the files, and then publishes the rows that differ from the origin's.
func (m Import) Run(ctx context.Context) ([]Outcome, error) {
	ids, err := newCensus(m.Origin.Partitions())
	if err != nil {
		return nil, err
	}
	defer ids.file.Close()
	m.Paths = paths.ResolveFolders(m.Paths)
	m.cluster = Export{Origin: m.Origin}.cluster()
	tables, err := m.intoRelease(ctx)
	if err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	files, err := m.survey(tables)
	if err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	defer files.close()
	run := &importer{Import: m, ids: ids, fileBytes: files.bytes, rollback: files.whole}
	if err := run.check(ctx, files); err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	releaseRoom, err := run.holdRoom(ctx)
	defer releaseRoom()
	if err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	if !m.DryRun && files.salvage == nil {
		// This comes before any comparing. It fences an earlier run, whose last publishes may still be on their way.
		run.publisher, err = m.Open(ctx)
		if err != nil {
			return nil, err
		}
		defer run.publisher.Close()
	}
	defer run.endPacing()
	if run.publisher != nil {
		if err := run.beginPacing(ctx); err != nil {
			return nil, fmt.Errorf("nothing was published: %w", err)
		}
	}
	record, err := run.openTables(ctx, files)
	if err != nil {
		return nil, fmt.Errorf("nothing was published: %w", err)
	}
	if files.salvage == nil {
		if err := run.listLayouts(ctx, files); err != nil {
			return nil, fmt.Errorf("no weights were published: %w", err)
		}
	}
	if err := run.load(ctx, files); errors.Is(err, client.ErrFenced) {
		return nil, fmt.Errorf("%w; some rows may have been published. A trainer or another import has begun to fill these tables since: "+
			"if you still want these files' rows, stop it before you run the command again", err)
	} else if err != nil {
		return nil, fmt.Errorf("%w; some rows may have been published: run the command again to finish it", err)
	}
	isLeaving := func(table string) bool { return slices.Contains(run.leaving, table) }
	if err := run.giveReceipts(ctx, files, record, func(table string) bool { return !isLeaving(table) }); err != nil {
		return nil, err
	}
	run.endPacing()
	if err := run.restoreSwitches(ctx, files); err != nil {
		return nil, fmt.Errorf("all rows were published, but the release that the export was serving is not live: %w", err)
	}
	unclosed, err := run.settleFirstReleases(ctx, files)
	if err != nil {
		return nil, err
	}
	isLeft := func(table string) bool {
		return isLeaving(table) && !run.awaitsOperator(files, table) && !slices.Contains(unclosed, catalog.ReleaseOf(table))
	}
	if err := run.giveReceipts(ctx, files, record, isLeft); err != nil {
		return nil, err
	}
	return run.outcomes, run.checkServed(ctx, files)
}

// check finds whatever would stop the import halfway. It changes nothing, and a dry run makes it too.
func (m *importer) check(ctx context.Context, files *contents) error {
	for _, passes := range []func() error{
		files.holdOpen,
		func() error { return m.checkReleaseNamed(files) },
		func() error { return m.checkDeletes(ctx, files) },
		func() error { return files.check(ctx, m.ids, m.Progress) },
		func() error { return m.checkTowers(ctx, files) },
		func() error { return m.checkLayouts(ctx, files) },
		func() error { return m.checkReleasesStayWhole(ctx, files, m.ids) },
		func() error { return m.checkGuards(ctx, files) },
		func() error { return m.checkOriginTakes(ctx, files) },
	} {
		if err := passes(); err != nil {
			return err
		}
	}
	return nil
}

func (m *importer) load(ctx context.Context, files *contents) error {
	for _, table := range files.tables {
		m.outcomes = append(m.outcomes, Outcome{Table: table.Name, Salvaged: files.salvage != nil, Retired: table.Retired})
	}
	if files.salvage != nil {
		if err := m.announceSalvage(ctx, files); err != nil {
			return err
		}
	}
	if m.Redelete {
		return m.rescueDeletes(ctx, files)
	}
	if files.salvage != nil {
		m.Progress.begin(importing)
		if err := files.eachChunk(ctx, m.Progress, func(*source) error { return nil }, func(ctx context.Context, rows fileRows) error {
			return m.rescueChunk(ctx, files.salvage, rows)
		}); err != nil {
			return err
		}
		if err := m.describeSalvaged(ctx, files); err != nil {
			return err
		}
		if err := m.reportFrontiers(ctx, files); err != nil {
			return err
		}
		return m.rescueDeletes(ctx, files)
	}
	if err := m.noteComparison(ctx, files); err != nil {
		return err
	}
	if err := m.findEmptyTables(ctx, files); err != nil {
		return err
	}
	if m.room != nil && m.room.deletesFirst {
		if err := m.makeRoom(ctx, files); err != nil {
			return err
		}
	}
	m.Progress.begin(importing)
	if err := files.eachChunk(ctx, m.Progress, func(*source) error { return nil }, m.loadChunk); err != nil {
		return err
	}
	m.Progress.begin(sweeping)
	left := slices.DeleteFunc(slices.Clone(files.tables), m.isSweptFirst)
	if err := m.sweepTables(ctx, files, left); err != nil {
		return err
	}
	return m.noteComparison(ctx, files)
}

// makeRoom deletes the embeddings' other rows before any is added.
func (m *importer) makeRoom(ctx context.Context, files *contents) error {
	m.Progress.begin("deleting other rows to make room")
	return m.sweepTables(ctx, files, slices.DeleteFunc(slices.Clone(files.tables), func(table client.Table) bool { return !m.isSweptFirst(table) }))
}

func (m *importer) isSweptFirst(table client.Table) bool {
	return m.room != nil && m.room.deletesFirst && table.Dimension > 0
}

func (m *importer) sweepTables(ctx context.Context, files *contents, tables []client.Table) error {
	stays := m.staysIn(files)
	return eachSlice(ctx, tables, m.ids.partitions, func(ctx context.Context, s slice) error {
		return m.sweep(ctx, s, stays(s.table), 1/float64(len(tables)*m.ids.partitions))
	})
}

// staysIn returns, for a table, the test of whether a row that the files lack may stay.
// An id that has lost its slot must lose its row too, or rankers would not give it the shared row.
func (m *importer) staysIn(files *contents) func(client.Table) func(id uint64) bool {
	deleting, hasSlots := m.deletesOthers(files), files.tablesOfSlots()
	return func(table client.Table) func(uint64) bool {
		return func(id uint64) bool { return !deleting && (!hasSlots[table] || m.Others == Keep && !isSharedRow(id)) }
	}
}

func (m *importer) loadChunk(ctx context.Context, rows fileRows) error {
	table := rows.table
	if m.describes(table, rows.layer) {
		return nil // listLayouts has merged the list, and weights are tagged anew
	}
	live, differing, err := m.compare(ctx, rows)
	if err != nil {
		return err
	}
	added := 0
	for _, published := range live {
		if published.Value == nil {
			added++
		}
	}
	m.count(table, func(o *Outcome) {
		o.Unchanged, o.Changed, o.Added = o.Unchanged+len(live)-len(differing.IDs), o.Changed+len(differing.IDs)-added, o.Added+added
	})
	// A paced chunk may take minutes, so its parts count as progress until eachChunk counts the whole.
	var counted Stage
	defer func() { m.Progress.add(-counted.Done, -int(counted.Rows), -int(counted.Bytes)) }()
	for part, err := range m.parts(ctx, differing) {
		if err != nil {
			return err
		}
		// This comes after the wait for room, so that the weights follow their tag at once.
		if table.Dimension == 0 && rows.layer == 0 {
			if err := m.announceTower(ctx, rows, part, live[0]); err != nil {
				return err
			}
		}
		if err := m.publish(ctx, part); err != nil {
			return err
		}
		addedNow := added*(int(counted.Rows)+len(part.IDs))/max(len(differing.IDs), 1) - added*int(counted.Rows)/max(len(differing.IDs), 1)
		m.noteGrowth(table, addedNow, 0) // as if the new ids were spread evenly
		share := float64(int64(len(part.IDs))*rows.width) / float64(m.fileBytes)
		m.Progress.add(share, len(part.IDs), len(part.Values))
		counted.Done += share
		counted.Rows += int64(len(part.IDs))
		counted.Bytes += int64(len(part.Values))
	}
	return m.settleUnchanged(ctx, rows, live, differing.IDs)
}

// announceTower publishes the layout and the tag of a module's weights: those that differ, or else the live ones.
func (m *importer) announceTower(ctx context.Context, rows fileRows, differing client.Batch, live client.PublishedRow) error {
	value := differing.Values
	if len(differing.IDs) == 0 {
		value = live.Value
	}
	if err := m.describe(ctx, rows.table, value); err != nil {
		return err
	}
	return m.tag(ctx, rows.block, value)
}

// beginPacing has the cluster pace the import from now on, unless the operator has said not to.
func (m *importer) beginPacing(ctx context.Context) (err error) {
	if m.Unpaced {
		return nil
	}
	m.pace, err = m.Origin.BeginLoad(ctx, client.LoadOptions{Name: m.Name, Progress: m.Progress.imported})
	if err == nil {
		m.Progress.follow(m.pace)
	}
	return err
}

func (m *importer) endPacing() {
	if m.pace != nil {
		m.pace.End()
		m.pace = nil
	}
}

// parts yields a batch's rows as the regions have room for them.
func (m *importer) parts(ctx context.Context, rows client.Batch) iter.Seq2[client.Batch, error] {
	if m.pace == nil {
		rows.Paced = m.Unpaced // the operator answers for the room
		return func(yield func(client.Batch, error) bool) { yield(rows, nil) }
	}
	return m.pace.Parts(ctx, rows)
}

func (m *importer) publishPaced(ctx context.Context, rows client.Batch) error {
	for part, err := range m.parts(ctx, rows) {
		if err != nil {
			return err
		}
		if err := m.publish(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// sweep finds the rows of a slice that the files do not have, and deletes those that may not stay.
func (m *importer) sweep(ctx context.Context, s slice, stays func(id uint64) bool, share float64) error {
	keys, err := m.ids.keys(s)
	request, table := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true}, idOf(s.table)
	for err == nil {
		var page *freshetv1.ListResponse
		page, err = callWithTimeout(ctx, m.Origin.List, request)
		if err != nil {
			break
		}
		m.Progress.add(share*span(request.From, page.Next), len(page.Ids), 8*len(page.Ids))
		lacked := func() []uint64 {
			return slices.DeleteFunc(slices.Clone(page.Ids), func(id uint64) bool {
				_, ours := slices.BinarySearch(keys, uint64(table.Key(id)))
				return ours || m.describes(s.table, id)
			})
		}
		others := lacked()
		found := len(others)
		others = slices.DeleteFunc(others, stays)
		m.count(s.table, func(o *Outcome) { o.Kept += found - len(others) })
		if len(others) > 0 {
			deletes := client.Batch{Table: s.table.Name, Deletes: others, Bulk: true}.Summed()
			if !slices.Equal(others, slices.DeleteFunc(lacked(), stays)) || total(keys) != m.ids.total(s) || answer.CheckList(request, page) != nil {
				return errFlipped
			}
			m.count(s.table, func(o *Outcome) { o.Deleted += len(others) })
			m.noteGrowth(s.table, 0, len(others))
			err = m.publishPaced(ctx, deletes)
		}
		request.From = page.Next
		if page.Next == 0 {
			break
		}
	}
	return err
}

func (m *importer) count(table client.Table, add func(*Outcome)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	add(&m.outcomes[slices.IndexFunc(m.outcomes, func(o Outcome) bool { return o.Table == table.Name })])
}

func (m *importer) publish(ctx context.Context, rows client.Batch) error {
	count := len(rows.IDs) + len(rows.Deletes)
	if m.publisher == nil || count == 0 {
		return nil
	}
	if !clock.Sleep(ctx, m.pause(8*count+len(rows.Values))) {
		return ctx.Err()
	}
	rows.Table = catalog.Explicit(rows.Table)
	rows.Rollback = rows.Rollback || m.rollback
	return m.publishInRoom(ctx, rows)
}

// pause returns how long to wait before publishing that many bytes.
func (m *importer) pause(bytes int) time.Duration {
	if m.BytesPerSecond == 0 {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	wait := max(0, time.Until(m.free))
	m.free = time.Now().Add(wait + time.Duration(float64(bytes)/m.BytesPerSecond*float64(time.Second)))
	return wait
}
