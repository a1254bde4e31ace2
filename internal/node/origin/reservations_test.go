package origin

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAReservationTakesOthersRoomUntilItEnds(t *testing.T) {
	var r reservations
	expect := func(now time.Duration, writer string, want int64) {
		t.Helper()
		if got := r.leftOf(100, now, writer); got != want {
			t.Errorf("at %v, %s has %d bytes, want %d", now, writer, got, want)
		}
	}
	for _, held := range []reservation{{"first", reservedRoom{bytes: 60}, 0}, {"first", reservedRoom{bytes: 30}, 0}, {"second", reservedRoom{bytes: 20}, time.Second}} {
		if err := r.hold(held.endsAt, held.writer, uint64(held.bytes), 0); err != nil {
			t.Fatal(err)
		}
	}
	expect(time.Second, "trainer", 50)
	expect(time.Second, "first", math.MaxInt64)
	expect(reservationLasts, "first", 80)
	r.end(time.Second, "second")
	expect(time.Second, "trainer", 70)
}

func TestGroupsShareTheCapacityByTheirPartitions(t *testing.T) {
	shape := partition.Shape{Partitions: 24, Groups: 18}
	for group, want := range map[int]int64{0: 200, 5: 200, 6: 100, 17: 100} {
		if got := groupShare(shape, group, 2400); got != want {
			t.Errorf("group %d has %d bytes, want %d", group, got, want)
		}
	}
	if got := groupShare(partition.Shape{Partitions: 7, Groups: 1}, 0, math.MaxInt64); got != math.MaxInt64 {
		t.Errorf("no limit becomes %d", got)
	}
}
