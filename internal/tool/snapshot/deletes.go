package snapshot

// A salvage also records what its copies knew to be deleted. An import only counts those rows. They are deleted
// by a step of its own, Import.Redelete, and the origin judges each delete as it would a row.
//
// A copy knows of a delete in two ways. It has the tombstone, or it has had every change up to some version, has dropped
// the tombstones up to that, and lacks the row. The second proves nothing of a row that the copy's history may
// never have had, so such a row is unknown, and takes a choice of its own. So does one that the copy lacks and
// that another salvage may have added: see ledger.Unknown.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// Deletes is what salvaged copies knew to be deleted from one table in one partition.
type Deletes struct {
	// Forgotten is a version after which every delete left a tombstone. A row that is older, and that the copies lack, was deleted.
	Forgotten  uint64
	Tombstones []Tombstone
	// Outlived has the ids of rows that one copy had, and that another had deleted and forgotten. They are offered as tombstones.
	Outlived []uint64
	// Exported is in order, and covers all keys if an export was among the copies. An export has no tombstones,
	// so a row that the copies lack did not exist at its span's version, which may be later than Forgotten.
	Exported []Span
}

// absentAt returns the first and the last of the versions at one of which a row that the copies lack did not exist.
func (d Deletes) absentAt(key row.Key) (first, last uint64) {
	span := spanOf(d.Exported, key)
	return max(d.Forgotten, span.First), max(d.Forgotten, span.Last)
}

// dateByExport gives each tombstone the version at which an export still lacked its row, since the row may have been added and
// deleted again in between. It drops those for which the export does not say just when that was: their rows count as absent.
func (d *Deletes) dateByExport(table row.Table) {
	dated := d.Tombstones[:0]
	for _, t := range d.Tombstones {
		span := spanOf(d.Exported, table.Key(t.ID))
		t.Version = max(t.Version, span.First)
		if t.Version >= span.Last {
			dated = append(dated, t)
		}
	}
	d.Tombstones = dated
}

// lastAbsent returns the highest version that absentAt can.
func (d Deletes) lastAbsent() uint64 {
	last := d.Forgotten
	for _, span := range d.Exported {
		last = max(last, span.Last)
	}
	return last
}

// exportedSuffix makes the name and label of a file for Deletes.Exported.
const exportedSuffix = ".exported"

// outlivedSuffix makes the name and label of a file for Deletes.Outlived. See Salvage.HasOutlived.
const outlivedSuffix = ".outlived"

// total shows a flipped bit anywhere in d.
func (d Deletes) total() uint64 {
	sum := d.Forgotten
	for _, tombstone := range d.Tombstones {
		sum += tombstone.ID + tombstone.Version
	}
	for _, span := range d.Exported {
		sum += span.From + span.First + span.Last
	}
	return sum
}

// Tombstone says that a row did not exist at a version.
type Tombstone struct{ ID, Version uint64 }

// deletesFile returns the name of a slice's file, and a label that no file of another table or salvage has.
func (s *Salvage) deletesFile(table client.Table, partition int) (name, label string) {
	name = fmt.Sprintf("%s-%04d.deletes", table.Name, partition)
	return name, fmt.Sprintf("%s of %s at %d", name, s.ClusterID, s.partitionOf(slice{table, partition}).Position.Highest)
}

// writeDeletes follows the listing of a slice.
func (e Export) writeDeletes(s slice) error {
	deletes := e.Salvage.TakeDeletes(s.table.Name, s.partition)
	name, label := e.Salvage.deletesFile(s.table, s.partition)
	if err := checkpoint.Write(e.Folder, name+outlivedSuffix, label+outlivedSuffix, func(w io.Writer) error {
		return binary.Write(w, binary.LittleEndian, deletes.Outlived)
	}); err != nil {
		return err
	}
	if e.Salvage.HasExport {
		if err := checkpoint.Write(e.Folder, name+exportedSuffix, label+exportedSuffix, func(w io.Writer) error {
			return binary.Write(w, binary.LittleEndian, deletes.Exported)
		}); err != nil {
			return err
		}
	}
	return checkpoint.Write(e.Folder, name, label, func(w io.Writer) error {
		return errors.Join(binary.Write(w, binary.LittleEndian, deletes.Forgotten), binary.Write(w, binary.LittleEndian, deletes.Tombstones))
	})
}

func (m Import) readDeletes(salvage *Salvage, s slice) (deletes Deletes, _ error) {
	folder, err := paths.ReadOnlyFolder(m.Paths[0])
	if err != nil {
		return deletes, err
	}
	name, label := salvage.deletesFile(s.table, s.partition)
	err = checkpoint.Read(folder, name, label, func(r io.Reader) error {
		if err := binary.Read(r, binary.LittleEndian, &deletes.Forgotten); err != nil {
			return err
		}
		packed, err := io.ReadAll(r)
		if err == nil {
			deletes.Tombstones = make([]Tombstone, len(packed)/binary.Size(Tombstone{}))
			_, err = binary.Decode(packed, binary.LittleEndian, deletes.Tombstones)
		}
		return err
	})
	if err == nil && salvage.HasExport {
		err = checkpoint.Read(folder, name+exportedSuffix, label+exportedSuffix, func(r io.Reader) error {
			packed, err := io.ReadAll(r)
			if err == nil {
				deletes.Exported = make([]Span, len(packed)/binary.Size(Span{}))
				_, err = binary.Decode(packed, binary.LittleEndian, deletes.Exported)
			}
			return err
		})
	}
	if err == nil {
		err = checkpoint.Read(folder, name+outlivedSuffix, label+outlivedSuffix, func(r io.Reader) error {
			packed, err := io.ReadAll(r)
			for ; len(packed) >= 8; packed = packed[8:] {
				deletes.Tombstones = append(deletes.Tombstones, Tombstone{binary.LittleEndian.Uint64(packed), deletes.Forgotten})
			}
			return err
		})
		if errors.Is(err, fs.ErrNotExist) && !salvage.HasOutlived {
			err = nil
		}
	}
	if err != nil {
		return deletes, fmt.Errorf("%w: copy the file again, or salvage again", err)
	}
	deletes.dateByExport(idOf(s.table))
	return deletes, nil
}

// checkDeletes finds a bad file of deletes before any row has changed.
func (m Import) checkDeletes(ctx context.Context, files *contents) error {
	switch {
	case files.salvage != nil && files.salvage.HasDeletes:
		return eachSlice(ctx, files.tables, len(files.salvage.Partitions), func(_ context.Context, s slice) error {
			_, err := m.readDeletes(files.salvage, s)
			return err
		})
	case m.Redelete:
		return fmt.Errorf("%s is no salvage, or is from a version of Freshet that recorded no deletes: give a folder that this version's `freshet salvage` wrote", m.Paths[0])
	}
	return nil
}

// rescueDeletes offers the origin a salvage's deletes. Unless that is what the run is for, no row is taken away.
func (m *importer) rescueDeletes(ctx context.Context, files *contents) error {
	if !files.salvage.HasDeletes {
		return nil
	}
	m.Progress.begin("looking for lost deletes")
	partitions := len(files.salvage.Partitions)
	return eachSlice(ctx, files.tables, partitions, func(ctx context.Context, s slice) error {
		deletes, err := m.readDeletes(files.salvage, s)
		if err != nil {
			return err
		}
		defer m.Progress.add(1/float64(len(files.tables)*partitions), len(deletes.Tombstones), 16*len(deletes.Tombstones))
		return redeleter{m, files.salvage, s, deletes, deletes.total()}.run(ctx)
	})
}

// redeleter offers the deletes of one slice of a salvage.
type redeleter struct {
	*importer
	salvage *Salvage
	slice   slice
	deletes Deletes
	// asRead is the deletes' total when they were read.
	asRead uint64
}

func (r redeleter) run(ctx context.Context) error {
	for some := range slices.Chunk(r.deletes.Tombstones, chunkRows) {
		counts, err := r.send(ctx, r.request(some, r.Doubtful), some)
		if err != nil {
			return err
		}
		r.count(r.slice.table, func(o *Outcome) {
			o.Deleted += int(counts.Deleted)
			o.DoubtfulDeletes += int(counts.Doubtful)
			o.Kept += int(counts.Unknown)
			if r.Redelete {
				o.Conflicting += int(counts.Conflicting)
				o.Unproven += int(counts.Unproven)
			}
		})
	}
	// Even a copy that has dropped no tombstone has none for a delete that its history only imported.
	whole := r.salvage.partitionOf(r.slice).Frontier() != 0
	if r.deletes.lastAbsent() == 0 && !(r.Redelete && whole) {
		return nil
	}
	if r.ids.partitions == len(r.salvage.Partitions) {
		return r.offerAbsences(ctx, r.slice)
	}
	// A new cluster with another number of partitions may have the slice's rows in any of them.
	for p := 0; p < r.ids.partitions && r.Redelete; p++ {
		if err := r.offerAbsences(ctx, slice{r.slice.table, p}); err != nil {
			return err
		}
	}
	return nil
}

// offerAbsences offers as deleted each row, in one of the origin's slices, of which the salvage has neither a value nor a tombstone.
func (r redeleter) offerAbsences(ctx context.Context, listed slice) error {
	known, err := r.ids.keys(listed)
	if err != nil {
		return err
	}
	table, knownTotal := idOf(listed.table), r.ids.total(listed)
	for _, tombstone := range r.deletes.Tombstones {
		known = append(known, uint64(table.Key(tombstone.ID)))
		knownTotal += uint64(table.Key(tombstone.ID))
	}
	slices.Sort(known)
	request := &freshetv1.ListRequest{Table: listed.table.Name, Partition: uint32(listed.partition), WithoutValues: true, ForRescue: true}
	for {
		page, err := callWithTimeout(ctx, r.Origin.List, request)
		if err != nil {
			return err
		}
		pick := func() (earliest, latest []Tombstone) {
			for _, id := range page.Ids {
				key := table.Key(id)
				_, found := slices.BinarySearch(known, uint64(key))
				if !found && int(partition.Of(key, len(r.salvage.Partitions))) == r.slice.partition {
					first, last := r.deletes.absentAt(key)
					earliest = append(earliest, Tombstone{id, first})
					latest = append(latest, Tombstone{id, last})
				}
			}
			return earliest, latest
		}
		intact := func() bool { return total(known) == knownTotal && answer.CheckList(request, page) == nil }
		if err := r.offerAbsent(ctx, pick, intact); err != nil || page.Next == 0 {
			return err
		}
		request.From = page.Next
	}
}

// offerAbsent offers rows as of the earliest version at which each may have been found absent. Two kinds are unknown, since the salvaged
// copies may never have had them: those that the origin may have written since it parted from them, and those that would go only as of the latest.
//
// The rows are picked again once the request has its checksum, so that no flipped bit deletes another row.
func (r redeleter) offerAbsent(ctx context.Context, pick func() (earliest, latest []Tombstone), intact func() bool) error {
	earliest, latest := pick()
	if len(earliest) == 0 {
		return nil
	}
	boldest := freshetv1.RescueRequest_DOUBTFUL_TAKE
	if r.Doubtful == freshetv1.RescueRequest_DOUBTFUL_REBASE {
		boldest = r.Doubtful // a trainer's rows stand
	}
	counting := r.request(latest, boldest)
	counting.DryRun, counting.TakeUnproven = true, true
	batch.SumRescue(counting)
	atMost, err := r.send(ctx, counting, latest)
	if err != nil {
		return err
	}

	var request *freshetv1.RescueRequest
	var pickedAgain []Tombstone
	if r.DeleteUnknown {
		request = r.request(latest, boldest)
		_, pickedAgain = pick()
	} else {
		request = r.request(earliest, min(r.Doubtful, freshetv1.RescueRequest_DOUBTFUL_MERGE))
		pickedAgain, _ = pick()
	}
	if !intact() {
		return errFlipped
	}
	counts, err := r.send(ctx, request, pickedAgain)
	if err != nil {
		return err
	}
	deleted, doubtful := int(counts.Deleted), int(counts.Doubtful-counts.Conflicting)
	r.count(r.slice.table, func(o *Outcome) {
		o.Deleted += deleted
		o.DoubtfulDeletes += doubtful
		if r.Redelete {
			o.Unproven += int(counts.Unproven)
		}
		o.Kept += max(0, int(atMost.Deleted+atMost.Unknown)-deleted-doubtful)
	})
	return nil
}

// request returns the offer of some deletes, with its checksum. An import only has them counted.
func (r redeleter) request(deletes []Tombstone, doubtful freshetv1.RescueRequest_Doubtful) *freshetv1.RescueRequest {
	request := r.newRescue(r.salvage, r.slice)
	request.Doubtful = doubtful
	request.TakeUnproven = r.TakeUnproven || r.Doubtful == freshetv1.RescueRequest_DOUBTFUL_TAKE // which offers some rows as a merge
	request.DeleteUnknown = r.DeleteUnknown
	request.DryRun = request.DryRun || !r.Redelete
	for _, deleted := range deletes {
		request.Deletes = append(request.Deletes, deleted.ID)
		request.Versions = append(request.Versions, deleted.Version)
	}
	batch.SumRescue(request)
	return request
}

// send makes a request if it still has the deletes that it should.
func (r redeleter) send(ctx context.Context, request *freshetv1.RescueRequest, deletes []Tombstone) (*freshetv1.RescueResponse, error) {
	if total(request.Deletes)+total(request.Versions) != (Deletes{Tombstones: deletes}).total() || r.deletes.total() != r.asRead {
		return nil, errFlipped
	}
	return callWithTimeout(ctx, r.Origin.Rescue, request)
}
