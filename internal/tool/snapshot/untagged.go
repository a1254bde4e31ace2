package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/tower"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Some files have a dense table's layer 0 as plain numbers, with no layout: exports of 5d53c00 and a173961 do.
// load_dense refuses such weights. So a rollback to them would succeed, and leave rankers with the tower that was to be rolled back.
// Only the operator can say whose weights they are, since another module may have as many.

// NoLayout stands for a file in Import.Layouts, and says that the layer is to be published as plain numbers.
const NoLayout = "none"

// checkTowers refuses files that would leave a table with weights that load_dense refuses, or with rows that were trained with other options.
func (m Import) checkTowers(ctx context.Context, files *contents) error {
	if files.salvage != nil {
		return nil
	}
	if err := m.checkOptions(ctx, files); err != nil {
		return err
	}
	for _, table := range files.tables {
		b := files.layer(table, 0)
		if b == nil || m.Layouts[table.Name] == NoLayout {
			continue
		}
		var err error
		if b.module != nil {
			err = cmp.Or(m.checkRounding(ctx, b), m.checkSameLayout(ctx, b))
		} else {
			err = m.checkTaggable(ctx, files, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSameLayout keeps a module from replacing one with another number of weights, which rankers could not load in its place.
// The files may have it otherwise than rankers do: untied, masked or parametrized. addLayouts refuses another layout of as many.
func (m Import) checkSameLayout(ctx context.Context, b *block) error {
	if m.NewLayout {
		return nil
	}
	list, err := readLayouts(ctx, m.Origin, b.table)
	if err != nil {
		return err
	}
	value, err := readLayer(ctx, m.Origin, b.table, 0)
	live, ours := weight.Count(row.Format(b.table.Format), len(value)), int(b.weights.Bytes/4)
	if err != nil || live == ours || indexOfSize(list.all(), uint64(live)) < 0 {
		return err
	}
	return b.errorf("has %d weights, and the module in that table has %d, so rankers that load the one could not load the other. "+
		"If it is the same module, save it with safetensors.torch.save_model, which notes tied weights, and with any mask or parametrization merged. "+
		"If it has changed, import it into a new release, or add --new-layout", ours, live)
}

// checkTaggable passes weights that have a layout, those whose tag the origin still has, and those of a table that has held no module.
func (m Import) checkTaggable(ctx context.Context, files *contents, b *block) error {
	layouts, err := b.layouts()
	if err != nil || len(layouts) > 0 {
		return err
	}
	list, err := readLayouts(ctx, m.Origin, b.table)
	if err != nil || len(list.all()) == 0 && files.layer(b.table, tower.LayoutID) == nil {
		return err
	}
	value, _, err := m.asPublished(ctx, b)
	if err != nil {
		return err
	}
	live, err := readLayer(ctx, m.Origin, b.table, tagsID(b.table, m.Origin.Partitions()))
	if err != nil {
		return err
	}
	for _, l := range list.all() {
		if slices.Contains(tower.DecodeTags(row.Format(b.table.Format), live), tower.TagOf(l, value)) {
			return nil
		}
	}
	return b.errorf("does not say which module's weights it has, so load_dense would refuse them, and rankers would keep the tower that they have: "+
		"add --layout %s=FILE, where FILE is a safetensors file of the same model, with any weights. "+
		"To publish them as plain numbers, add --layout %[1]s=%s", b.table.Name, NoLayout)
}

// asPublished returns the bytes that a dense layer would get, and the grid to which they are rounded.
func (m Import) asPublished(ctx context.Context, b *block) ([]byte, client.Grid, error) {
	rows, err := b.chunks()[0].read()
	if err != nil {
		return nil, client.Grid{}, err
	}
	grid, err := (&importer{Import: m}).gridFor(ctx, rows.chunk)
	return rows.onGrid(grid), grid, err
}

// giveLayouts gives each layer 0 that the operator has named the layout of the module in another file.
func (m Import) giveLayouts(files *contents, tables map[string]client.Table) error {
	for name, path := range m.Layouts {
		b := files.layer(tables[name], 0)
		if b == nil || files.salvage != nil {
			return fmt.Errorf("--layout: the files are a salvage, or have no layer 0 for a dense table %s: leave the flag out", name)
		}
		if b.module != nil || b.exportedLayout() != nil {
			return b.errorf("has a layout of its own: leave out --layout %s", name)
		}
		if path == NoLayout {
			continue
		}
		if err := b.takeLayoutFrom(path, tables); err != nil {
			return fmt.Errorf("--layout %s: %w", name, err)
		}
	}
	return nil
}

func (b *block) takeLayoutFrom(path string, tables map[string]client.Table) error {
	files, err := findFiles([]string{path}, nil)
	if err != nil {
		return err
	}
	short, release := catalog.SplitName(b.table.Name)
	blocks, err := Import{Tables: []string{b.table.Name}, Release: release, shortNames: []string{short}, AnyColumnOrder: true}.findBlocks(files.sources, tables)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(blocks, func(other *block) bool { return other.module != nil })
	if at < 0 {
		return fmt.Errorf("%s has no module whose tensors are named %s.*: save one with safetensors.torch.save_model(nn.ModuleDict({%[2]q: module}), path)", path, short)
	}
	template := blocks[at]
	const remedy = "import with --layout %s=" + NoLayout + ", and then call freshet.torch.migrate_dense"
	for _, t := range template.module {
		if len(t.names) > 1 {
			return t.errorf("has several names, and the place of such a tensor depends on what wrote the layer: "+remedy, b.table.Name)
		}
	}
	have, want := weight.Count(row.Format(b.format), int(b.width)), int(template.weights.Bytes/4)
	if have != want {
		return b.errorf("has %d weights, and the module in %s has %d: give the module that was published. "+
			"If it has embeddings inside it, "+remedy, have, path, want, b.table.Name)
	}
	b.givenLayout, err = template.layouts()
	return err
}
