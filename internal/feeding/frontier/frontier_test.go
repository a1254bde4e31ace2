package frontier

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestTimelineClaimsNoMoreThanItWasTold(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spacing := time.Duration(rapid.SampledFrom([]int{0, 10}).Draw(t, "spacing"))
		timeline := NewTimeline(spacing)
		var told []Mark
		for range rapid.IntRange(0, 60).Draw(t, "marks") {
			mark := Mark{row.Version(rapid.IntRange(0, 50).Draw(t, "version")), time.Duration(rapid.IntRange(-50, 50).Draw(t, "time"))}
			timeline.Add(mark)
			told = append(told, mark)
		}
		for frontier := range row.Version(52) {
			proved := Never
			for _, mark := range told {
				if mark.Version <= frontier {
					proved = max(proved, mark.AsOf)
				}
			}
			if got := timeline.AsOf(frontier); got > proved || got < proved && (spacing == 0 || frontier == 51) {
				t.Fatalf("frontier %d is dated %d, and proved for %d", frontier, got, proved)
			}
		}
	})
}

func TestTimelineStaysSmallAndPreciseThroughAWeek(t *testing.T) {
	const week = 7 * 24 * 3600
	timeline := NewTimeline(3 * time.Second)
	for second := range week + 1 {
		timeline.Add(Mark{row.Version(second), time.Duration(second) * time.Second})
	}
	if len(timeline.marks) > maxMarks {
		t.Errorf("it holds %d marks", len(timeline.marks))
	}
	for age, tolerance := range map[int]time.Duration{0: 0, 10: 3, 600: 3, 900: 3, 3600: 75, 86400: 6000} {
		if lost := time.Duration(week-age)*time.Second - timeline.AsOf(row.Version(week-age)); lost > tolerance*time.Second {
			t.Errorf("a frontier %d s old looks %v older", age, lost)
		}
	}
}

func TestFloorsFindTheLowest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var floors Floors
		model, counters := []row.Version{100}, []Counter{0}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				model = append(model, row.Version(rapid.IntRange(0, 8).Draw(t, "floor")))
				counters = append(counters, floors.Add(model[len(model)-1]))
			},
			"remove": func(t *rapid.T) {
				if len(model) == 1 {
					t.Skip()
				}
				i := rapid.IntRange(1, len(model)-1).Draw(t, "which")
				floors.Remove(counters[i])
				model, counters = slices.Delete(model, i, i+1), slices.Delete(counters, i, i+1)
			},
			"": func(t *rapid.T) {
				if got := floors.Lowest(100); got != slices.Min(model) {
					t.Fatalf("lowest of %v is %d", model, got)
				}
			},
		})
	})
}

func TestAnAnchoredMarkIsNeverYoungerThanTheTruth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, name))
		}
		marked, sent := draw("marked"), draw("ping sent")
		arrived, offset := sent+draw("delay"), draw("offset")
		slow := func(truth time.Duration) time.Duration { return offset + truth - truth/(2*driftParts) }
		if got := Anchor(Age(Mark{AsOf: slow(marked)}, slow(arrived)), sent); got > marked+time.Microsecond {
			t.Fatalf("a mark made at %v is dated %v", marked, got)
		}
	})
}

func TestGateShutsBeforeTheBoundAndDoesNotFlap(t *testing.T) {
	const bound = 900 * time.Second
	var gate Gate
	for _, next := range []struct {
		age  time.Duration
		open bool
	}{{880, false}, {860, true}, {890, true}, {892, false}, {890, false}, {864, true}} {
		gate.Observe(next.age*time.Second, bound)
		if gate.Admits(next.age*time.Second, bound) != next.open {
			t.Errorf("at %d s, open is not %v", next.age, next.open)
		}
	}
	if gate.Admits(bound, bound) {
		t.Error("an open gate admits an age at the bound")
	}
}

func TestFloorsAboveARowThatWaitsAreFreed(t *testing.T) {
	var floors Floors
	oldest := floors.Add(1)
	for version := row.Version(2); version < 10_000; version++ {
		counter := floors.Add(version)
		if version%1000 != 0 {
			floors.Remove(counter)
		}
	}
	if floors.Len() > 100 || floors.Below(10_000) != 10 {
		t.Errorf("%d floors are kept for %d rows", floors.Len(), floors.Below(10_000))
	}
	floors.Remove(oldest)
	if lowest := floors.Lowest(10_000); lowest != 1000 {
		t.Errorf("the lowest floor is %d", lowest)
	}
}
