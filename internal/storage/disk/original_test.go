package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestACopyOfAFolderIsToldFromTheOriginal(t *testing.T) {
	root := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(name string) FS {
		folder, err := OS(filepath.Join(root, name))
		check(err)
		return folder
	}
	expect := func(name string, isCopy bool, why string) {
		t.Helper()
		if IsCopy(open(name)) != isCopy {
			t.Errorf("%s, and IsCopy is %v", why, !isCopy)
		}
	}
	expect("data", false, "it was never marked")
	check(MarkOriginal(open("data")))
	check(os.Rename(filepath.Join(root, "data"), filepath.Join(root, "moved")))
	expect("moved", false, "it was only moved")
	check(os.CopyFS(filepath.Join(root, "backup"), os.DirFS(filepath.Join(root, "moved"))))
	expect("backup", true, "it was copied")

	check(MarkOriginal(open("moved")))
	old, err := os.ReadFile(filepath.Join(root, "backup", OriginalFile))
	check(err)
	check(os.WriteFile(filepath.Join(root, "moved", OriginalFile), old, 0o600))
	expect("moved", true, "a backup was written over it")
}

func TestFilesWithoutAMarkCountAsCopiesUntilTheyAreMarked(t *testing.T) {
	folder, err := OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if err := WriteNote(folder, "log", "of an earlier release"); err != nil {
		t.Fatal(err)
	}
	if !IsCopy(folder) {
		t.Error("files that nothing speaks for are taken for originals")
	}
	if err := MarkOriginal(folder); err != nil || IsCopy(folder) {
		t.Errorf("the folder is still a copy after it was marked, with error %v", err)
	}
}

// The backup has no mark, or the very one that the folder has, so that stays valid.
func TestABackupThatIsWrittenOverAMarkedFolderShows(t *testing.T) {
	longAgo := time.Now().Add(-time.Hour)
	for name, c := range map[string]struct {
		files      []string
		keepsTimes bool
		isCopy     bool
	}{
		"every file, as by cp -r":           {[]string{IdentityFile, "log-1"}, false, true},
		"those that differ, as by rsync -a": {[]string{"log-1"}, true, true},
		"the node's own writes":             {[]string{"log-1", "log-2", "group-0"}, false, false},
	} {
		folder, err := OS(t.TempDir())
		write := func(keepsTimes bool, files ...string) {
			for _, file := range files {
				path := filepath.Join(folder.String(), file)
				if err = errors.Join(err, os.WriteFile(path, []byte(file), 0o600)); keepsTimes {
					err = errors.Join(err, os.Chtimes(path, longAgo, longAgo))
				}
			}
		}
		write(true, IdentityFile, "log-0", "log-1") // an earlier restore, which has been checked
		err = errors.Join(err, MarkOriginal(folder))
		time.Sleep(30 * time.Millisecond) // files are dated by a coarse clock
		if write(c.keepsTimes, c.files...); err != nil {
			t.Fatal(err)
		}
		if got := IsCopy(folder, "log-"); got != c.isCopy {
			t.Errorf("%s: IsCopy is %v", name, got)
		}
	}
}
