package headroom

import "testing"

func TestGarbageFollowsTheRateOfAllocationUpToItsLimit(t *testing.T) {
	const MiB = 1 << 20
	for name, c := range map[string]struct {
		live, allocated uint64
		want            int
	}{
		"idle":                    {4 * MiB, 0, 25},
		"32 seconds of garbage":   {16 * MiB, MiB / 8, 50},
		"busy, with a small heap": {1 * MiB, 500 * MiB, mostPercent},
		"busy":                    {64 * MiB, 500 * MiB, 50},
		"a large heap":            {1024 * MiB, 500 * MiB, leastPercent},
	} {
		if got := percentFor(c.live, c.allocated, 32*MiB); got != c.want {
			t.Errorf("%s: got %d%%, want %d%%", name, got, c.want)
		}
	}
}
