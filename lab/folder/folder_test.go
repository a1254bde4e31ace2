package folder

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestDamageChangesTheFolderAndRestoreUndoesIt(t *testing.T) {
	folder, err := New(filepath.Join(t.TempDir(), "data"))
	rows, original := filepath.Join(folder.Path, "rows"), bytes.Repeat([]byte("row"), 1000)
	if err = errors.Join(err, os.WriteFile(rows, original, 0o644)); err != nil {
		t.Fatal(err)
	}
	for _, damage := range []func(*rand.Rand) (string, error){folder.FlipBits, folder.Truncate} {
		old := filepath.Join(t.TempDir(), "old")
		if err := folder.CopyTo(old); err != nil {
			t.Fatal(err)
		}
		story, err := damage(rand.New(rand.NewPCG(1, 2)))
		if now, _ := os.ReadFile(rows); err != nil || bytes.Equal(now, original) {
			t.Errorf("%q changed nothing: %v", story, err)
		}
		err = folder.Restore(old)
		if now, _ := os.ReadFile(rows); err != nil || !bytes.Equal(now, original) {
			t.Errorf("the copy was not restored: %v", err)
		}
	}
}

func TestFullFolderRefusesWrites(t *testing.T) {
	folder, err := NewFillable()
	if err != nil {
		t.Skip(err)
	}
	defer folder.Close()
	write := func() error { return os.WriteFile(filepath.Join(folder.Path, "rows"), make([]byte, 1<<16), 0o644) }
	undo, err := folder.Fill()
	if err != nil {
		t.Fatal(err)
	}
	if err := write(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("while full: got %v, want ENOSPC", err)
	}
	if err := errors.Join(undo(), write()); err != nil {
		t.Error(err)
	}
}

func TestScratchIsRemoved(t *testing.T) {
	path, remove, err := Scratch()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.WriteFile(filepath.Join(path, "rows"), nil, 0o644), remove()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("%s is still there: %v", path, err)
	}
}
