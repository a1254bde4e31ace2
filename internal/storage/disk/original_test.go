package disk

import (
	"os"
	"path/filepath"
	"testing"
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
