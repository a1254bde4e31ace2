package disk_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestNoChangeReachesAFilesOtherName(t *testing.T) {
	for want, change := range map[string]func(disk.FS, disk.File) error{
		"abcdef": func(_ disk.FS, file disk.File) error {
			_, err := io.WriteString(file, "ef")
			return err
		},
		"aXcd": func(_ disk.FS, file disk.File) error {
			_, err := file.WriteAt([]byte("X"), 1)
			return err
		},
		"ab": func(_ disk.FS, file disk.File) error { return file.Truncate(2) },
		"": func(folder disk.FS, _ disk.File) error {
			file, err := folder.Create("renamed")
			if err != nil {
				return err
			}
			return file.Close()
		},
	} {
		live, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		folder, err := disk.OS(live)
		must(err)
		file, err := folder.Create("first")
		must(err)
		_, err = io.WriteString(file, "abcd")
		must(errors.Join(err, folder.Rename("first", "renamed"), os.Link(filepath.Join(live, "renamed"), backup)))
		must(errors.Join(change(folder, file), file.Sync(), file.Close()))

		ours, _ := os.ReadFile(filepath.Join(live, "renamed"))
		theirs, _ := os.ReadFile(backup)
		names, _ := folder.List()
		if string(ours) != want || string(theirs) != "abcd" || !slices.Equal(names, []string{"renamed"}) {
			t.Errorf("want %q: the file has %q, its backup %q, and the folder %q", want, ours, theirs, names)
		}
	}
}
