package relay

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestADiskIsSlowOnlyWhileThatLasts(t *testing.T) {
	w := newDiskWatch(disk.NewMemory(), time.Minute)
	var now time.Duration
	for i, each := range []struct {
		took time.Duration
		slow bool
	}{
		{time.Second, false}, {0, false}, {time.Second, false}, {time.Second, false}, {time.Second, true},
		{slowProbe / 2, true}, {0, true}, {0, true}, {0, false},
	} {
		w.begin(now)
		now += each.took
		w.finish(now)
		if err := w.trouble(now); (err != nil) != each.slow {
			t.Fatalf("after probe %d: %v", i, err)
		}
	}
	w.begin(now)
	if w.trouble(now+time.Minute) == nil {
		t.Fatal("a disk that hangs is not reported")
	}
	w.finish(now + time.Minute)
	if w.trouble(now+time.Minute) == nil {
		t.Fatal("it is cleared by the end of the write that hung")
	}
}

func TestAProbeLeavesNoFile(t *testing.T) {
	folder := disk.NewMemory()
	if err := newDiskWatch(folder, time.Minute).probe(); err != nil {
		t.Fatal(err)
	}
	if names, _ := folder.List(); len(names) > 0 {
		t.Fatalf("it left %v", names)
	}
}
