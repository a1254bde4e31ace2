package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/larkfeed/freshet/internal/tool/paths"
)

// index is a model.safetensors.index.json, which Hugging Face's libraries and torch.distributed.checkpoint write after a model's files.
type index struct {
	// WeightMap gives each tensor's file.
	WeightMap map[string]string `json:"weight_map"`
	// Metadata has total_size. huggingface_hub adds the other names of tied tensors, as safetensors does to a file's.
	Metadata map[string]any `json:"metadata"`

	path string
	// files has the path of each file in WeightMap, in order.
	files   []string
	sources []*source
}

// unmarshalText is json.Unmarshal for a file that an editor may have saved with a byte order mark.
func unmarshalText(text []byte, value any) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err == nil {
		err = json.Unmarshal(text, value)
	}
	if err != nil {
		return fmt.Errorf("its JSON cannot be read (%w): copy the file again", err)
	}
	return nil
}

func readIndex(path string) (*index, error) {
	text, err := paths.ReadFile(path)
	if err != nil {
		return nil, explainMissing(path, err)
	}
	return parseIndex(path, text)
}

func parseIndex(path string, text []byte) (*index, error) {
	x := &index{path: path}
	if err := unmarshalText(text, x); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(x.WeightMap) == 0 {
		return nil, fmt.Errorf("%s has no weight_map, so it is no index of safetensors files: give the files themselves", path)
	}
	for name, file := range x.WeightMap {
		if !filepath.IsLocal(file) {
			return nil, fmt.Errorf("%s puts %s in %q, which is no file of its folder: correct the index", path, name, file)
		}
		x.files = append(x.files, x.fileOf(name))
	}
	slices.Sort(x.files)
	x.files = slices.Compact(x.files)
	return x, nil
}

func (x *index) fileOf(tensor string) string {
	return paths.Join(paths.Dir(x.path), x.WeightMap[tensor])
}

// firstTensorIn names one of the tensors that the index puts in one of its files.
func (x *index) firstTensorIn(path string) string {
	names := slices.Sorted(maps.Keys(x.WeightMap))
	return names[slices.IndexFunc(names, func(name string) bool { return x.fileOf(name) == path })]
}

// supersedes reports whether a file is a shard of the same model, from a save into another number of files.
func (x *index) supersedes(name string) bool {
	ours, theirs := seriesOf(x.files[0]), seriesOf(name)
	return theirs.stem == ours.stem && theirs.rank == 0 && theirs.total != ours.total
}

func (f *fileSet) addIndex(path string) error {
	x, err := readIndex(path)
	if err != nil {
		return err
	}
	return f.addListed(x)
}

func (f *fileSet) addListed(x *index) error {
	for _, path := range x.files {
		_, err := paths.IsFolder(path)
		if errors.Is(explainMissing(path, err), os.ErrNotExist) {
			return fmt.Errorf("%s puts %s in %q, which is missing: copy that file too", x.path, x.firstTensorIn(path), path)
		}
		x.add(newSource(path))
	}
	f.sources = append(f.sources, x.sources...)
	f.keepIndex(x)
	return nil
}

func (f *fileSet) keepIndex(x *index) {
	f.indexes = append(f.indexes, x)
	f.lists[paths.Clean(x.path)] = x.sources
}

func (x *index) add(s *source) {
	s.index = x
	x.sources = append(x.sources, s)
}

// bindToIndexes is for files that were named one by one, as by the shell's *.safetensors. An index beside them that lists one binds them all the same.
func (f *fileSet) bindToIndexes(named []*source) error {
	byPath, folders := map[string]*source{}, map[string]bool{}
	for _, s := range named {
		byPath[s.path], folders[paths.Dir(s.path)] = s, true
	}
	for folder := range folders {
		indexes, err := f.soundIndexes(folder)
		if err != nil {
			return err
		}
		for _, x := range indexes {
			if !slices.ContainsFunc(x.files, func(path string) bool { return byPath[path] != nil }) {
				continue
			}
			for _, path := range x.files {
				if byPath[path] == nil {
					return fmt.Errorf("%s puts %s in %q, which is missing from the files given: give them all, and choose tables with --table", x.path, x.firstTensorIn(path), path)
				}
				x.add(byPath[path])
			}
			f.keepIndex(x)
		}
	}
	return nil
}

// soundIndexes passes over those that are damaged, since naming the files is how one imports without them.
func (f *fileSet) soundIndexes(folder string) (indexes []*index, _ error) {
	for _, name := range matching(visible(f.folders[folder]), indexName) {
		path := paths.Join(folder, name)
		text, err := paths.ReadFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if x, err := parseIndex(path, text); err == nil {
			indexes = append(indexes, x)
		}
	}
	return indexes, nil
}

// check fails unless the files hold just what the index says.
func (x *index) check() error {
	const remedy = "so they are of different saves: copy the whole folder again"
	missing := maps.Clone(x.WeightMap)
	var tensorBytes, fileBytes int64
	for _, s := range x.sources {
		fileBytes += s.first.Size
		for _, t := range s.header.Tensors {
			if x.fileOf(t.Name) != s.path {
				return fmt.Errorf("%s has %s, which the index does not put there, %s", s.path, t.Name, remedy)
			}
			delete(missing, t.Name)
			tensorBytes += t.Bytes
		}
	}
	if len(missing) > 0 {
		name := slices.Min(slices.Collect(maps.Keys(missing)))
		return fmt.Errorf("%s lacks %s, which the index puts there, %s", x.fileOf(name), name, remedy)
	}
	// Most writers count the tensors' bytes, and some the files'.
	total, _ := x.Metadata["total_size"].(float64)
	if total != 0 && int64(total) != tensorBytes && int64(total) != fileBytes {
		return fmt.Errorf("its total_size is %.0f bytes, and %s and its other tensors have %d: copy the whole folder again. "+
			"If several ranks saved it, they wrote over each other: save with save_distributed=True. "+
			"If the files were converted on purpose, remove total_size", total, x.firstTensorIn(x.files[0]), tensorBytes)
	}
	return nil
}
