package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// Salvage marks a snapshot that was read from data folders. Unlike an export it is not the
// whole model at any time, so importing it deletes no row that it lacks, and one that it has may be old.
type Salvage struct {
	ClusterID clusterid.ID `json:"cluster_id"`
	// Partitions is for every table that none of Models lists.
	Partitions []SalvagedPartition `json:"partitions"`
	// Models has all but the base model. An earlier version of Freshet salvaged one model at a time, and wrote none.
	Models []SalvagedModel `json:"models,omitempty"`
	// HasDeletes says that each table has a file of Deletes for each partition. An earlier version of Freshet wrote none.
	HasDeletes bool `json:"has_deletes,omitempty"`
	// HasExport says that an export was among the copies, and that each of those files has another beside it for Deletes.Exported.
	HasExport bool `json:"has_export,omitempty"`
	// HasOutlived says that each file of Deletes has one for Deletes.Outlived beside it. An earlier version of Freshet wrote none that would be empty.
	HasOutlived bool `json:"has_outlived,omitempty"`
	// TakeDeletes is for Export, which calls it once it has listed those rows.
	TakeDeletes func(table string, partition int) Deletes `json:"-"`
}

// SalvagedModel says where one model's rows came from. Each has copies, and so frontiers, of its own.
type SalvagedModel struct {
	Name       string              `json:"name"`
	Tables     []string            `json:"tables"`
	Partitions []SalvagedPartition `json:"partitions"`
}

func (s *Salvage) partitionOf(of slice) SalvagedPartition {
	for _, model := range s.Models {
		if slices.Contains(model.Tables, of.table.Name) {
			return model.Partitions[of.partition]
		}
	}
	return s.Partitions[of.partition]
}

// layout returns that of a manifest with this salvage, or with none.
func (s *Salvage) layout() int {
	switch {
	case s == nil:
		return layout
	case len(s.Models) == 0:
		return salvageLayout
	}
	return modelsLayout
}

// hasPartitions reports whether every model has so many.
func (s *Salvage) hasPartitions(count int) bool {
	return len(s.Partitions) == count && !slices.ContainsFunc(s.Models, func(model SalvagedModel) bool { return len(model.Partitions) != count })
}

// SalvagedPartition says where one partition's rows came from.
type SalvagedPartition struct {
	// Position is that of the copy which had got furthest. The others followed the same history.
	Position history.Position `json:"position"`
	Copies   []SalvagedCopy   `json:"copies"`
	// Guessed says that the rows were read from a log without its checkpoint.
	Guessed bool `json:"guessed,omitempty"`
}

// SalvagedCopy is one folder's copy of a partition.
type SalvagedCopy struct {
	Folder string `json:"folder"`
	// Frontier is a version up to which the copy has every change.
	Frontier row.Version `json:"frontier"`
}

// Frontier returns a version up to which the partition has every change. It is zero if no copy was whole.
func (p SalvagedPartition) Frontier() (frontier row.Version) {
	for _, held := range p.Copies {
		frontier = max(frontier, held.Frontier)
	}
	return frontier
}

// checkEmpty keeps a salvage from going on from files that were read from other folders, or exported.
func (e Export) checkEmpty() error {
	names, err := e.Folder.List()
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) }) {
		return fmt.Errorf("%s has files of an unfinished snapshot, and a salvage cannot go on from those: give a new folder", e.Folder)
	}
	return err
}

// checkSalvage refuses whatever would have salvaged rows taken for the whole model, or for the newest.
func (m Import) checkSalvage(files *contents) error {
	if files.salvage == nil {
		for _, s := range files.sources {
			if s.header.Metadata[salvagedKey] != "" {
				return fmt.Errorf("%s was salvaged, and may be older than the origin's rows: import the salvage's folder, and choose tables with --table", s.path)
			}
			if files.whole && m.Others == Auto && s.header.Metadata[headerChecksumKey] == "" {
				return fmt.Errorf("%s is from an earlier version of Freshet, which wrote exports and salvages alike. If it is an export, add --others delete to roll back to it. "+
					"If it is a salvage, salvage its folders again: --others keep would delete nothing, but would write over newer rows", m.Paths[0])
			}
		}
		return nil
	}
	if m.Others == Delete {
		return errors.New("--others delete: a salvage lacks rows that had not reached its folders, so importing one deletes nothing")
	}
	if len(m.Renames) > 0 {
		return errors.New("--rename: a salvage can be merged only into the tables that it was read from")
	}
	if m.Doubtful == freshetv1.RescueRequest_DOUBTFUL_REBASE && !m.hasSameGroups(files.salvage) {
		return errors.New("--doubtful rebase: the salvage is of a cluster with other partitions or groups, so this one cannot tell whether an earlier salvage was newer: choose merge or take")
	}
	return nil
}

func (m Import) isForeign(salvage *Salvage) bool {
	return !salvage.ClusterID.Matches(clusterid.ID(m.Origin.ClusterID()))
}

// hasSameGroups reports whether each of the origin's groups gets its rows from one log of a salvage.
func (m Import) hasSameGroups(salvage *Salvage) bool {
	if !m.isForeign(salvage) {
		return true
	}
	byGroup := map[int]history.Position{}
	for p, salvaged := range salvage.Partitions {
		if len(salvaged.Position.Terms) == 0 {
			continue
		}
		group := partition.ID(p).Group(m.Origin.Groups())
		if other, found := byGroup[group]; found && history.LastShared(other, salvaged.Position) == 0 {
			return false
		}
		byGroup[group] = salvaged.Position
	}
	return len(salvage.Partitions) == m.Origin.Partitions()
}

// id is the same whenever one salvage is read, so that its import may be repeated, and followed by its redelete.
func (s *Salvage) id() uint64 {
	text, _ := json.Marshal(s) // it has only strings and numbers
	return xxh3.Hash(text)
}

// announceSalvage tells every group of a salvage, even one for which it has no rows. It may know that
// some were deleted, and then an older salvage must not bring them back unasked. It begins pacing if the regions are being fed.
func (m *importer) announceSalvage(ctx context.Context, files *contents) error {
	m.salvageID = files.salvage.id()
	inUse := slices.IndexFunc(files.tables, func(table client.Table) bool { return !table.Retired })
	if m.DryRun || inUse < 0 {
		return nil
	}
	m.Progress.begin("waiting for every group's leader")
	request := &freshetv1.RescueRequest{Table: files.tables[inUse].Name, SalvageId: m.salvageID}
	batch.SumRescue(request)
	answer, err := callWithTimeout(ctx, m.Origin.Rescue, request)
	if err != nil || answer.WithholdsRows {
		return err
	}
	return m.beginPacing(ctx)
}

// reportFrontiers follows a salvage's rows. It tells each group how far they went, so that `freshet reopen` can tell whether a release is whole,
// and an older salvage is known for one. A table whose rows are left in doubt, with no choice made or with no proof, has not been imported.
func (m *importer) reportFrontiers(ctx context.Context, files *contents) error {
	if m.DryRun || !m.hasSameGroups(files.salvage) {
		return nil
	}
	for i, table := range files.tables {
		undecided := m.outcomes[i].Unproven > 0 || m.outcomes[i].Doubtful > 0 && m.Doubtful == freshetv1.RescueRequest_DOUBTFUL_UNSPECIFIED
		if table.Retired || undecided {
			continue
		}
		requests := map[int]*freshetv1.RescueRequest{} // by group, for its partition that is furthest behind
		for p := range files.salvage.Partitions {
			frontier, err := m.frontierOf(files.salvage, slice{table, p})
			if err != nil {
				return err
			}
			group := partition.ID(p).Group(m.Origin.Groups())
			if requests[group] == nil || frontier < requests[group].GetFrontier() {
				requests[group] = m.newRescue(files.salvage, slice{table, p})
				requests[group].Group = uint32(group)
				requests[group].Frontier = &frontier
			}
		}
		for _, request := range requests {
			batch.SumRescue(request)
			if _, err := callWithTimeout(ctx, m.Origin.Rescue, request); err != nil {
				return err
			}
		}
	}
	return nil
}

// frontierOf returns a version up to which a salvage's copies, or the export among them, had every change of a slice.
func (m Import) frontierOf(salvage *Salvage, s slice) (uint64, error) {
	frontier := uint64(salvage.partitionOf(s).Frontier())
	if !salvage.HasExport {
		return frontier, nil
	}
	deletes, err := m.readDeletes(salvage, s)
	if len(deletes.Exported) > 0 {
		frontier = max(frontier, slices.MinFunc(deletes.Exported, func(a, b Span) int { return cmp.Compare(a.First, b.First) }).First)
	}
	return frontier, err
}

// publishAsSalvaged writes rows whatever the origin has. Unlike a writer's, they are taken while an override keeps it closed.
func (m *importer) publishAsSalvaged(ctx context.Context, batches []client.Batch) error {
	for _, rows := range batches {
		request := &freshetv1.RescueRequest{
			Table: rows.Table, Ids: rows.IDs, Values: rows.Values, Deletes: rows.Deletes,
			Versions:  slices.Repeat([]uint64{math.MaxUint64}, len(rows.IDs)+len(rows.Deletes)),
			SalvageId: m.salvageID, Doubtful: freshetv1.RescueRequest_DOUBTFUL_TAKE,
		}
		batch.SumRescue(request)
		if _, err := callWithTimeout(ctx, m.Origin.Rescue, request); err != nil {
			return err
		}
	}
	return nil
}

// newRescue returns a request for one of a salvage's slices, with no rows yet.
func (m *importer) newRescue(salvage *Salvage, s slice) *freshetv1.RescueRequest {
	position := salvage.partitionOf(s).Position
	request := &freshetv1.RescueRequest{
		Table: s.table.Name, SalvageId: m.salvageID, Guessed: salvage.partitionOf(s).Guessed,
		Doubtful: m.Doubtful, TakeUnproven: m.TakeUnproven, DryRun: m.DryRun || s.table.Retired,
		Highest: uint64(position.Highest), Restamped: uint64(position.Restamped), OtherCluster: m.isForeign(salvage),
	}
	for _, term := range position.Terms {
		request.Terms = append(request.Terms, &freshetv1.RescueRequest_Term{Id: term.ID, After: uint64(term.After)})
	}
	return request
}

// rescueChunk has the origin take those rows of a salvage that are newer than its own.
func (m *importer) rescueChunk(ctx context.Context, salvage *Salvage, rows fileRows) error {
	part := func(first, count int) *freshetv1.RescueRequest {
		request, width := m.newRescue(salvage, slice{rows.table, rows.source.listed.partition}), len(rows.Values)/max(1, len(rows.IDs))
		request.Ids, request.Versions = rows.IDs[first:][:count], rows.versions[first:][:count]
		request.Values = rows.Values[first*width:][:count*width]
		return request
	}
	lost, err := m.rowsToPace(ctx, part(0, len(rows.IDs)))
	if lost == 0 && err == nil {
		return m.rescuePart(ctx, rows, part(0, len(rows.IDs)))
	}
	for done := 0; done < len(rows.IDs) && err == nil; {
		count := len(rows.IDs) - done
		if lost > 0 {
			granted, err := m.pace.Reserve(ctx, rows.table.Name, lost, len(rows.Values)/len(rows.IDs))
			if err != nil {
				return err
			}
			count = count * granted / lost // rows are in order of key, so the lost ones are spread evenly
			lost -= granted
		}
		err = m.rescuePart(ctx, rows, part(done, count))
		done += count
	}
	return err
}

// rowsToPace returns how many of a request's rows must wait for room. As a rule the origin has most, and those need none.
func (m *importer) rowsToPace(ctx context.Context, request *freshetv1.RescueRequest) (int, error) {
	if m.pace == nil || request.DryRun {
		return 0, nil
	}
	request.DryRun = true
	batch.SumRescue(request)
	counts, err := callWithTimeout(ctx, m.Origin.Rescue, request)
	return min(int(counts.GetChanged()+counts.GetAdded()), len(request.Ids)), err
}

// rescuePart sends a request for some of a chunk's rows, and counts its outcome.
func (m *importer) rescuePart(ctx context.Context, rows fileRows, request *freshetv1.RescueRequest) error {
	batch.SumRescue(request)
	if err := rows.check(); err != nil {
		return err
	}
	counts, err := callWithTimeout(ctx, m.Origin.Rescue, request)
	if err != nil {
		return err
	}
	m.count(rows.table, func(o *Outcome) {
		o.Unchanged += int(counts.Unchanged)
		o.Changed += int(counts.Changed)
		o.Added += int(counts.Added)
		o.Superseded += int(counts.Superseded)
		o.Doubtful += int(counts.Doubtful)
		o.Conflicting += int(counts.Conflicting)
		o.Unproven += int(counts.Unproven)
	})
	return m.payForRescue(ctx, request, counts)
}

// payForRescue holds back the next request for as long as the rate demands. Only the answer says how much was published.
func (m *importer) payForRescue(ctx context.Context, request *freshetv1.RescueRequest, counts *freshetv1.RescueResponse) error {
	published := int(counts.Changed+counts.Added+counts.Deleted) * (8 + len(request.Values)/max(1, len(request.Ids)))
	if !request.DryRun && !clock.Sleep(ctx, m.pause(published)) {
		return ctx.Err()
	}
	return nil
}

// withVersions adds the versions of a salvage's rows, under the rows' checksum.
func (r fileRows) withVersions() (whole fileRows, err error) {
	whole = r
	if whole.versions, err = r.readVersions(); err != nil {
		return whole, err
	}
	whole.sum = whole.checksum()
	return whole, r.check()
}

// readVersions returns the version of each row.
func (c chunk) readVersions() ([]uint64, error) {
	if c.table.Dimension > 0 {
		return c.readColumn("versions", c.first, c.count)
	}
	// Each layer is a block of its own, but a file has one list of ids and one of versions for all its layers.
	ids, err := c.readColumn("ids", 0, int64(c.source.listed.Rows))
	if err != nil {
		return nil, err
	}
	return c.readColumn("versions", int64(slices.Index(ids, c.layer)), 1)
}

// readColumn reads part of a salvaged file's ids or versions.
func (c chunk) readColumn(column string, first, count int64) ([]uint64, error) {
	name, tensors := c.table.Name+"."+column, c.source.header.Tensors
	at := slices.IndexFunc(tensors, func(tensor safetensors.Tensor) bool { return tensor.Name == name })
	if at < 0 || first < 0 || count < 0 || count > tensors[at].Bytes/8-first {
		return nil, fmt.Errorf("it has no %s for its rows: salvage again", name)
	}
	file, err := c.source.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, numbers := make([]byte, 8*count), make([]uint64, count)
	if _, err := file.ReadAt(packed, tensors[at].Offset+8*first); err != nil {
		return nil, err
	}
	_, err = binary.Decode(packed, binary.LittleEndian, numbers)
	return numbers, err
}
