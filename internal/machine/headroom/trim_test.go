package headroom

import "testing"

func TestOnlyHeapThatIsNotAboutToBeUsedIsTrimmed(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		free, live, allocated uint64
		want                  bool
	}{
		"after a first load":          {30 * mb, 40 * mb, mb / 10, true},
		"while serving":               {8 * mb, 40 * mb, 10 * mb, false},
		"too little to be worth it":   {mb / 2, mb, 0, false},
		"little beside a large index": {30 * mb, 5000 * mb, 0, false},
	} {
		if got := worthTrimming(c.free, c.live, c.allocated); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTheRoomOfOrdinaryGarbageIsNotTrimmed(t *testing.T) {
	const mb = 1 << 20
	if idle, loaded := beyondGoal(4*mb, 3*mb, 7*mb), beyondGoal(30*mb, 40*mb, 44*mb); idle != 0 || loaded != 26*mb {
		t.Errorf("%d bytes count on an idle node, and %d after a load", idle, loaded)
	}
}
