package rowset

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestNoFlippedBitRaisesTheCeiling(t *testing.T) {
	const frontier = 1000
	for bit := range 64 {
		for which := range 2 {
			set := New()
			set.Advance(frontier)
			*[]*row.Version{&set.ceiling, &set.ceilingCopy}[which] ^= 1 << bit
			if set.Ceiling() != frontier && (set.Ceiling() > frontier || !set.Damaged()) {
				t.Errorf("bit %d made the ceiling %d, unnoticed", bit, set.Ceiling())
			}
		}
	}
}
