package snapshot

import (
	"fmt"
	"slices"
	"strings"
)

// tablesToRead returns the tables whose exported files are needed, or nil for all.
func (m Import) tablesToRead() []string {
	if len(m.Tables) == 0 {
		return nil
	}
	tables := slices.Clone(m.Tables)
	for name := range m.Renames {
		tables = append(tables, name[:max(strings.LastIndexByte(name, '.'), 0)])
	}
	return tables
}

// checkRenames refuses those that would harm the table that they were meant to spare.
func (m Import) checkRenames(sources []*source) error {
	for name := range m.Renames {
		if !slices.ContainsFunc(sources, func(s *source) bool { return s.has(name) || s.has(s.header.Metadata[name]) }) {
			return fmt.Errorf("--rename: the files have no tensor %s: check its spelling", name)
		}
	}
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
