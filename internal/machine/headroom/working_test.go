package headroom

import "testing"

func TestFeedsGiveWayBeforeAWorkingProcessIsFull(t *testing.T) {
	for _, total := range []float64{128 << 20, 2 << 30, 512 << 30} {
		var wasFull bool
		for free := total; free >= 0; free -= total / 1000 {
			a, _ := allowanceOf([]pool{{free: 1 << 40, total: 1 << 40}, {free: free, total: total}}, 0, wasFull)
			if a.Full && (a.ForFeeds >= 0 || free > 0.4*total) || !a.Full && free < 0.04*total {
				t.Fatalf("with %.0f of %.0f bytes free, the allowance is %+v", free, total, a)
			}
			if withGarbage, _ := allowanceOf([]pool{{free: free, total: total}}, total/2, wasFull); withGarbage.Full {
				t.Fatalf("garbage fills %.0f bytes", total)
			}
			wasFull = a.Full
		}
	}
}
