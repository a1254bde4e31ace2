package snapshot

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/client"
)

// assignment says what each tensor is to the cluster, going by its name.
type assignment struct {
	// blocks has the tables' weights, and the numbered layers.
	blocks []*block
	// ids has the tensors TABLE.ids, by the table's name.
	ids     map[inSave][]*tensor
	modules map[client.Table][]moduleTensor
	// within has, by a table's name, the tensors of its module, and all its tensors if it is not chosen.
	within map[string][]*tensor
	// foreign has the tensors that belong to no table of the cluster.
	foreign []*tensor
}

// findBlocks gives each tensor its meaning. Those that have none are an error, unless some tables are chosen.
// It is given all the cluster's tables, so that a choice changes no tensor's meaning.
func (m Import) findBlocks(sources []*source, tables map[string]client.Table) ([]*block, error) {
	tensors, err := gatherTensors(sources)
	if err != nil {
		return nil, err
	}
	if err := m.checkNames(tensors); err != nil {
		return nil, err
	}
	given := m.Renames
	m.Renames, err = m.nestedRenames(tensors, tables)
	if err != nil {
		return nil, err
	}
	a := &assignment{ids: map[inSave][]*tensor{}, modules: map[client.Table][]moduleTensor{}, within: map[string][]*tensor{}}
	for _, t := range tensors {
		if !m.ignores(t) {
			a.add(t, m.nameOf(t), tables, m.chooses)
		}
	}
	if err := cmp.Or(m.checkTies(a.blocks, given), a.pairIDs(), a.resolveSlots(), a.checkCompanions(), m.checkForeign(a.foreign, tables)); err != nil {
		return nil, err
	}
	m.noteForeign(a.foreign)
	for _, b := range a.blocks {
		if err := b.fit(m.Int8Layout); err != nil {
			return nil, err
		}
	}
	modules, err := joinModules(a.modules)
	if err != nil {
		return nil, err
	}
	if err := m.checkColumnOrder(tensors, modules); err != nil {
		return nil, err
	}
	blocks := append(a.blocks, modules...)
	for _, b := range blocks {
		b.source.blocks = append(b.source.blocks, b)
	}
	return blocks, checkDistinct(blocks)
}

func (a *assignment) add(t *tensor, name string, tables map[string]client.Table, chosen func(client.Table) bool) {
	table, part, known := tableOf(name, tables, t.source().isExported() && name == t.Name)
	sparse := known && table.Dimension > 0
	layer, notLayer := strconv.ParseUint(part, 10, 64)
	module, inModule := moduleOf(name, tables)
	switch {
	case known && !chosen(table):
		a.within[table.Name] = append(a.within[table.Name], t)
	case sparse && part == "versions":
		// Only a salvage needs them, and reads them by name.
	case sparse && part == "weight":
		a.addBlock(&block{source: t.source(), table: table, weights: t})
	case sparse && part == "ids":
		key := inSave{t.source().save(), table.Name}
		a.ids[key] = append(a.ids[key], t)
	case known && !sparse && notLayer == nil:
		a.addBlock(&block{source: t.source(), table: table, weights: t, layer: layer})
	case inModule:
		a.within[module.Name] = append(a.within[module.Name], t)
		if chosen(module) {
			a.modules[module] = addName(a.modules[module], t, name)
		}
	default:
		a.foreign = append(a.foreign, t)
	}
}

// addBlock adds one, unless it is a tied tensor that goes where its other name goes.
func (a *assignment) addBlock(b *block) {
	isSame := func(other *block) bool {
		return other.weights == b.weights.tiedTo && other.table == b.table && other.layer == b.layer
	}
	if b.weights.tiedTo == nil || !slices.ContainsFunc(a.blocks, isSame) {
		a.blocks = append(a.blocks, b)
	}
}

// checkTies refuses a table that the files have only under another tensor's name, unless the operator has named it.
// safetensors notes a slice of a tensor just as it notes a tied one, and a slice would be given the whole tensor's rows.
func (m Import) checkTies(blocks []*block, given map[string]string) error {
	for _, b := range blocks {
		if b.weights.tiedTo != nil && given[b.weights.Name] == "" {
			return b.errorf("shares the memory of %s, and the file does not say whether it is all of that or a slice: "+
				"if the two are tied, add --rename %s=%s, and otherwise save a clone of it",
				b.weights.tiedTo.Name, b.weights.Name, cmp.Or(m.Renames[b.weights.Name], b.weights.Name))
		}
	}
	return nil
}

// pairIDs gives each table's weights the ids in the same file. A library that splits a model by size
// may put them in another file of the save, which will do if the save has one tensor of each.
func (a *assignment) pairIDs() error {
	weights, paired := map[inSave]int{}, map[*tensor]bool{}
	for _, b := range a.blocks {
		weights[inSave{b.source.save(), b.table.Name}]++
	}
	for _, b := range a.blocks {
		key := inSave{b.source.save(), b.table.Name}
		candidates := a.ids[key]
		if len(candidates) == 0 {
			continue
		}
		if len(candidates) > 1 || weights[key] > 1 {
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(ids *tensor) bool { return ids.source() != b.source })
		}
		if len(candidates) != 1 {
			return b.weights.errorf("has %d tensors of ids beside it: give each part of table %s one, in the same file", len(candidates), b.table.Name)
		}
		b.ids, paired[candidates[0]] = candidates[0], true
	}
	for key, all := range a.ids {
		for _, ids := range all {
			if !paired[ids] {
				return ids.errorf("has no weights beside it: put %s.weight in the same file", key.name)
			}
		}
	}
	return nil
}

// checkForeign refuses tensors that belong to no table, unless the choice of tables leaves them out.
func (m Import) checkForeign(foreign []*tensor, tables map[string]client.Table) error {
	for _, t := range foreign {
		_, _, namesATable := tableOf(m.nameOf(t), tables, false)
		if t.tiedTo != nil || optimizerState.MatchString(m.nameOf(t)) || len(m.Tables) > 0 && !namesATable {
			continue
		}
		renamed := ""
		if m.nameOf(t) != t.Name {
			renamed = "as " + m.nameOf(t) + " "
		}
		return t.errorf("%sis not TABLE.weight, nor TABLE.* for a dense table, of any of the cluster's tables: "+
			"add the table, give the tensor a name with --rename, leave it out with --ignore, or choose tables with --table", renamed)
	}
	return nil
}

// checkDistinct refuses two tensors that would both be the same layer, or the same table's rows from 0.
func checkDistinct(blocks []*block) error {
	type place struct {
		table client.Table
		layer uint64
	}
	taken := map[place]*block{}
	for _, b := range blocks {
		if b.ids != nil || b.rows == 0 {
			continue
		}
		if other := taken[place{b.table, b.layer}]; other != nil {
			return b.errorf("and %s of %s both begin at the same row, so id %d of table %s appears twice: "+
				"name only one of the files, or give each part of a table its ids", other.weights.Name, other.source.path, b.layer, b.table.Name)
		}
		taken[place{b.table, b.layer}] = b
	}
	return nil
}

// tableOf splits a tensor's name. A table's name alone stands for its weights, but an export
// never writes that: its tower.7 is a layer of tower, even if some table is called tower.7.
func tableOf(name string, tables map[string]client.Table, exported bool) (_ client.Table, part string, known bool) {
	dot := strings.LastIndexByte(name, '.')
	if table, known := tables[name]; known && !exported || dot < 0 {
		return table, "weight", known
	}
	table, known := tables[name[:dot]]
	return table, name[dot+1:], known
}
