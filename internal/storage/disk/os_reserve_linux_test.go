package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAReserveIsRoomOnlyForTheFolderThatItCovers(t *testing.T) {
	path := t.TempDir()
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size=16m"); err != nil {
		t.Skip("cannot mount a small file system: ", err)
	}
	defer syscall.Unmount(path, syscall.MNT_DETACH)
	OpenReserve(path).Keep(6 << 20)
	if err := os.WriteFile(filepath.Join(path, "filler"), make([]byte, 16<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal("the disk has not filled: ", err)
	}
	reserve := OpenReserve(path)
	reserve.Keep(0) // as a node does that has yet to load its rows
	folder := reserve.Cover(osFolder(path))
	if free, err := folder.Free(); free != 6<<20 {
		t.Errorf("%d bytes are free: %v", free, err)
	}
	contents := bytes.Repeat([]byte("a prime"), 5<<20/7)
	write := func(w io.Writer) error {
		_, err := w.Write(contents)
		return err
	}
	if err := Replace(folder, "first", write); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(path, "first")); !bytes.Equal(got, contents) {
		t.Errorf("the file has %d of %d bytes, or wrong ones: %v", len(got), len(contents), err)
	}
	if err := Replace(folder, "second", write); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write beyond the reserve: %v", err)
	}
}

func TestAReserveChangesNoFileThatABackupHasLinked(t *testing.T) {
	const size = 2 << 20
	path, backup := t.TempDir(), filepath.Join(t.TempDir(), ReserveFile)
	OpenReserve(path).Keep(size)
	if err := os.Link(filepath.Join(path, ReserveFile), backup); err != nil {
		t.Fatal(err)
	}
	OpenReserve(path).Keep(size / 2)
	for file, want := range map[string]int64{backup: size, filepath.Join(path, ReserveFile): size / 2} {
		if info, err := os.Stat(file); err != nil {
			t.Error(err)
		} else if info.Size() != want {
			t.Errorf("%s has %d bytes, and should have %d", file, info.Size(), want)
		}
	}
}
