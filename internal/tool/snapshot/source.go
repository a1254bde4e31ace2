package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/larkfeed/freshet/internal/tool/distcp"
	"github.com/larkfeed/freshet/internal/tool/paths"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// source is a file to import.
type source struct {
	path string
	// listed is what an export's manifest says of it, if there is one.
	listed *Piece
	// index is the one that lists it, if any does.
	index  *index
	series series
	// first is the file as it was first opened, and target where its path led then.
	first  *paths.File
	target string
	// held is nil unless the file stays open; see holdOpen.
	held *paths.File
	// chunks takes the place of the header in a .distcp file.
	chunks []distcp.Chunk
	header safetensors.Header
	blocks []*block
}

func newSource(path string) *source {
	return &source{path: paths.Clean(path), series: seriesOf(path)}
}

// save is the same for files that a library wrote together, as parts of one state dict.
func (s *source) save() string {
	switch {
	case s.index != nil:
		return s.index.path
	case s.series.stem != "" || s.isDistributed():
		return paths.Join(paths.Dir(s.path), "*"+s.series.stem)
	default:
		return s.path
	}
}

// isExported reports whether Freshet wrote the file.
func (s *source) isExported() bool { return s.header.Metadata[pieceKey] != "" }

// open returns the file that was first opened. It fails if that has been written to, or has been replaced and was not held open.
func (s *source) open() (file *paths.File, err error) {
	if s.first == nil {
		s.target = paths.Resolve(s.path)
	}
	if s.held != nil {
		file, err = s.held.Again()
	} else {
		file, err = paths.Open(s.target)
	}
	if err != nil {
		return nil, err
	}
	if s.first == nil {
		s.first = file
	}
	if !file.SameAs(s.first) {
		return nil, errors.Join(errors.New("it has changed since it was checked"), file.Close())
	}
	return file, nil
}

// holdOpen keeps as many local files open as the process may, so that they can be read even once they are renamed, replaced or deleted.
func (c *contents) holdOpen() error {
	for _, s := range c.sources[:min(len(c.sources), paths.MostHeld())] {
		if paths.InBucket(s.path) {
			continue
		}
		var err error
		if s.held, err = s.open(); err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
	}
	return nil
}

// close follows holdOpen.
func (c *contents) close() {
	for _, s := range c.sources {
		if s.held != nil {
			_ = s.held.Close() // it was only read
		}
	}
}

func (s *source) readHeader() error {
	file, err := s.open()
	if err != nil {
		return err
	}
	defer file.Close()
	if s.chunks != nil {
		return s.checkChunksFit(file.Size)
	}
	s.header, err = safetensors.Read(file, file.Size)
	if err != nil {
		return s.explainOtherFormat(file, err)
	}
	if s.listed == nil {
		return nil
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
	if !s.isExported() {
		return nil
	}
	file, err := s.open()
	if err != nil {
		return err
	}
	defer file.Close()
	return verifyChecksums(file, s.header)
}

// explainOtherFormat says what a file is, if it is one of those that are often taken for safetensors. Otherwise it returns err.
func (s *source) explainOtherFormat(file *paths.File, err error) error {
	start := make([]byte, 64)
	length, _ := file.ReadAt(start, 0) // a shorter file gives what it has
	begins := func(magic string) bool { return strings.HasPrefix(string(start[:length]), magic) }
	switch {
	case begins("version https://git-lfs"):
		return errors.New("it is a Git LFS pointer, and not the file itself: run `git lfs pull`")
	case distcpName.MatchString(s.path):
		return errors.New("it is one rank's part of a distributed checkpoint: give the folder that it is in")
	case begins("PK\x03\x04"), begins("\x80\x02\x8a"):
		return fmt.Errorf("it is a zip archive or a pickle, as torch.save writes: %s", pickleRemedy)
	default:
		return fmt.Errorf("%w: copy the file again, or save it with safetensors", err)
	}
}
