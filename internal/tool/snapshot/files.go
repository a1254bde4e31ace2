package snapshot

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/tool/distcp"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// This file decides which files an import reads. Libraries split a model over several files, and leave those of
// earlier saves lying beside them. So a folder is read only if it is clear which files make up the model, and all are there.

// fileSet is the files of one import.
type fileSet struct {
	sources []*source
	// manifest is nil unless the files are one folder that an export made.
	manifest *Manifest
	indexes  []*index
	// lists has the files that each index or .metadata names, by its path.
	lists map[string][]*source
	// folders has all the names in each folder that holds some of the files, and whole those folders that were themselves given.
	folders map[string][]string
	whole   []string
}

// findFiles lists the files, and reads their headers. Of an export it lists only those of some tables, unless tables is empty.
func findFiles(given, tables []string) (*fileSet, error) {
	files := &fileSet{lists: map[string][]*source{}, folders: map[string][]string{}}
	var named []*source
	for _, path := range given {
		isFolder, err := paths.IsFolder(path)
		switch {
		case err != nil:
			err = explainMissing(path, err)
		case isFolder:
			err = files.addFolder(path, tables)
		case filepath.Base(path) == manifestName:
			err = fmt.Errorf("%s is no safetensors file: give the folder that it is in", path)
		case filepath.Base(path) == distcp.MetadataName:
			err = files.addDistcp(paths.Dir(path))
		case filepath.Ext(path) == ".json":
			err = files.addIndex(path)
		default:
			named = append(named, newSource(path))
		}
		if err != nil {
			return nil, err
		}
		if files.manifest != nil && len(given) > 1 {
			return nil, fmt.Errorf("%s is a whole snapshot: import it by itself", path)
		}
	}
	files.sources = append(files.sources, named...)
	if files.manifest == nil { // an export's files have checksums
		if err := cmp.Or(files.listAround(), files.bindToIndexes(named), files.checkFinished()); err != nil {
			return nil, err
		}
	}
	return files, files.readHeaders()
}

// read has the paths of the files that the import reads.
func (f *fileSet) read() map[string]bool {
	read := map[string]bool{}
	for _, s := range f.sources {
		read[s.path] = true
	}
	for list := range f.lists {
		read[list] = true
	}
	return read
}

// passedOver lists all else in the folders that were given.
func (f *fileSet) passedOver() (others []string) {
	read := f.read()
	for _, folder := range f.whole {
		for _, name := range visible(f.folders[folder]) {
			if path := paths.Join(folder, name); !read[path] {
				others = append(others, path)
			}
		}
	}
	return others
}

func (f *fileSet) readHeaders() error {
	for _, s := range f.sources {
		if err := s.readHeader(); err != nil {
			return fmt.Errorf("%s: %w", s.path, explainMissing(s.path, err))
		}
	}
	for _, index := range f.indexes {
		if err := index.check(); err != nil {
			return fmt.Errorf("%s: %w", index.path, err)
		}
	}
	return checkSeries(f.sources)
}

func (f *fileSet) addFolder(folder string, tables []string) error {
	manifest, err := readManifest(folder)
	if err != nil {
		return err
	}
	if manifest != nil {
		f.addExport(folder, manifest, tables)
		return nil
	}
	names, err := f.list(folder)
	if err != nil {
		return err
	}
	f.whole = append(f.whole, paths.Clean(folder))
	if len(matching(names, distcpName)) > 0 {
		if others := matching(names, safetensorsName); len(others) > 0 {
			return fmt.Errorf("%s holds both a distributed checkpoint and %s, so one of them may be left from an earlier save: "+
				"give %s, or that file, or both, in place of the folder", folder, others[0], paths.Join(folder, distcp.MetadataName))
		}
		return f.addDistcp(folder)
	}
	if err := checkFolder(folder, names); err != nil {
		return err
	}
	if indexes := matching(names, indexName); len(indexes) > 0 {
		return f.addIndexedFolder(folder, indexes, matching(names, safetensorsName))
	}
	for _, name := range matching(names, safetensorsName) {
		s := newSource(paths.Join(folder, name))
		if err := s.readHeader(); err != nil {
			return fmt.Errorf("%s: %w", s.path, explainMissing(s.path, err))
		}
		if s.isExported() {
			return fmt.Errorf("%s is an export with no %s: run the export again to finish it, or name the files to import", folder, manifestName)
		}
		f.sources = append(f.sources, s)
	}
	return nil
}

func (f *fileSet) addExport(folder string, manifest *Manifest, tables []string) {
	var sources []*source
	for i, piece := range manifest.Pieces {
		if len(tables) == 0 || slices.Contains(tables, piece.Table) {
			sources = append(sources, &source{path: paths.Join(folder, piece.File), listed: &manifest.Pieces[i]})
		}
	}
	// Files from the same stretch of each listing go together, so that neighbours are of different groups.
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.listed.Next-1, b.listed.Next-1) })
	f.sources, f.manifest = sources, manifest
}

// addIndexedFolder takes the files that a folder's index names. It passes over the shards of an earlier save into
// another number of files. Any other file may be the newer: transformers deletes neither an old model.safetensors nor an old index.
func (f *fileSet) addIndexedFolder(folder string, indexes, names []string) error {
	if len(indexes) > 1 {
		return fmt.Errorf("%s holds several models, with the indexes %s: give the index of the one to import", folder, strings.Join(indexes, " and "))
	}
	index, err := readIndex(paths.Join(folder, indexes[0]))
	if err != nil {
		return err
	}
	for _, name := range names {
		path := paths.Join(folder, name)
		if !slices.Contains(index.files, path) && !index.supersedes(name) {
			return fmt.Errorf("%s is not listed in %s, so one of them may be left from an earlier save: give the one to import, or both, in place of the folder", path, index.path)
		}
	}
	return f.addListed(index)
}

var (
	safetensorsName = regexp.MustCompile(`(?i)\.safetensors$`)
	// indexName matches model.safetensors.index.json, and a variant's model.safetensors.index.fp16.json.
	indexName  = regexp.MustCompile(`\.safetensors\.index(\.[^.]+)?\.json$`)
	distcpName = regexp.MustCompile(`\.distcp$`)
	pickleName = regexp.MustCompile(`\.(pt|pth|bin|ckpt)$`)
)

const pickleRemedy = "load it in Python, and write its state dict with safetensors.torch.save_file"

// checkFolder refuses a folder that is still being copied, or whose model is in another format.
func checkFolder(folder string, names []string) error {
	if partial := matching(names, partialName); len(partial) > 0 {
		return unfinishedError(paths.Join(folder, partial[0]))
	}
	if len(matching(names, safetensorsName)) > 0 {
		return nil
	}
	if found := matching(names, pickleName); len(found) > 0 {
		return fmt.Errorf("%s has no safetensors file, and only Python reads %s: %s", folder, found[0], pickleRemedy)
	}
	if len(matching(names, indexName)) == 0 {
		return fmt.Errorf("%s has no safetensors file: name safetensors files, or the folder that they are in", folder)
	}
	return nil
}

// list returns the visible names in a folder, and records them all.
func (f *fileSet) list(folder string) ([]string, error) {
	folder = paths.Clean(folder)
	if _, listed := f.folders[folder]; !listed {
		names, err := paths.List(folder)
		if err != nil {
			return nil, err
		}
		f.folders[folder] = names
	}
	return visible(f.folders[folder]), nil
}

// listAround records the folders of all the files so far. One may be allowed to read a file, and not to list its folder.
func (f *fileSet) listAround() error {
	folders := map[string]bool{}
	for _, s := range f.sources {
		folders[paths.Dir(s.path)] = true
	}
	for folder := range folders {
		if _, err := f.list(folder); err != nil && !os.IsPermission(err) {
			return err
		}
	}
	return nil
}

// visible leaves out hidden files, such as the ._model.safetensors that macOS adds to a copy.
func visible(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasPrefix(name, ".") })
}

func matching(names []string, pattern *regexp.Regexp) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !pattern.MatchString(name) })
}

// explainMissing tells a link that leads nowhere from a file that is not there. Hugging Face's cache is made of links.
func explainMissing(path string, err error) error {
	target, notLink := os.Readlink(path)
	if notLink != nil || !os.IsNotExist(err) {
		return err
	}
	return fmt.Errorf("%s is a link to %s, which is not there: copy the folder again with `cp -rL`, which follows links", filepath.Base(path), target)
}

// seriesName matches model-00001-of-00002.safetensors, with a variant such as .fp16 on either side of the
// numbers, and with the shard-00001- by which torch.distributed.checkpoint tells its ranks' files apart.
var seriesName = regexp.MustCompile(`^(?:shard-(\d{5})-)?(.*)[-_](\d{1,6})[-_]of[-_](\d{1,6})((?:\.[^.]+)?\.safetensors)$`)

// series is what a file's name says of the other files of its save. It is zero if the name says nothing.
type series struct {
	// stem is the name without its numbers.
	stem          string
	number, total int
	// rank counts from 1. It is zero unless each rank wrote files of its own.
	rank int
}

func seriesOf(path string) series {
	parts := seriesName.FindStringSubmatch(filepath.Base(path))
	if parts == nil {
		return series{}
	}
	s := series{stem: parts[2] + parts[5]}
	s.rank, _ = strconv.Atoi(parts[1]) // zero if there is none
	s.number, _ = strconv.Atoi(parts[3])
	s.total, _ = strconv.Atoi(parts[4])
	return s
}

// checkSeries refuses numbered files that have no index, unless they are all of one save and none is missing.
func checkSeries(sources []*source) error {
	first, numbers := map[string]*source{}, map[string]map[int]bool{}
	for _, s := range sources {
		if s.series.stem == "" || s.index != nil {
			continue
		}
		save := s.save()
		if first[save] == nil {
			first[save], numbers[save] = s, map[int]bool{}
		}
		if s.series.total != first[save].series.total {
			return fmt.Errorf("%s and %s are of different saves: name the files of one, or remove the other's", first[save].path, s.path)
		}
		numbers[save][s.series.number] = true
	}
	for save, s := range first {
		start := 1
		if numbers[save][0] {
			start = 0
		}
		for number := start; number < start+s.series.total; number++ {
			if !numbers[save][number] {
				return fmt.Errorf("%s is one of %d files, and %05d-of-%05[2]d is missing: give them all, and choose tables with --table", s.path, s.series.total, number)
			}
		}
	}
	return nil
}
