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

// No test can set the time of a file's last change, so the mark's date is moved instead.
func TestAStepOfTheClockChangesNoVerdictOnAFolder(t *testing.T) {
	for name, c := range map[string]struct {
		markedAt    time.Duration
		writtenOver bool
	}{
		"it is put back before the mark is renewed":  {-time.Hour, false},
		"it is put back before a backup is restored": {time.Hour, true},
	} {
		folder, err := OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		date := func(file string, offset time.Duration) error {
			return os.Chtimes(filepath.Join(folder.String(), file), time.Time{}, time.Now().Add(offset))
		}
		err = errors.Join(WriteNote(folder, IdentityFile, "o1"), WriteNote(folder, "log-0", "of an earlier restore"), date("log-0", -24*time.Hour),
			MarkOriginal(folder), date(OriginalFile, c.markedAt))
		if c.writtenOver {
			time.Sleep(30 * time.Millisecond) // files are dated by a coarse clock
			err = errors.Join(err, WriteNote(folder, IdentityFile, "o1"))
		}
		if got := IsCopy(folder, "log-"); err != nil || got != c.writtenOver {
			t.Errorf("%s: IsCopy is %v, with error %v", name, got, err)
		}
	}
}

func TestAFolderIsNoCopyIfItsNodeDiesJustAfterRaisingItsFormat(t *testing.T) {
	folder, err := OS(t.TempDir())
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(30 * time.Millisecond) // files are dated by a coarse clock
	}
	check(err)
	check(MarkOriginal(folder)) // of an empty folder, so that it lists nothing, like an earlier release's
	check(Sign(folder, Identity{Role: originRole}))
	if !IsCopy(folder) {
		t.Error("an identity that was written after an earlier release's mark does not show")
	}
	check(os.Chtimes(filepath.Join(folder.String(), OriginalFile), time.Time{}, time.Now()))
	if IsCopy(folder) {
		t.Error("an earlier release's mark is not believed")
	}
	check(RaiseFormat(folder))
	if IsCopy(folder) {
		t.Error("the node's own change is taken for a backup's")
	}
}
