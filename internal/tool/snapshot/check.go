package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/row"
)

// contents is what an import's files hold.
type contents struct {
	sources []*source
	// whole says that they are a snapshot that an export made.
	whole bool
	// salvage is set instead if they were read from data folders.
	salvage *Salvage
	tables  []client.Table
	bytes   int64
	// sums has a hash of each chunk, as it was first read.
	sums sync.Map
	// manifest and ofAnotherCluster are set only for a snapshot.
	manifest         *Manifest
	ofAnotherCluster bool
}

var (
	errRotted  = errors.New("its rows are not those that were checked, so its disk or this machine's memory is faulty")
	errFlipped = errors.New("a list of ids was damaged, so this machine's memory or its temporary folder is faulty")
)

// holdToFirstRead ties the rows that are published to those that were checked, which may have been hours before.
func (c *contents) holdToFirstRead(rows fileRows) error {
	if first, _ := c.sums.LoadOrStore(rows.chunk, rows.sum); first != rows.sum {
		return errRotted
	}
	return nil
}

// survey reads the headers.
func (m Import) survey(cluster []client.Table) (*contents, error) {
	chosen, err := choose(cluster, m.Tables)
	if err != nil {
		return nil, err
	}
	files, err := findFiles(m.Paths, m.tablesToRead())
	if err != nil {
		return nil, err
	}
	sources, manifest := files.sources, files.manifest
	if err := cmp.Or(checkNoAdapter(sources), checkRanks(sources, m.Ranks), m.matchReleases(manifest, cluster)); err != nil {
		return nil, err
	}
	if manifest != nil && len(m.Renames) == 0 {
		sources = slices.DeleteFunc(slices.Clone(sources), m.isSpare(manifest, cluster))
	}
	if !m.IgnoreTimes {
		if err := files.checkTimes(); err != nil {
			return nil, err
		}
	}
	c, byName, found := &contents{sources: sources}, map[string]client.Table{}, map[string]bool{}
	if manifest != nil {
		c.whole, c.salvage = manifest.Salvage == nil, manifest.Salvage
		c.manifest, c.ofAnotherCluster = manifest, manifest.Cluster != m.cluster
	}
	for _, table := range cluster {
		// A table counts only if tensors go to it, or one renamed away would be emptied. But no layers make no tensor.
		byName[table.Name], found[table.Name] = table, manifest != nil && table.Dimension == 0 && manifest.listsAsEmpty(table.Name)
	}
	blocks, err := m.findBlocks(sources, byName)
	if err != nil {
		return nil, err
	}
	for _, b := range blocks {
		found[b.table.Name] = true
		c.bytes += b.rows * b.width
	}
	if err := cmp.Or(m.checkSalvage(c), m.checkSameTables(manifest, blocks), m.checkRenames(sources), m.giveLayouts(c, byName)); err != nil {
		return nil, err
	}
	for _, table := range chosen {
		switch {
		case table.Retired && c.salvage == nil && len(m.Tables) == 0 && len(m.Renames) == 0 && manifest != nil && manifest.listsAsEmpty(table.Name):
			// It was dropped before the export, and stays in the configuration for good.
		case found[table.Name] && table.Retired && (c.salvage == nil || len(m.Tables) > 0):
			// A salvage goes on with the other tables, and only counts this one's rows.
			return nil, m.errRetired(table)
		case found[table.Name]:
			c.tables = append(c.tables, table)
		case len(m.Tables) > 0:
			return nil, fmt.Errorf("--table: the files have nothing for %s: give its tensor a name with --rename", table.Name)
		}
	}
	if len(c.tables) == 0 {
		return nil, errors.New("there are no rows to import: name safetensors files, or a folder of them")
	}
	if manifest == nil {
		m.note("passed over as no part of the checkpoint", files.passedOver())
		m.noteUntouched(c.tables, chosen)
	}
	return c, nil
}

// eachChunk reads every row, several chunks at a time. Each file is shown to opening first.
func (c *contents) eachChunk(ctx context.Context, progress *Progress, opening func(*source) error, visit func(context.Context, fileRows) error) error {
	tasks, running := errgroup.WithContext(ctx)
	tasks.SetLimit(chunksInFlight)
	run := func(s *source, task func() error) {
		if running.Err() != nil {
			return
		}
		tasks.Go(func() error {
			if err := task(); err != nil {
				return fmt.Errorf("%s: %w", s.path, err)
			}
			return nil
		})
	}
	for sources := range slices.Chunk(c.sources, workers) {
		for _, s := range sources {
			run(s, func() error { return opening(s) })
		}
		for _, part := range inTurns(sources) {
			run(part.source, func() error {
				rows, err := part.read()
				if err == nil && c.salvage != nil {
					rows, err = rows.withVersions()
				}
				if err == nil {
					err = c.holdToFirstRead(rows)
				}
				if err == nil {
					err = visit(running, rows)
				}
				progress.add(float64(part.count*part.width)/float64(c.bytes), len(rows.IDs), len(rows.Values))
				return err
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// inTurns lists the chunks of several files, taking one from each in turn.
// An exported file has one group's rows, and would keep only that group busy.
func inTurns(sources []*source) (all []chunk) {
	for _, s := range sources {
		for _, b := range s.blocks {
			all = append(all, b.chunks()...)
		}
	}
	slices.SortStableFunc(all, func(a, b chunk) int { return cmp.Compare(a.first, b.first) })
	return all
}

// check finds whatever would stop an import part way, and fills the census.
func (c *contents) check(ctx context.Context, ids *census, progress *Progress) error {
	progress.begin("checking the files")
	if err := c.eachChunk(ctx, progress, (*source).verify, func(_ context.Context, rows fileRows) error {
		return cmp.Or(ids.add(rows.table, rows.IDs), rows.check())
	}); err != nil {
		return err
	}
	progress.begin("checking the ids")
	return eachSlice(ctx, c.tables, ids.partitions, func(_ context.Context, s slice) error {
		keys, err := ids.keys(s)
		for i := 1; i < len(keys) && err == nil; i++ {
			if keys[i] == keys[i-1] {
				err = fmt.Errorf("id %d of table %s appears twice: give each row once, and a table that is split over files an ids tensor in each",
					idOf(s.table).ID(row.Key(keys[i])), s.table.Name)
			}
		}
		progress.add(1/float64(len(c.tables)*ids.partitions), len(keys), 8*len(keys))
		return err
	})
}
