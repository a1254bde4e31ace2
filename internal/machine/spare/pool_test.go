package spare

import (
	"runtime"
	"testing"
)

func TestCollectionsLeaveAPoolItsFirstMegabytes(t *testing.T) {
	var pool Pool[[]byte]
	for range 2 {
		for range 10 {
			pool.Put(new([]byte), keptBytes/4)
		}
		runtime.GC()
		runtime.GC()
		left := 0
		for pool.Get() != nil {
			left++
		}
		if left != 4 {
			t.Errorf("%d buffers are left, want 4", left)
		}
	}
}
