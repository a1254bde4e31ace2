package undo

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// busyUntil trains and maintains in every minute up to one.
func busyUntil(t *testing.T, last int) *fixture {
	f := open(t, disk.NewMemory())
	f.Log(0).Keep(0)
	for n := range last + 1 {
		f.train(n, n)
		f.Maintain(noon.Add(time.Duration(n)*time.Minute), 0)
	}
	return f
}

func hasSpare(folder disk.FS) bool {
	names, _ := folder.List()
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "spare") })
}

func TestABusyLogWritesOverWhatHasExpired(t *testing.T) {
	f := busyUntil(t, 40)
	f.folder.Inject(func(operation disk.Operation, name string) error {
		if operation == disk.Create || operation == disk.Remove {
			t.Errorf("it created or removed %s", name)
		}
		return nil
	})
	for n := 41; n <= 80; n++ {
		f.train(n, n)
		f.Maintain(noon.Add(time.Duration(n)*time.Minute), 0)
	}
	f.folder.Inject(nil)
	restarted := open(t, f.folder.Clone())
	restarted.version = f.version
	if !f.reaches(t, 50) || f.reaches(t, 45) || !restarted.reaches(t, 50) || !hasSpare(f.folder) || hasSpare(restarted.folder) {
		t.Error("it does not reach back about 30 minutes, or its spare has outlived its run")
	}
}

func TestASpareGivesWayBeforeAnyRecordDoes(t *testing.T) {
	f, now := busyUntil(t, 40), noon.Add(40*time.Minute)
	f.folder.SetCapacity(f.Bytes())
	f.Maintain(now, 1)
	if hasSpare(f.folder) || !f.reaches(t, 9) || f.Trouble(now) != nil {
		t.Errorf("it keeps its spare, or has lost records: %v", f.Trouble(now))
	}
}

// A loss of power may keep the page with a block's head, and lose the others. The old runs there have good checksums.
func TestOldRunsUnderANewHeadAreAGap(t *testing.T) {
	f := busyUntil(t, 40)
	before := f.folder.Clone()
	f.train(41, 41)
	spare, err := before.Open(f.Log(0).files.spareName())
	if err != nil {
		t.Fatal(err)
	}
	old := make([]byte, f.Log(0).files.writing.bytes-blockHeadBytes)
	if _, err := spare.ReadAt(old, blockHeadBytes); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Log(0).files.file.WriteAt(old, blockHeadBytes); err != nil {
		t.Fatal(err)
	}
	if f.reaches(t, 41) {
		t.Error("it answers from the torn block")
	}
}
