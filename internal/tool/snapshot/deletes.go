package snapshot

// A salvage also records what its copies knew to be deleted. An import only counts those rows. They are deleted
// by a step of its own, Import.Redelete, and only where the origin has not written them since it parted from the copies.
//
// A copy knows of a delete in two ways. It has the tombstone, or it has had every change up to some version, has dropped
// the tombstones up to that, and lacks the row. The second proves nothing of a row that the copy's history may
// never have had, so such a row is never deleted on the operator's word alone.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// Deletes is what salvaged copies knew to be deleted from one table in one partition.
type Deletes struct {
	// Forgotten is a version after which every delete left a tombstone. A row that is older, and that the copies lack, was deleted.
	Forgotten  uint64
	Tombstones []Tombstone
	// Outlived has the ids of rows that one copy had, and that another had deleted and forgotten. Their own
	// cluster's origin can tell that by its versions. To any other they are offered as tombstones.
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

// isBeforeExport reports whether an export may know of a later delete of a tombstone's row.
func (d Deletes) isBeforeExport(table row.Table, t Tombstone) bool {
	return t.Version < spanOf(d.Exported, table.Key(t.ID)).Last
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
	return name, fmt.Sprintf("%s of %s at %d", name, s.ClusterID, s.Partitions[partition].Position.Highest)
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
	folder, err := disk.ReadOnly(m.Paths[0])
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
	if err == nil && m.isForeign(salvage) {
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
		err = fmt.Errorf("%w: copy the file again, or salvage again", err)
	}
	return deletes, err
}

func (m Import) isForeign(salvage *Salvage) bool {
	return !salvage.ClusterID.Matches(clusterid.ID(m.Origin.ClusterID()))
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
		return fmt.Errorf("%s is no salvage, or is from a release that recorded no deletes: give a folder that this release's `freshet salvage` wrote", m.Paths[0])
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
	err := eachSlice(ctx, files.tables, partitions, func(ctx context.Context, s slice) error {
		deletes, err := m.readDeletes(files.salvage, s)
		if err != nil {
			return err
		}
		asRead := deletes.total()
		intact := func() bool { return deletes.total() == asRead }
		defer m.Progress.add(1/float64(len(files.tables)*partitions), len(deletes.Tombstones), 16*len(deletes.Tombstones))
		for some := range slices.Chunk(deletes.Tombstones, chunkRows) {
			counts, err := m.offerDeletes(ctx, files.salvage, s, some, false, intact)
			if err != nil {
				return err
			}
			m.count(s.table, func(o *Outcome) { o.DoubtfulDeletes += int(counts.Doubtful) })
		}
		if err := m.leaveTombstones(ctx, files.salvage, s, deletes, intact); err != nil {
			return err
		}
		if err := m.reportForgotten(ctx, files.salvage, s, deletes, intact); err != nil {
			return err
		}
		if err := m.countInherited(ctx, files.salvage, s, deletes); err != nil {
			return err
		}
		return m.offerAbsences(ctx, files.salvage, s, deletes, intact)
	})
	if err != nil || !m.Redelete || !m.isForeign(files.salvage) {
		return err
	}
	return eachSlice(ctx, files.tables, m.ids.partitions, func(ctx context.Context, s slice) error {
		return m.countForeignAbsences(ctx, files.salvage, s)
	})
}

// countForeignAbsences is offerAbsences for a salvage of another cluster, against which no row can be judged.
// The slice is the origin's, which may have another number of partitions.
func (m *importer) countForeignAbsences(ctx context.Context, salvage *Salvage, s slice) error {
	known, err := m.ids.keys(s)
	if err != nil {
		return err
	}
	table, forgot := idOf(s.table), make([]bool, len(salvage.Partitions))
	for p := range forgot {
		if len(forgot) == m.ids.partitions && p != s.partition {
			continue
		}
		deletes, err := m.readDeletes(salvage, slice{s.table, p})
		if err != nil {
			return err
		}
		forgot[p] = deletes.lastAbsent() != 0
		for _, tombstone := range deletes.Tombstones {
			if key := table.Key(tombstone.ID); int(partition.Of(key, m.ids.partitions)) == s.partition {
				known = append(known, uint64(key))
			}
		}
	}
	if !slices.Contains(forgot, true) {
		return nil
	}
	slices.Sort(known)
	request := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true, ForRescue: true}
	for {
		page, err := patiently(ctx, m.Origin.List, request)
		if err != nil {
			return err
		}
		absent := 0
		for _, id := range page.Ids {
			if _, found := slices.BinarySearch(known, uint64(table.Key(id))); !found && forgot[partition.Of(table.Key(id), len(forgot))] {
				absent++
			}
		}
		m.count(s.table, func(o *Outcome) { o.Kept, o.Foreign = o.Kept+absent, o.Foreign+absent })
		if request.From = page.Next; page.Next == 0 {
			return nil
		}
	}
}

// mayLackDeleted reports whether the copies of a slice may know of a delete only by lacking the row.
func (s *Salvage) mayLackDeleted(of slice, deletes Deletes) bool {
	return deletes.lastAbsent() != 0 || ledger.InheritsDeletesAfter(s.Partitions[of.partition].Position, 0)
}

// leaveTombstones has an import make those deletes that take nothing away, since the origin lacks their rows too.
// Otherwise an older salvage would add those rows. One that is written meanwhile is judged like any other, and stays if in doubt.
func (m *importer) leaveTombstones(ctx context.Context, salvage *Salvage, s slice, deletes Deletes, intact func() bool) error {
	of := m.newRescue(salvage, s)
	if m.Redelete || of.DryRun || of.Guessed || of.Highest == 0 || len(deletes.Tombstones) == 0 {
		return nil
	}
	table := idOf(s.table)
	byKey := func(t Tombstone, key uint64) int { return cmp.Compare(uint64(table.Key(t.ID)), key) }
	slices.SortFunc(deletes.Tombstones, func(a, b Tombstone) int { return byKey(a, uint64(table.Key(b.ID))) })
	listing := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true, ForRescue: true}
	for rest := deletes.Tombstones; len(rest) > 0; {
		page, err := patiently(ctx, m.Origin.List, listing)
		if err != nil {
			return err
		}
		onPage := len(rest)
		if page.Next != 0 {
			onPage, _ = slices.BinarySearchFunc(rest, page.Next, byKey)
		}
		for some := range slices.Chunk(rest[:onPage], chunkRows) {
			pick := func() []Tombstone {
				live := slices.Sorted(slices.Values(page.Ids))
				return slices.DeleteFunc(slices.Clone(some), func(t Tombstone) bool {
					_, exists := slices.BinarySearch(live, t.ID)
					return exists || of.UnsureFrom != 0 && t.Version >= of.UnsureFrom
				})
			}
			lacked := pick()
			if len(lacked) == 0 {
				continue
			}
			request := m.newDeletes(salvage, s, lacked, false)
			request.DryRun, request.TakeDoubtful = false, false
			batch.SumRescue(request)
			if total(request.Deletes)+total(request.Versions) != (Deletes{Tombstones: pick()}).total() || !intact() || answer.CheckList(listing, page) != nil {
				return errFlipped
			}
			counts, err := patiently(ctx, m.Origin.Rescue, request)
			if err == nil {
				err = m.payForRescue(ctx, request, counts)
			}
			if err != nil {
				return err
			}
		}
		rest, listing.From = rest[onPage:], page.Next
	}
	return nil
}

// reportForgotten tells the origin that a slice's rows have all been offered, so that an older salvage adds none that this one lacks.
func (m *importer) reportForgotten(ctx context.Context, salvage *Salvage, s slice, deletes Deletes, intact func() bool) error {
	request := m.newRescue(salvage, s)
	switch {
	case m.Redelete || request.DryRun:
		return nil
	case m.isForeign(salvage):
		return m.reportForeignDeletes(ctx, salvage, s, deletes, intact)
	case request.Guessed || request.Highest == 0 || !salvage.mayLackDeleted(s, deletes):
		return nil
	}
	settled := request.UnsureFrom == 0 || deletes.Forgotten < request.UnsureFrom
	m.count(s.table, func(o *Outcome) { settled = settled && o.Doubtful == 0 })
	report := func(upTo func() uint64, settled bool) error {
		request := m.newRescue(salvage, s)
		batch.SetForgotten(request, uint32(s.partition), upTo(), settled)
		if request.Forgotten.UpTo != upTo() || !intact() {
			return errFlipped
		}
		_, err := patiently(ctx, m.Origin.Rescue, request)
		return err
	}
	if err := report(func() uint64 { return deletes.Forgotten }, settled); err != nil || deletes.lastAbsent() == deletes.Forgotten {
		return err
	}
	return report(deletes.lastAbsent, false) // the export has every change up to there only of some keys
}

// reportForeignDeletes is reportForgotten for a salvage of another cluster, whose tombstones leave no trace at the origin either.
func (m *importer) reportForeignDeletes(ctx context.Context, salvage *Salvage, s slice, deletes Deletes, intact func() bool) error {
	lastDelete := func() uint64 {
		last := deletes.lastAbsent()
		for _, tombstone := range deletes.Tombstones {
			last = max(last, tombstone.Version)
		}
		return last
	}
	last, partitions := lastDelete(), m.Origin.Partitions()
	for p := range partitions {
		if last == 0 || partitions == len(salvage.Partitions) && p != s.partition {
			continue
		}
		request := m.newRescue(salvage, s)
		batch.SetForgotten(request, uint32(p), last, false)
		if request.Forgotten.UpTo != lastDelete() || !intact() {
			return errFlipped
		}
		if _, err := patiently(ctx, m.Origin.Rescue, request); err != nil {
			return err
		}
	}
	return nil
}

// countInherited counts the rows that are newer than their tombstones, but that the salvaged history may since have learned
// to be deleted again, from an import. Those are the rows that the origin judges otherwise if it is told that they are only absent.
func (m *importer) countInherited(ctx context.Context, salvage *Salvage, s slice, deletes Deletes) error {
	position, table := salvage.Partitions[s.partition].Position, idOf(s.table)
	if !m.Redelete || m.isForeign(salvage) || !ledger.InheritsDeletesAfter(position, 0) {
		return nil
	}
	for some := range slices.Chunk(deletes.Tombstones, chunkRows) {
		older := slices.DeleteFunc(slices.Clone(some), func(t Tombstone) bool {
			return deletes.isBeforeExport(table, t) || !ledger.InheritsDeletesAfter(position, row.Version(t.Version)) // offerAbsences counts the former
		})
		asAbsent, err := m.countDeletes(ctx, salvage, s, older, true)
		if err != nil {
			return err
		}
		asDeleted, err := m.countDeletes(ctx, salvage, s, older, false)
		if err != nil {
			return err
		}
		m.count(s.table, func(o *Outcome) { o.Kept += max(0, int(asDeleted.GetSuperseded())-int(asAbsent.GetSuperseded())) })
	}
	return nil
}

// offerAbsences offers as deleted each row of the origin's of which the salvage has neither a value nor a tombstone.
// A tombstone from before an export does not count, since the row may have been added and deleted again in between.
// If the salvage has no position, the origin finds them all in doubt, so they are only counted.
func (m *importer) offerAbsences(ctx context.Context, salvage *Salvage, s slice, deletes Deletes, deletesIntact func() bool) error {
	if !salvage.mayLackDeleted(s, deletes) || m.isForeign(salvage) {
		return nil // nothing is forgotten, or countForeignAbsences will see to it
	}
	known, err := m.ids.keys(s)
	if err != nil {
		return err
	}
	table, knownTotal, beforeExport := idOf(s.table), m.ids.total(s), map[uint64]Tombstone{}
	for _, tombstone := range deletes.Tombstones {
		if deletes.isBeforeExport(table, tombstone) {
			beforeExport[tombstone.ID] = tombstone
			continue
		}
		known = append(known, uint64(table.Key(tombstone.ID)))
		knownTotal += uint64(table.Key(tombstone.ID))
	}
	slices.Sort(known)
	request := &freshetv1.ListRequest{Table: s.table.Name, Partition: uint32(s.partition), WithoutValues: true, ForRescue: true}
	for {
		page, err := patiently(ctx, m.Origin.List, request)
		if err != nil {
			return err
		}
		pick := func() (earliest, latest []Tombstone) {
			for _, id := range page.Ids {
				if _, found := slices.BinarySearch(known, uint64(table.Key(id))); !found {
					first, last := deletes.absentAt(table.Key(id))
					earliest, latest = append(earliest, Tombstone{id, first}), append(latest, Tombstone{id, last})
				}
			}
			return earliest, latest
		}
		earliest, latest := pick()
		var offered []Tombstone
		for _, absent := range earliest {
			if tombstone, ok := beforeExport[absent.ID]; ok {
				offered = append(offered, tombstone)
			}
		}
		if err := m.offerAbsent(ctx, salvage, s, earliest, latest, offered, func() bool {
			again, _ := pick()
			return slices.Equal(earliest, again) && total(known) == knownTotal && deletesIntact() && answer.CheckList(request, page) == nil
		}); err != nil {
			return err
		}
		if request.From = page.Next; page.Next == 0 {
			return nil
		}
	}
}

// offerAbsent offers rows as of the earliest version at which each may have been found absent.
// Those that would be deleted only as of the latest are undecided: the origin may have added them after they were looked for.
// offered has the tombstones by which some of the rows have been judged already, so that none is counted twice.
func (m *importer) offerAbsent(ctx context.Context, salvage *Salvage, s slice, earliest, latest, offered []Tombstone, intact func() bool) error {
	if len(earliest) == 0 {
		return nil
	}
	counted, err := m.countDeletes(ctx, salvage, s, offered, false)
	if err != nil {
		return err
	}
	var atMost *freshetv1.RescueResponse
	if !slices.Equal(earliest, latest) {
		if atMost, err = m.countDeletes(ctx, salvage, s, latest, true); err != nil {
			return err
		}
	}
	counts, err := m.offerDeletes(ctx, salvage, s, earliest, true, intact)
	if err != nil {
		return err
	}
	deleted := max(counts.Deleted, min(counted.GetDeleted(), atMost.GetDeleted()))
	undecided := max(0, int(atMost.GetDeleted())-int(deleted))
	doubtful := max(0, int(max(counts.Doubtful, atMost.GetDoubtful()))-int(counted.GetDoubtful()))
	m.count(s.table, func(o *Outcome) {
		o.Deleted -= int(min(counts.Deleted, counted.GetDeleted()))
		o.Kept, o.Undecided = o.Kept+doubtful+undecided, o.Undecided+undecided
	})
	return nil
}

// countDeletes has the origin judge deletes and make none. It returns nil if there are none.
func (m *importer) countDeletes(ctx context.Context, salvage *Salvage, s slice, deletes []Tombstone, absent bool) (*freshetv1.RescueResponse, error) {
	if len(deletes) == 0 {
		return nil, nil
	}
	request := m.newDeletes(salvage, s, deletes, absent)
	request.DryRun, request.TakeDoubtful = true, false
	batch.SumRescue(request)
	return patiently(ctx, m.Origin.Rescue, request)
}

// newDeletes returns a request that has no checksum yet.
func (m *importer) newDeletes(salvage *Salvage, s slice, deletes []Tombstone, absent bool) *freshetv1.RescueRequest {
	request := m.newRescue(salvage, s)
	request.Absent, request.TakeDoubtful = absent, m.TakeDoubtful && !absent
	request.DryRun = request.DryRun || !m.Redelete
	for _, deleted := range deletes {
		request.Deletes, request.Versions = append(request.Deletes, deleted.ID), append(request.Versions, deleted.Version)
	}
	return request
}

// offerDeletes offers tombstones, or rows that are only absent. Those stay if they are in doubt, whatever the operator says.
// Once the request has its checksum, intact is asked whether the deletes are still what they should be.
func (m *importer) offerDeletes(ctx context.Context, salvage *Salvage, s slice, deletes []Tombstone, absent bool, intact func() bool) (*freshetv1.RescueResponse, error) {
	request := m.newDeletes(salvage, s, deletes, absent)
	batch.SumRescue(request)
	if total(request.Deletes)+total(request.Versions) != (Deletes{Tombstones: deletes}).total() || !intact() {
		return nil, errFlipped
	}
	counts, err := patiently(ctx, m.Origin.Rescue, request)
	m.count(s.table, func(o *Outcome) { o.Deleted += int(counts.GetDeleted()) })
	return counts, err
}
