package headroom

import "testing"

func TestAChangedMemoryLimitIsSeen(t *testing.T) {
	var bytes uint64 = 1 << 30
	limit := cachedLimit{read: func() (uint64, error) { return bytes, nil }}
	before, _ := limit.at(0)
	bytes *= 2
	if after, _ := limit.at(limitLasts); before != 1<<30 || after != 2<<30 {
		t.Errorf("a limit that was doubled went from %d to %d", before, after)
	}
}
