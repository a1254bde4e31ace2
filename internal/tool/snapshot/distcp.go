package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/larkfeed/freshet/internal/tool/distcp"
	"github.com/larkfeed/freshet/internal/tool/paths"
)

// addDistcp takes the files that a checkpoint's .metadata names. Those of an earlier save by more ranks are passed over.
func (f *fileSet) addDistcp(folder string) error {
	path := paths.Join(folder, distcp.MetadataName)
	pickled, err := paths.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the save did not finish or had use_collectives=False, or a copy left this hidden file out", err)
	} else if err != nil {
		return err
	}
	chunks, err := distcp.ReadMetadata(pickled)
	if err != nil {
		return fmt.Errorf("%s: %w: copy the folder again, or save it with HuggingFaceStorageWriter", path, err)
	}
	byFile := map[string]*source{}
	for _, chunk := range chunks {
		s := byFile[chunk.File]
		if s == nil {
			s = newSource(paths.Join(folder, chunk.File))
			byFile[chunk.File], f.sources = s, append(f.sources, s)
			f.lists[path] = append(f.lists[path], s)
		}
		s.chunks = append(s.chunks, chunk)
	}
	return nil
}

// checkChunksFit refuses a .distcp file that was cut short.
func (s *source) checkChunksFit(size int64) error {
	for _, chunk := range s.chunks {
		if chunk.End() > size {
			return fmt.Errorf("it ends before %s does: copy the file again", chunk.Name)
		}
	}
	return nil
}

// chunkShards looks into no chunk until it is read, so an optimizer's state costs nothing.
func (s *source) chunkShards() (shards []shard) {
	for _, chunk := range s.chunks {
		locate := sync.OnceValues(func() (int64, error) {
			file, err := s.open()
			if err != nil {
				return 0, err
			}
			defer file.Close()
			return chunk.Locate(file)
		})
		shards = append(shards, shard{Tensor: chunk.Tensor, source: s, corner: chunk.Corner, locate: locate})
	}
	return shards
}
