package pacing

import (
	"testing"
	"time"
)

// behind is a region whose age stays the same, with a backlog of so much of its link's time.
func behind(now, age, backlog time.Duration) []Region {
	return []Region{{Name: "asia", CompleteAt: now - age, BytesPerSecond: linkRate, BacklogBytes: backlog.Seconds() * linkRate, BacklogAt: now}}
}

// Its backlog is of small steps, and looks short. Each that the rollback restores becomes a large one, and keeps its age.
func TestARollbackAddsNoMoreToARegionsOldestRowsThanItsBoundLeaves(t *testing.T) {
	for _, age := range []time.Duration{6 * time.Minute, 10 * time.Minute, 12 * time.Minute} {
		regions := func(now time.Duration) []Region { return behind(now, age, 4*time.Minute) }
		got := secondsGranted(New(), time.Hour, time.Hour+age, bound, Request{Urgent: true}, regions)
		if left := (bound - age).Seconds(); got > left || got < left/3 {
			t.Errorf("in a region that is %v behind, the rollback got %.0f s of the link", age, got)
		}
	}
}

func TestALoadIsStalledOnlyBehindARegionThatIsNotCatchingUp(t *testing.T) {
	stalledAfter := func(regions func(waited, now time.Duration) []Region) time.Duration {
		p := New()
		for waited := time.Duration(0); waited < 6*bound; waited += time.Second {
			now := time.Hour + waited
			p.Observe(target, bound, regions(waited, now))
			if p.Reserve(now, Request{Load: 1, Rows: 1 << 30, RowBytes: rowBytes}); p.Stalled(1) {
				return waited
			}
		}
		return 0
	}
	if got := stalledAfter(func(_, now time.Duration) []Region { return behind(now, 12*time.Minute, 12*time.Minute) }); got != 2*bound {
		t.Errorf("behind a region that stays 12 minutes behind, the load was stalled after %v", got)
	}
	if got := stalledAfter(func(waited, now time.Duration) []Region { return behind(now, now, 3*time.Hour-waited) }); got != 0 {
		t.Errorf("behind a region that is catching up, the load was stalled after %v", got)
	}
	if got := stalledAfter(func(_, now time.Duration) []Region { return behind(now, 10*time.Minute, 10*time.Minute) }); got != 0 {
		t.Errorf("on a full link that leaves it a little, the load was stalled after %v", got)
	}
}

func TestARollbackBesideAnotherLiveReleaseKeepsThatWithinTheLimit(t *testing.T) {
	const age = 8 * time.Minute
	regions := func(now time.Duration) []Region { return behind(now, age, 6*time.Minute) }
	got := secondsGranted(New(), time.Hour, time.Hour+age, bound, Request{Urgent: true, BesideTraining: true}, regions)
	if left := (Limit(target, bound) - age).Seconds(); got > left || got < left/2 {
		t.Errorf("while one row waited, %.0f s of the link went ahead of it", got)
	}
}
