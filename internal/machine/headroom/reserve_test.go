package headroom

import (
	"testing"
	"time"
)

const megabyte = 1_000_000

// testedRoom has a limit of 1,000 MB, and so a margin of about 64.
type testedRoom struct {
	Room
	free float64
	now  time.Duration
	// target is that of the next claims.
	target time.Duration
}

func roomWith(free float64) *testedRoom {
	r := &testedRoom{free: free * megabyte}
	r.read = func(time.Duration) []pool { return []pool{{free: r.free, total: 1000 * megabyte}} }
	r.clock = func() time.Duration { return r.now }
	return r
}

// take reserves some megabytes, and makes them resident.
func (r *testedRoom) take(claimant any, size int64) bool {
	settle, granted := r.Reserve(claimant, r.target, size*megabyte)
	if granted {
		r.free -= float64(size * megabyte)
		settle()
	}
	return granted
}

func TestWhatIsReservedCountsBeforeItIsResident(t *testing.T) {
	r, granted := roomWith(300), 0
	for claimant := range 10 {
		if _, ok := r.Reserve(claimant, r.target, 50*megabyte); ok {
			granted++
		}
	}
	if granted != 4 {
		t.Errorf("%d claims of 50 MB were granted, in room for 4", granted)
	}
}

func TestAClaimThatWasRefusedGoesBeforeLaterOnes(t *testing.T) {
	r := roomWith(130)
	if !r.take("busy", 50) || r.take("other", 50) || !r.Waits("other") {
		t.Fatal("there should be room for just one")
	}
	r.free += 50 * megabyte
	if r.take("busy", 50) {
		t.Error("a claimant went twice while another waited")
	}
	if r.Measure(); r.Waits("other") || !r.Waits("busy") || !r.take("other", 50) {
		t.Error("the first in line did not get the room")
	}
}

func TestAClaimThatCannotFitOrIsNotRepeatedHoldsUpNobody(t *testing.T) {
	r := roomWith(110)
	if r.take("large", 60) || !r.take("small", 40) || r.take("gone", 40) {
		t.Fatal("there should be room for just one small claim")
	}
	r.free += 40 * megabyte
	r.Measure()
	r.now += turnLasts
	if r.Measure(); !r.take("small", 40) {
		t.Error("room is still kept for a claimant that has not come back")
	}
	if starved := r.Starved(turnLasts); starved != 60*megabyte {
		t.Errorf("a claim of %d bytes is said not to fit", starved)
	}
}

func TestSmallClaimsGoOnInHalfOfTheMarginOnceRowsHaveStopped(t *testing.T) {
	r, granted := roomWith(63), 0
	for r.take(nil, 10) {
		granted++
	}
	if granted != 3 || !r.Short() {
		t.Errorf("%d claims of 10 MB were granted, and that memory is short is %v", granted, r.Short())
	}
}

func TestSmallClaimsThatOverlapDoNotKeepALargeOneOut(t *testing.T) {
	r := roomWith(115) // which has room for 40 MB and 10 more
	if !r.take(0, 20) || !r.take(1, 20) || r.take("large", 40) {
		t.Fatal("two small claims should leave no room for the large one")
	}
	// Each transfer that ends is followed by another, if that is granted.
	for underWay, ended := int64(2), 0; r.Waits("large"); ended++ {
		if ended > 10 {
			t.Fatalf("the large claim still waits after %d small ones", ended)
		}
		underWay--
		r.free += 20 * megabyte
		r.SetUnderWay(Transfers{0: underWay * 20 * megabyte})
		if r.Measure(); r.take(ended%2, 20) {
			underWay++
		}
		if r.take(nil, 1) {
			t.Fatal("a claim that is not worth waiting for has passed the line")
		}
		r.SetUnderWay(Transfers{0: underWay * 20 * megabyte})
		r.Measure()
	}
	if !r.take("large", 40) {
		t.Error("the large claim was refused in its turn")
	}
}

func TestAClaimThatWillNotFitAfterTheTransfersUnderWayHoldsUpNobody(t *testing.T) {
	r := roomWith(115)
	if !r.take(0, 20) || r.take("large", 60) {
		t.Fatal("there should be room for just the small claim")
	}
	r.SetUnderWay(Transfers{0: 20 * megabyte})
	if r.Measure(); !r.take(1, 20) {
		t.Error("room is kept for a claim that can never fit")
	}
}

func TestLayersThatAreUnderWayDoNotStopRows(t *testing.T) {
	const garbage = 12
	r := roomWith(150)
	for underWay := int64(10); r.take(underWay, 10); underWay += 10 {
		r.SetUnderWay(Transfers{0: underWay * megabyte})
		r.Measure()
	}
	r.free -= garbage * megabyte
	if r.Measure(); r.Short() {
		t.Errorf("rows have stopped, though they have 150 MB when no layer is under way")
	}
	r.free = 31 * megabyte
	if r.Measure(); !r.Short() {
		t.Error("rows may take more than half of the margin")
	}
}

// slowAndFast returns a room in which two large claims and a small one wait for a transfer of their slow model. The next claims are of a fast one.
func slowAndFast(t *testing.T) (r *testedRoom, fast time.Duration) {
	const slow = 10 * time.Minute
	r, fast = roomWith(115), time.Minute
	r.target = slow
	if !r.take("first", 40) || r.take("second", 40) || r.take("third", 40) {
		t.Fatal("there should be room for just one large claim")
	}
	r.SetUnderWay(Transfers{slow: 40 * megabyte, fast: 0})
	if r.Measure(); r.take("small", 10) {
		t.Fatal("a small claim of the slow model has passed the line")
	}
	r.Measure()
	r.target = fast
	return r, fast
}

func TestAClaimIsNotHeldUpForATransferWithALongerTarget(t *testing.T) {
	if r, _ := slowAndFast(t); !r.take("fast", 5) {
		t.Error("the fast model waits for the slow one's transfer, though it has room")
	}
}

func TestAFastModelsClaimsDoNotKeepASlowOnesOut(t *testing.T) {
	r, fast := slowAndFast(t)
	r.free += (40 - 20) * megabyte // the slow transfer has ended, and fast ones have begun
	r.SetUnderWay(Transfers{fast: 20 * megabyte})
	if r.Measure(); r.take("fast", 5) {
		t.Error("a claim has passed one that waits only for fast transfers")
	}
}

func TestASlowModelsTransferLeavesRoomForAFastOnesLayer(t *testing.T) {
	r := roomWith(105) // which has room for 40 MB, and no more
	if r.target = 10 * time.Minute; !r.take("slow", 40) {
		t.Fatal("the largest layer should fit")
	}
	r.SetUnderWay(Transfers{r.target: 40 * megabyte})
	r.Measure()
	if r.target = time.Minute; !r.take("fast", 4) {
		t.Error("the fast model has no room until the slow one's layer has arrived")
	}
}

func TestFastModelsBesideASlowTransferDoNotStopRows(t *testing.T) {
	const garbage = 12
	r, underWay := roomWith(105), Transfers{time.Hour: 40 * megabyte}
	r.target = time.Hour
	r.take("slow", 40)
	for _, r.target = range []time.Duration{time.Minute, time.Second} {
		for r.SetUnderWay(underWay); r.take(nil, 4); r.SetUnderWay(underWay) {
			underWay[r.target] += 4 * megabyte
		}
	}
	r.free -= garbage * megabyte
	if r.Measure(); r.Short() {
		t.Errorf("rows have stopped beside the transfers %v", underWay)
	}
}
