package folder

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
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

func onDevice(t *testing.T) *Folder {
	folder, err := NewOnDevice(t.TempDir(), 1<<30)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() {
		if err := folder.Close(); err != nil {
			t.Error(err)
		}
	})
	return folder
}

func writeAndSync(path string, content []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func TestLossOfPowerDropsWhatWasNotSynced(t *testing.T) {
	folder := onDevice(t)
	synced, unsynced := filepath.Join(folder.Path, "synced"), filepath.Join(folder.Path, "unsynced")
	content := bytes.Repeat([]byte("row"), 10_000)
	// The kernel may write a file of its own accord, such as when another program calls sync. It will not do so every time.
	dropped := false
	for range 10 {
		err := errors.Join(writeAndSync(synced, content), os.WriteFile(unsynced, content, 0o644), folder.CutPower(), folder.RestorePower())
		if err != nil {
			t.Fatal(err)
		}
		if kept, err := os.ReadFile(synced); !bytes.Equal(kept, content) {
			t.Fatalf("%d of %d synced bytes are left: %v", len(kept), len(content), err)
		}
		kept, _ := os.ReadFile(unsynced)
		dropped = dropped || !bytes.Equal(kept, content)
		if err := folder.Empty(); err != nil {
			t.Fatal(err)
		}
	}
	if !dropped {
		t.Error("a file that was never synced outlived ten losses of power")
	}
}

func TestSlowDiskHoldsUpSyncs(t *testing.T) {
	folder := onDevice(t)
	const bytesPerSecond = 100_000
	undo, err := folder.Throttle(bytesPerSecond, 1000)
	if err != nil {
		t.Skip(err)
	}
	began := time.Now()
	err = writeAndSync(filepath.Join(folder.Path, "rows"), make([]byte, 2*bytesPerSecond))
	if took := time.Since(began); err != nil || took < time.Second {
		t.Errorf("two seconds' worth of bytes were synced in %v: %v", took, err)
	}
	// With the limit still in force, this would outlast the test.
	if err := errors.Join(undo(), writeAndSync(filepath.Join(folder.Path, "rows"), make([]byte, 1000*bytesPerSecond))); err != nil {
		t.Error(err)
	}
}
