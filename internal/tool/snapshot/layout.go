package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
	"github.com/larkfeed/freshet/internal/model/weight"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

// layoutsWriter is the only writer that adds to a table's list of layouts, which package tower describes.
// Each change opens it before it reads the list, which fences any other change that began with an older list.
const layoutsWriter = "freshet-layouts"

// addLayouts appends those that a list lacks.
func addLayouts(list, more []tower.Layout) ([]tower.Layout, error) {
	for _, l := range more {
		switch at := indexOfSize(list, l.Size()); {
		case at < 0:
			list = append(list, l)
		case list[at] != l:
			return nil, fmt.Errorf("it has held %d weights of a module with other names, shapes, ties or integer buffers, and a ranker could load one as the other: "+
				"import this module into a new table. Or, if no ranker loads from the table, delete its rows 0 and %d", l.Size(), uint64(tower.LayoutID))
		}
	}
	return list, nil
}

// layoutList is the two rows as the origin has them.
type layoutList struct{ current, every []tower.Layout }

// readLayouts reads them in the opposite order to that in which they are written.
func readLayouts(ctx context.Context, origin *client.Origin, table client.Table) (layoutList, error) {
	current, err := readLayer(ctx, origin, table, tower.LayoutID)
	if err != nil {
		return layoutList{}, err
	}
	every, err := readLayer(ctx, origin, table, tower.AllLayoutsID)
	return layoutList{tower.DecodeLayouts(row.Format(table.Format), current), tower.DecodeLayouts(row.Format(table.Format), every)}, err
}

// all joins the rows. If they disagree, an earlier version of Freshet has written the current one since.
func (list layoutList) all() []tower.Layout {
	if len(list.current) == 0 {
		return nil
	}
	all := slices.Clone(list.every)
	for _, l := range list.current {
		if at := indexOfSize(all, l.Size()); at >= 0 {
			all[at] = l
		} else {
			all = append(all, l)
		}
	}
	return all
}

// toHold returns the writes after which the list is all these layouts, and the current one can be replaced.
func (list layoutList) toHold(table client.Table, all []tower.Layout) (writes []client.Batch) {
	if len(all) == 0 {
		return nil
	}
	if (len(all) > 1 || len(list.every) > 0) && !slices.Equal(list.every, all) {
		writes = append(writes, exactLayer(table, tower.AllLayoutsID, tower.EncodeLayouts(row.Format(table.Format), all)))
	}
	if len(list.current) == 0 {
		writes = append(writes, exactLayer(table, tower.LayoutID, tower.EncodeLayouts(row.Format(table.Format), all[:1])))
	}
	return writes
}

// toDescribe returns the write, if one is needed, that makes the listed layout for a layer 0 the current one. toHold comes first.
func (list layoutList) toDescribe(table client.Table, value []byte) []client.Batch {
	all := list.all()
	at := indexOfSize(all, uint64(weight.Count(row.Format(table.Format), len(value))))
	if at < 0 || slices.Equal(list.current, all[at:at+1]) {
		return nil
	}
	return []client.Batch{exactLayer(table, tower.LayoutID, tower.EncodeLayouts(row.Format(table.Format), all[at:at+1]))}
}

func indexOfSize(list []tower.Layout, size uint64) int {
	return slices.IndexFunc(list, func(l tower.Layout) bool { return l.Size() == size })
}

// exactLayer returns a layout or a tag. These few bytes go in the room that was granted for their weights.
func exactLayer(table client.Table, id uint64, value []byte) client.Batch {
	return client.Batch{Table: table.Name, IDs: []uint64{id}, Values: value, RoundedTo: &client.Grid{}, Bulk: true, Paced: true}.Summed()
}

// checkLayouts refuses a module that listLayouts would.
func (m *importer) checkLayouts(ctx context.Context, files *contents) error {
	if files.salvage != nil {
		return nil
	}
	wanted, err := files.layoutsByTable()
	if err == nil {
		_, err = m.longerLists(ctx, wanted)
	}
	return err
}

// listLayouts adds the files' layouts to their tables' lists. It comes before any weights are published.
func (m *importer) listLayouts(ctx context.Context, files *contents) error {
	wanted, err := files.layoutsByTable()
	if err != nil {
		return err
	}
	return m.changeLists(ctx, func() ([]client.Batch, error) { return m.longerLists(ctx, wanted) })
}

func (c *contents) layoutsByTable() (map[client.Table][]tower.Layout, error) {
	wanted := map[client.Table][]tower.Layout{}
	for _, s := range c.sources {
		for _, b := range s.blocks {
			layouts, err := b.layouts()
			if err != nil {
				return nil, fmt.Errorf("%s: %w", s.path, err)
			}
			wanted[b.table] = append(wanted[b.table], layouts...)
		}
	}
	return wanted, nil
}

// changeLists publishes, as layoutsWriter, the rows that missing finds the origin to lack.
func (m *importer) changeLists(ctx context.Context, missing func() ([]client.Batch, error)) error {
	if rows, err := missing(); err != nil || len(rows) == 0 || m.DryRun {
		return err
	}
	for {
		if err := m.tryToChangeLists(ctx, missing); !errors.Is(err, client.ErrFenced) {
			return err
		}
	}
}

func (m *importer) tryToChangeLists(ctx context.Context, missing func() ([]client.Batch, error)) error {
	publisher, err := callWithTimeout(ctx, m.OpenAs, layoutsWriter)
	if err != nil {
		return err
	}
	defer publisher.Close()
	rows, err := missing()
	if err != nil {
		return err
	}
	return publishInOrder(ctx, publisher, rows)
}

func publishInOrder(ctx context.Context, publisher *client.Publisher, rows []client.Batch) (err error) {
	for i := 0; i < len(rows) && err == nil; i++ {
		named := rows[i]
		named.Table = catalog.Explicit(named.Table)
		_, err = callWithTimeout(ctx, publisher.Publish, named)
	}
	return err
}

// longerLists returns the origin's lists that lack some wanted layouts, with those added.
func (m *importer) longerLists(ctx context.Context, wanted map[client.Table][]tower.Layout) (lists []client.Batch, _ error) {
	for table, ours := range wanted {
		if len(ours) == 0 {
			continue
		}
		live, err := readLayouts(ctx, m.Origin, table)
		if err != nil {
			return nil, err
		}
		after, err := addLayouts(live.all(), ours)
		if err != nil {
			return nil, fmt.Errorf("table %s: %w", table.Name, err)
		}
		lists = append(lists, live.toHold(table, after)...)
	}
	return lists, nil
}

// describe makes the layout of the bytes which a table's layer 0 is about to have the current one.
// It is by the weights' own writer, so that an import which has been fenced cannot describe its successor's.
func (m *importer) describe(ctx context.Context, table client.Table, value []byte) error {
	if m.publisher == nil {
		return nil
	}
	live, err := readLayouts(ctx, m.Origin, table)
	if err != nil {
		return err
	}
	return publishInOrder(ctx, m.publisher, live.toDescribe(table, value))
}

// haltTimeout is how long an origin may say that it is behind its regions before it is taken to await an override.
const haltTimeout = 5 * time.Second

// describeSalvaged follows a rescue, which takes or leaves each row by itself. It makes those that describe a layer 0 fit it again.
// An origin that awaits an override takes rescues, but no reads or publishes, so then this is left to a later run.
func (m *importer) describeSalvaged(ctx context.Context, files *contents) error {
	halted := false
	for _, table := range files.tables {
		if table.Retired || m.DryRun || !files.hasModule(table) {
			continue
		}
		saved, err := files.salvagedTags(table)
		if err != nil {
			return err
		}
		repair := func(ctx context.Context) error {
			missing, err := m.missingDescription(ctx, table, saved)
			if err != nil {
				return err
			}
			return m.publishAsSalvaged(ctx, missing)
		}
		if !halted {
			briefly, cancel := context.WithTimeout(ctx, haltTimeout)
			err = repair(briefly)
			cancel()
			halted = err != nil && strings.Contains(err.Error(), lineage.ErrBehind.Error())
		}
		if halted {
			m.count(table, func(o *Outcome) { o.Unchecked = true })
		} else if err != nil {
			if err := repair(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasModule reports whether a salvage shows that a table has held a module. One that is partial may have only some of these rows.
func (c *contents) hasModule(table client.Table) bool {
	return table.Dimension == 0 && slices.ContainsFunc([]uint64{tower.LayoutID, tower.AllLayoutsID, tagsID(table, len(c.salvage.Partitions))}, func(id uint64) bool {
		return c.layer(table, id) != nil
	})
}

// layer returns the block that has a layer of a dense table, or nil.
func (c *contents) layer(table client.Table, id uint64) *block {
	for _, s := range c.sources {
		for _, b := range s.blocks {
			if b.table == table && table.Dimension == 0 && b.layer == id {
				return b
			}
		}
	}
	return nil
}

// missingDescription returns the writes that give the origin's layer 0 its layout, and its tag if that is among saved.
func (m *importer) missingDescription(ctx context.Context, table client.Table, saved []tower.Tag) ([]client.Batch, error) {
	value, err := readLayer(ctx, m.Origin, table, 0)
	if err != nil || value == nil {
		return nil, err
	}
	live, err := readLayouts(ctx, m.Origin, table)
	if err != nil {
		return nil, err
	}
	writes := append(live.toHold(table, live.all()), live.toDescribe(table, value)...)
	for _, l := range live.all() {
		if ours := tower.TagOf(l, value); slices.Contains(saved, ours) {
			tagging, err := m.toTag(ctx, table, ours, slices.Contains(saved, ours.InEval()))
			return append(writes, tagging...), err
		}
	}
	return writes, nil
}

// layouts returns that of a module or of tagged weights that were exported, or those of a list that was.
func (b *block) layouts() ([]tower.Layout, error) {
	if b.givenLayout != nil {
		return b.givenLayout, nil
	}
	if b.module == nil && b.layer != tower.LayoutID && b.layer != tower.AllLayoutsID {
		return b.exportedLayout(), nil
	}
	if b.module == nil {
		value, err := b.chunks()[0].readValues()
		if list := tower.DecodeLayouts(row.Format(b.format), value); err != nil || list != nil {
			return list, err
		}
		return nil, fmt.Errorf("%s is no list of layouts, for which that id is kept: give the layer another with --rename", b.weights.Name)
	}
	state := make([]tower.Tensor, len(b.state))
	for i, tensor := range b.state {
		state[i] = tower.Tensor{Names: tensor.names, Shape: tensor.Shape, IsInteger: !isFloating(tensor.tensor)}
		if state[i].IsInteger && !state[i].CountsBatches() {
			values, err := tensor.readAll()
			if err != nil {
				return nil, err
			}
			state[i].Integers = widen(tensor.Type, values)
		}
	}
	return []tower.Layout{tower.LayoutOf(state)}, nil
}
