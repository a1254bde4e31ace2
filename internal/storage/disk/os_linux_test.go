package disk_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// An fsync that succeeds leaves no trace. But Linux refuses one of /dev/null or /proc,
// so that error shows both that the kernel was asked and that its answer was awaited.
func TestTheRealDiskAsksTheKernelToSyncAndReportsItsAnswer(t *testing.T) {
	path := t.TempDir()
	folder, err := disk.OS(path)
	if err := errors.Join(err, os.Symlink(os.DevNull, filepath.Join(path, "null"))); err != nil {
		t.Fatal(err)
	}
	for name, open := range map[string]func(string) (disk.File, error){"Create": folder.Create, "Open": folder.Open} {
		file, err := open("null")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if err := file.Sync(); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("after %s, Sync returned %v", name, err)
		}
	}

	proc, err := disk.OS("/proc")
	if err != nil {
		t.Fatal(err)
	}
	if err := proc.SyncFolder(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("SyncFolder returned %v", err)
	}
}
