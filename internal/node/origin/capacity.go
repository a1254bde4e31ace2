package origin

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

const (
	// warnAtShareOfCapacity leaves an operator time to add machines.
	warnAtShareOfCapacity = 0.9
	// One part in liveOnlyParts of the capacity is for the trainers of live releases.
	liveOnlyParts = 20
)

// capacityOfNewRelease returns the bytes of all rows at which a release that is live nowhere takes no new ids.
func capacityOfNewRelease(whole int64) int64 { return whole - whole/liveOnlyParts }

// capacityFor returns the bytes of all rows at which a table takes no new ids, or zero for no limit.
func capacityFor(whole int64, known *catalog.Catalog, table string) int64 {
	if known != nil && known.HasReleases() && !known.IsLive(catalog.ReleaseOf(table)) {
		return capacityOfNewRelease(whole)
	}
	return whole
}

// partitionsIn counts those of a group. Some have one more than others, unless the groups divide the partitions evenly.
func partitionsIn(shape partition.Shape, group int) int64 {
	return int64((shape.Partitions - group + shape.Groups - 1) / shape.Groups)
}

// groupShare returns a group's part of some bytes, rounded up. Ids are hashed to partitions, so those fill together.
func groupShare(shape partition.Shape, group int, bytes int64) int64 {
	all, own := int64(shape.Partitions), partitionsIn(shape, group)
	return bytes/all*own + (bytes%all*own+all-1)/all
}

// PrepareImport is part of the TableService. The import adds up the groups' answers, and decides.
func (o *origin) PrepareImport(ctx context.Context, request *freshetv1.PrepareImportRequest) (*freshetv1.PrepareImportResponse, error) {
	l, err := o.confirmedLedger(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	whole := o.watcher.Current().Origin.Capacity
	response := &freshetv1.PrepareImportResponse{Closed: l.Closed(), Capacity: uint64(whole)}
	for _, name := range request.Tables {
		table, err := o.table(ctx, name)
		if err != nil {
			return nil, invalid(err)
		}
		response.Capacity = min(response.Capacity, uint64(capacityFor(whole, o.replica.Catalog(), name)))
		if l.WritersStopped(table.ID()) {
			response.StoppedTables = append(response.StoppedTables, name)
		}
	}
	switch {
	case request.Finished:
		o.reserved.end(clock.Now(), request.Writer)
	case request.ReserveBytes != nil:
		if err := o.reserved.hold(clock.Now(), request.Writer, request.GetReserveBytes(), request.ReserveMemory); err != nil {
			return nil, invalid(err)
		}
	}
	reserved, _ := o.reserved.besides(clock.Now(), request.Writer)
	response.RowBytes, response.ReservedBytes = uint64(l.View().RowBytes()), uint64(reserved.bytes)
	if forRows, atMost, isKnown := o.memory.spareOfAllGroups(int(request.Group)); isKnown {
		response.MemoryForRows, response.MemoryAtMost, response.ReservedMemory = &forRows, atMost, uint64(reserved.memory)
	}
	return response, nil
}

// checkCapacityFor refuses a release whose values would not fit in its part of the capacity.
// It goes by group 0, since the groups fill together. So call it on that group's leader.
func (o *origin) checkCapacityFor(valueBytes uint64) error {
	file := o.watcher.Current()
	capacity, held := uint64(file.Origin.Capacity), uint64(o.ledgers[0].View().RowBytes()*int64(o.shape.Partitions)/partitionsIn(o.shape, 0))
	if capacity == 0 || valueBytes == 0 || held+valueBytes <= uint64(capacityOfNewRelease(file.Origin.Capacity)) {
		return nil
	}
	return fmt.Errorf("with as many rows as the live release its values take %s, and the origin already holds about %s of its capacity of %s, "+
		"whose last %d%% is for live releases: retire a release, raise origin.capacity, or add --force if it has fewer rows",
		humanize.Bytes(valueBytes), humanize.Bytes(held), humanize.Bytes(capacity), 100/liveOnlyParts)
}

// capacityTrouble tells of the fullest of the groups that this node leads. The room that imports hold counts, as it does for a trainer.
func (o *origin) capacityTrouble() error {
	file := o.watcher.Current()
	if file.Origin.Capacity == 0 {
		return nil
	}
	held, _ := o.reserved.besides(clock.Now(), "")
	reserved := held.bytes
	var share float64
	for group := range *o.terms.Load() {
		taken := o.ledgers[group].View().RowBytes() + groupShare(o.shape, int(group), reserved)
		share = max(share, float64(taken)/float64(groupShare(o.shape, int(group), file.Origin.Capacity)))
	}
	rows := "the rows"
	if reserved > 0 {
		rows = fmt.Sprintf("the rows, with %s that imports are yet to add,", humanize.Bytes(uint64(reserved)))
	}
	const remedy = "delete rows, or make room on the origin and the hosts and raise origin.capacity"
	switch whole := humanize.Bytes(uint64(file.Origin.Capacity)); {
	case share >= 1:
		return fmt.Errorf("%s have reached the capacity of %s, so it refuses new ids: %s", rows, whole, remedy)
	case share >= warnAtShareOfCapacity:
		return fmt.Errorf("%s take %d%% of the capacity of %s, at which it will refuse new ids: %s", rows, int(100*share), whole, remedy)
	}
	return nil
}
