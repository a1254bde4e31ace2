package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/paths"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

func TestAnImportReadsTheFilesThatItChecked(t *testing.T) {
	relink := func(target, link string) error {
		return errors.Join(os.Symlink(target, "next"), os.Rename("next", link))
	}
	for name, c := range map[string]struct {
		given   string
		isHeld  bool
		disturb func() error
	}{
		"a folder's link moves":  {"latest", false, func() error { return relink("2", "latest") }},
		"a link above it moves":  {"latest/model.safetensors", false, func() error { return relink("2", "latest") }},
		"a file's link moves":    {"latest.safetensors", false, func() error { return relink("2/model.safetensors", "latest.safetensors") }},
		"the save is deleted":    {"latest", true, func() error { return os.RemoveAll("1") }},
		"the file is replaced":   {"1", true, func() error { return os.Rename("2/model.safetensors", "1/model.safetensors") }},
		"the folder is replaced": {"1", true, func() error { return errors.Join(os.Rename("1", "old"), os.Rename("2", "1")) }},
	} {
		t.Chdir(t.TempDir())
		header := safetensors.Header{Tensors: []safetensors.Tensor{{Name: "items", Type: "U8", Shape: []int64{1}, Bytes: 1}}}
		err := errors.Join(relink("1", "latest"), relink("1/model.safetensors", "latest.safetensors"))
		for _, save := range []string{"1", "2"} {
			err = errors.Join(err, os.Mkdir(save, 0o755), os.WriteFile(filepath.Join(save, "model.safetensors"), append(header.Encode(), save...), 0o644))
		}
		found, unfound := findFiles(paths.ResolveFolders([]string{c.given}), nil)
		if err := errors.Join(err, unfound); err != nil {
			t.Fatal(err)
		}
		files := &contents{sources: found.sources}
		if c.isHeld {
			err = files.holdOpen()
		}
		if err := errors.Join(err, c.disturb()); err != nil {
			t.Fatal(err)
		}
		if value, err := (shard{Tensor: found.sources[0].header.Tensors[0], source: found.sources[0]}).read(0, 1); string(value) != "1" {
			t.Errorf("%s: got %q and %v", name, value, err)
		}
		files.close()
	}
}

func TestAFileThatIsHeldOpenAndWrittenToIsRefused(t *testing.T) {
	s := newSource(filepath.Join(t.TempDir(), "model.safetensors"))
	files := &contents{sources: []*source{s}}
	defer files.close()
	if err := errors.Join(os.WriteFile(s.path, []byte("one"), 0o644), files.holdOpen(), os.WriteFile(s.path, []byte("another"), 0o644)); err != nil {
		t.Fatal(err)
	}
	if _, err := s.open(); err == nil {
		t.Error("it was opened again")
	}
}
