package headroom

import "testing"

func TestAChangedMemoryLimitIsSeen(t *testing.T) {
	bytes := float64(1 << 30)
	limits := cachedLimits{read: func() []limit { return []limit{{bytes: bytes}} }}
	before := limits.at(0)[0].bytes
	bytes *= 2
	if after := limits.at(limitLasts)[0].bytes; before != 1<<30 || after != 2<<30 {
		t.Errorf("a limit that was doubled went from %.0f to %.0f", before, after)
	}
}
