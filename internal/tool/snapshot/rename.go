package snapshot

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
)

func (m Import) nameOf(t *tensor) string {
	if m.keepsFullNames && m.Renames[t.Name] == "" {
		return t.Name
	}
	return m.inRelease(cmp.Or(m.Renames[t.Name], t.Name))
}

func (m Import) chooses(table client.Table) bool {
	return len(m.Tables) == 0 || slices.Contains(m.Tables, table.Name)
}

func (m Import) ignores(t *tensor) bool { return slices.ContainsFunc(m.Ignore, t.matches) }

// matches reports whether a tensor has some name, in which * may stand for any part.
func (t *tensor) matches(pattern string) bool {
	matched, _ := path.Match(pattern, t.Name) // a name need not be a valid pattern
	return matched || pattern == t.Name
}

// checkNames refuses flags that name no tensor.
func (m Import) checkNames(tensors []*tensor) error {
	for name := range m.Renames {
		if !slices.ContainsFunc(tensors, func(t *tensor) bool { return t.Name == name }) {
			return fmt.Errorf("--rename: the files have no tensor %s: check its spelling", name)
		}
	}
	for _, pattern := range m.Ignore {
		if !slices.ContainsFunc(tensors, func(t *tensor) bool { return t.matches(pattern) }) {
			return fmt.Errorf("--ignore: the files have no tensor %s: check its spelling", pattern)
		}
	}
	// An export has nothing to spare: without its ids, or one of its layers, a rollback would overwrite or delete the wrong rows.
	for _, t := range tensors {
		if t.source().isExported() && m.ignores(t) {
			return t.errorf("is part of an export, and cannot be ignored: choose tables with --table")
		}
	}
	return nil
}

// tablesToRead returns the tables whose exported files are needed, or nil for all.
func (m Import) tablesToRead() []string {
	if len(m.Tables) == 0 {
		return nil
	}
	tables := slices.Clone(m.Tables)
	for _, short := range m.shortNames {
		if slices.Contains(m.Tables, m.inRelease(short)) {
			tables = append(tables, short)
		}
	}
	for name := range m.Renames {
		tables = append(tables, name[:max(strings.LastIndexByte(name, '.'), 0)])
	}
	return tables
}

// checkRenames refuses those that would harm the table that they were meant to spare.
func (m Import) checkRenames(sources []*source) error {
	stays, leaves := map[string]bool{}, map[string]string{}
	for _, s := range sources {
		for _, b := range s.blocks {
			switch {
			case s.listed == nil:
			case b.table.Name == s.listed.Table:
				stays[s.listed.Table] = true
			default:
				leaves[s.listed.Table] = b.weights.Name
			}
		}
	}
	for table, name := range leaves {
		if stays[table] && m.Others != Keep {
			return fmt.Errorf("--rename: %s would be deleted from %s, whose other layers are imported: rename them all, or add --table or --others keep", name, table)
		}
	}
	return nil
}
