package snapshot

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// source is a file to import.
type source struct {
	path string
	// listed is what the manifest says of it, if there is one.
	listed *Piece
	info   os.FileInfo
	header safetensors.Header
	blocks []*block
}

// findSources lists the files. The manifest is nil unless paths is one folder that an export made.
func findSources(paths, tables []string) (sources []*source, manifest *Manifest, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, nil, err
		}
		if !info.IsDir() {
			sources = append(sources, &source{path: path})
			continue
		}
		manifest, err = readManifest(path)
		if err != nil {
			return nil, nil, err
		}
		if manifest != nil && len(paths) > 1 {
			return nil, nil, fmt.Errorf("%s is a whole snapshot: import it by itself", path)
		}
		more, err := sourcesIn(path, manifest, tables)
		if err != nil {
			return nil, nil, err
		}
		sources = append(sources, more...)
	}
	return sources, manifest, nil
}

func sourcesIn(folder string, manifest *Manifest, tables []string) (sources []*source, _ error) {
	if manifest != nil {
		for i, piece := range manifest.Pieces {
			if len(tables) == 0 || slices.Contains(tables, piece.Table) {
				sources = append(sources, &source{path: filepath.Join(folder, piece.File), listed: &manifest.Pieces[i]})
			}
		}
		// Files from the same stretch of each listing go together, so that neighbours are of different groups.
		slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.listed.Next-1, b.listed.Next-1) })
		return sources, nil
	}
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if s := (&source{path: filepath.Join(folder, entry.Name())}); strings.HasSuffix(s.path, suffix) {
			if s.readHeader() == nil && s.header.Metadata[pieceKey] != "" {
				return nil, fmt.Errorf("%s is an export with no %s: run the export again to finish it, or name the files to import", folder, manifestName)
			}
			sources = append(sources, s)
		}
	}
	return sources, err
}

// open fails if the file has been replaced or written to since it was first opened.
func (s *source) open() (*os.File, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if s.info == nil {
		s.info = info
	}
	if err == nil && (!os.SameFile(info, s.info) || info.Size() != s.info.Size() || !info.ModTime().Equal(s.info.ModTime())) {
		err = errors.New("it has changed since it was checked")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *source) readHeader() error {
	file, err := s.open()
	if err != nil {
		return err
	}
	defer file.Close()
	s.header, err = safetensors.Read(file, s.info.Size())
	if err != nil || s.listed == nil {
		return err
	}
	var piece Piece
	err = json.Unmarshal([]byte(s.header.Metadata[pieceKey]), &piece)
	piece.Cluster, piece.partition = "", s.listed.partition
	if err != nil || piece != *s.listed {
		return errors.New("it is not the file that the manifest describes")
	}
	return nil
}

// verify checks an exported file's checksums. Other files have none.
func (s *source) verify() error {
	if s.header.Metadata[pieceKey] == "" {
		return nil
	}
	file, err := s.open()
	if err != nil {
		return err
	}
	defer file.Close()
	return verifyChecksums(file, s.header)
}

func (s *source) has(name string) bool {
	return slices.ContainsFunc(s.header.Tensors, func(tensor safetensors.Tensor) bool { return tensor.Name == name })
}

// findBlocks gives each tensor its meaning. Those that have none are an error, unless some tables are chosen.
// It is given all the cluster's tables, so that a choice changes no tensor's meaning.
func (s *source) findBlocks(tables map[string]client.Table, renames map[string]string, chosen []string) error {
	ignored := func(table client.Table) bool { return len(chosen) > 0 && !slices.Contains(chosen, table.Name) }
	named, modules := map[string]*safetensors.Tensor{}, map[client.Table][]moduleTensor{}
	for i, tensor := range s.header.Tensors {
		named[cmp.Or(renames[tensor.Name], tensor.Name)] = &s.header.Tensors[i]
	}
	for i, tensor := range s.header.Tensors {
		name := cmp.Or(renames[tensor.Name], tensor.Name)
		table, part, known := tableOf(name, tables, s.header.Metadata[pieceKey] != "" && name == tensor.Name)
		b := &block{source: s, table: table, weights: s.header.Tensors[i]}
		layer, notLayer := strconv.ParseUint(part, 10, 64)
		module, inModule := moduleOf(name, tables)
		switch {
		case known && ignored(table), !known && ignored(module):
			continue
		case known && table.Dimension > 0 && part == "weight":
			ids := strings.TrimSuffix(tensor.Name, ".weight") + ".ids"
			b.ids = named[table.Name+".ids"]
			if b.ids == nil && s.has(ids) {
				return fmt.Errorf("without %s the rows of %s would be numbered from 0: add --rename %[1]s=%[3]s.ids", ids, tensor.Name, table.Name)
			}
		case known && table.Dimension == 0 && notLayer == nil:
			b.layer = layer
		case known && table.Dimension > 0 && part == "ids" && named[table.Name] == nil && named[table.Name+".weight"] == nil:
			return fmt.Errorf("%s has no weights beside it: put both in one file", name)
		case known && table.Dimension > 0 && (part == "ids" || part == "versions"):
			continue
		case inModule:
			names := append(s.otherNames(tensor.Name, module, tables, renames), name)
			tensor.Name = name
			modules[module] = append(modules[module], moduleTensor{tensor, names})
			continue
		default:
			return fmt.Errorf("%s is not TABLE.weight, nor TABLE.* for a dense table, of any of the cluster's tables: "+
				"add the table, give the tensor a name with --rename, or choose tables with --table", name)
		}
		if err := b.fit(); err != nil {
			return fmt.Errorf("%s: %w", tensor.Name, err)
		}
		s.blocks = append(s.blocks, b)
	}
	// A module may have buffers of these names. With no other tensor, they only go with a table's numbered layers.
	maps.DeleteFunc(modules, func(table client.Table, tensors []moduleTensor) bool {
		return !slices.ContainsFunc(tensors, func(t moduleTensor) bool {
			return t.Name != table.Name+".ids" && t.Name != table.Name+".versions"
		})
	})
	return s.joinModules(modules)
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
