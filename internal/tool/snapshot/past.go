package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/publishing/undo"
)

const (
	// bucketBits leading bits of a key choose its bucket.
	bucketBits = 8
	// pastPageBytes limits a page where many rows have been deleted since.
	pastPageBytes = 4 << 20
	// followHistoryEvery is well within the shortest history.
	followHistoryEvery = 5 * time.Second
)

// Past is a Source of the rows as they were at a restore point, while trainers go on.
//
// It lists the origin's present rows. Those that are older than the restore point are as they were. For the
// others, and for those that have been deleted, it reads the history up to the page's version.
type Past struct {
	*client.Origin
	// TrustOneCopy is that of a ReadHistoryRequest.
	TrustOneCopy bool
	// life ends the reading of history. The first of a group may take longer than one call of List is given.
	life context.Context
	end  context.CancelFunc
	// following runs from the first List on; see follow.
	began     sync.Once
	following sync.WaitGroup

	at    time.Time
	shape partition.Shape
	// chosen has the tables that may be listed, and tables their ids by name.
	chosen []client.Table
	tables map[string]row.Table
	groups []groupPast
	// values is a temporary file with the values of the replaced rows, and valueBytes its length.
	values     *os.File
	valueBytes atomic.Int64
}

// groupPast has the rows of a group that were replaced between the restore point and a version.
type groupPast struct {
	// point is the restore point as a version, or zero until the origin has said.
	point row.Version
	mu    sync.Mutex
	// through and part are those of the last page.
	through, part uint64
	replaced      map[bucket][]replacedRow
}

type bucket struct {
	table     row.Table
	partition partition.ID
	prefix    row.Key
}

type replacedRow struct {
	key              row.Key
	version, changed row.Version
	sum              row.Sum
	offset           int64
	length           int
}

// NewPast returns some tables, or all, as of a time that PlanRollback has given. Close it after use.
// It passes over those of retired releases, and refuses them if the operator has asked for them by name.
func NewPast(ctx context.Context, origin *client.Origin, at time.Time, names []string, askedByName bool) (*Past, error) {
	present := Export{Origin: origin, Tables: names}
	tables, err := present.chooseTables(ctx)
	if err != nil {
		return nil, err
	}
	if !askedByName {
		present.Tables = nil
	}
	if err := present.readReceipts(ctx); err != nil {
		return nil, err
	}
	if tables, err = present.withoutEnded(tables); err != nil {
		return nil, err
	}
	shape := partition.Shape{Partitions: origin.Partitions(), Groups: origin.Groups()}
	p := &Past{Origin: origin, at: at, shape: shape, chosen: tables, tables: map[string]row.Table{}, groups: make([]groupPast, shape.Groups)}
	for _, table := range tables {
		p.tables[table.Name] = row.NewTable(table.Name, row.Format(table.Format), table.Dimension)
	}
	for i := range p.groups {
		p.groups[i].replaced = map[bucket][]replacedRow{}
	}
	p.values, err = os.CreateTemp("", "freshet-export-")
	if err != nil {
		return nil, err
	}
	p.life, p.end = context.WithCancel(ctx)
	return p, os.Remove(p.values.Name())
}

// ConfirmedTables is part of Source.
func (p *Past) ConfirmedTables(context.Context) ([]client.Table, error) { return p.chosen, nil }

// Close frees the temporary file, and leaves the origin open.
func (p *Past) Close() error {
	p.end()
	p.following.Wait()
	return p.values.Close()
}

// follow keeps reading every group's history, since an export may take longer than the origin keeps that.
func (p *Past) follow() {
	p.catchUp()
	p.following.Go(func() {
		for range clock.Ticks(p.life, followHistoryEvery) {
			p.catchUp()
		}
	})
}

// catchUp passes over any failure. List meets it again, if it needs that group.
func (p *Past) catchUp() {
	_ = eachSlice(p.life, p.chosen[:1], p.shape.Groups, func(ctx context.Context, s slice) error { // partition n is of group n
		lastKey := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), From: math.MaxUint64, WithoutValues: true}
		if page, err := callWithTimeout(ctx, p.Origin.List, lastKey); err == nil {
			p.groups[s.partition].mu.Lock()
			defer p.groups[s.partition].mu.Unlock()
			_ = p.readHistory(s.partition, page.AsOf)
		}
		return nil
	})
}

// List is part of Source.
func (p *Past) List(_ context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	table, known := p.tables[request.Table]
	if !known || request.WithoutValues {
		return nil, fmt.Errorf("table %s was added meanwhile: run the same command again", request.Table)
	}
	p.began.Do(p.follow)
	present, err := callWithTimeout(p.life, p.Origin.List, request)
	if err != nil {
		return nil, err
	}
	limit := 1
	if !table.Dense() {
		limit = pastPageBytes / table.Width()
	}
	rows, point, err := p.replacedIn(table, request, present, limit+1)
	if err != nil {
		return nil, err
	}
	for i, id := range present.Ids {
		width := len(present.Values) / len(present.Ids)
		if version := row.Version(present.Versions[i]); version < point {
			unchanged := row.Row{Key: table.Key(id), Version: version, Value: present.Values[i*width:][:width]}
			rows = append(rows, summedRow{unchanged, unchanged.Sum(table)})
		}
	}
	slices.SortFunc(rows, func(a, b summedRow) int { return cmp.Compare(a.Key, b.Key) })

	page := &freshetv1.ListResponse{Next: present.Next, AsOf: min(present.AsOf, uint64(point)-1)}
	page.Terms = slices.DeleteFunc(slices.Clone(present.Terms), func(term *freshetv1.RescueRequest_Term) bool { return term.After >= page.AsOf })
	if len(rows) > limit {
		page.Next = uint64(rows[limit].Key)
		rows = rows[:limit]
	}
	var sum answer.Sum
	for _, r := range rows {
		page.Ids = append(page.Ids, table.ID(r.Key))
		page.Versions = append(page.Versions, uint64(r.Version))
		page.Values = append(page.Values, r.Value...)
		sum.Add(table, r.Row)
		if r.Sum(table) != r.sum {
			return nil, errDamagedPage
		}
	}
	page.Checksum = sum.OfList(request, page)
	if answer.CheckList(request, present) != nil {
		return nil, errDamagedPage
	}
	return page, nil
}

// readLayer returns nil for a layer that did not exist at the restore point.
func (p *Past) readLayer(ctx context.Context, table client.Table, id uint64) ([]byte, error) {
	key := idOf(table).Key(id)
	request := &freshetv1.ListRequest{Table: table.Name, Partition: uint32(partition.Of(key, p.shape.Partitions)), From: uint64(key)}
	page, err := callWithTimeout(ctx, p.List, request)
	if err != nil || !slices.Equal(page.Ids, []uint64{id}) {
		return nil, err
	}
	return page.Values, nil
}

type summedRow struct {
	row.Row
	sum row.Sum
}

// replacedIn returns the first rows in a page's range of keys that had been replaced when the page was read, and the restore point.
func (p *Past) replacedIn(table row.Table, request *freshetv1.ListRequest, page *freshetv1.ListResponse, limit int) ([]summedRow, row.Version, error) {
	listed := partition.ID(request.Partition)
	number := listed.Group(p.shape.Groups)
	group := &p.groups[number]
	group.mu.Lock()
	defer group.mu.Unlock()
	if err := p.readHistory(number, page.AsOf); err != nil {
		return nil, 0, err
	}
	first, last := row.Key(request.From), row.Key(page.Next-1)
	var found []replacedRow
	for prefix := prefixOf(first); prefix <= prefixOf(last) && len(found) < limit; prefix++ {
		for _, r := range group.replaced[bucket{table, listed, prefix}] {
			if r.key >= first && r.key <= last && uint64(r.changed) <= page.AsOf {
				found = append(found, r)
			}
		}
	}
	slices.SortFunc(found, func(a, b replacedRow) int { return cmp.Compare(a.key, b.key) })
	var rows []summedRow
	for _, r := range found[:min(len(found), limit)] {
		value := make([]byte, r.length)
		if _, err := p.values.ReadAt(value, r.offset); err != nil {
			return nil, 0, err
		}
		rows = append(rows, summedRow{row.Row{Key: r.key, Version: r.version, Value: value}, r.sum})
	}
	return rows, group.point, nil
}

func prefixOf(key row.Key) row.Key { return key >> (64 - bucketBits) }

// readHistory brings a group's replaced rows up to a version. The caller holds its lock.
func (p *Past) readHistory(number int, through uint64) error {
	group := &p.groups[number]
	request := &freshetv1.ReadHistoryRequest{Group: uint32(number), To: timestamppb.New(p.at), Through: through, TrustOneCopy: p.TrustOneCopy}
	for _, id := range p.tables {
		request.Tables = append(request.Tables, uint64(id))
	}
	for group.through < through || group.point == 0 {
		request.After, request.Part = group.through, group.part
		page, err := callWithTimeout(p.life, p.ReadHistory, request)
		if err != nil {
			return fmt.Errorf("read the history: %w", err)
		}
		if page.Point == 0 {
			return errors.New("the origin has named no restore point: use the same version of Freshet as it does")
		}
		if err := p.keep(group, page.Runs); err != nil {
			return err
		}
		group.through, group.part, group.point = page.Through, page.Part, row.Version(page.Point)
	}
	return nil
}

// keep leaves out the rows that did not exist. Any other is in the history only once.
func (p *Past) keep(group *groupPast, runs []byte) error {
	offset := p.valueBytes.Add(int64(len(runs))) - int64(len(runs))
	values := make([]byte, 0, len(runs))
	err := undo.Decode(runs, func(r undo.Record) {
		if r.Deleted() {
			return
		}
		in := bucket{r.Table, partition.Of(r.Key, p.shape.Partitions), prefixOf(r.Key)}
		group.replaced[in] = append(group.replaced[in], replacedRow{r.Key, r.Version, r.Changed, r.Sum(r.Table), offset + int64(len(values)), len(r.Value)})
		values = append(values, r.Value...)
	})
	if err != nil {
		return errDamagedPage
	}
	_, err = p.values.WriteAt(values, offset)
	return err
}
