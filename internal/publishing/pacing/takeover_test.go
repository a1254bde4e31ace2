package pacing

import (
	"testing"
	"time"
)

func pacerOfAFreshRegion(now time.Duration) *Pacer {
	p := New()
	p.Observe(10*time.Minute, 15*time.Minute, []Region{{Name: "europe", CompleteAt: now - time.Second, BytesPerSecond: 1e6}})
	return p
}

func TestALoadFromUnderAnotherLeaderWaitsForWhatThatOneMayHaveGranted(t *testing.T) {
	const now = time.Hour
	request := Request{Load: 1, Rows: 100, RowBytes: 256}
	if rows, _ := pacerOfAFreshRegion(now).Reserve(now, request); rows != 0 {
		t.Errorf("a new leader granted %d rows at once", rows)
	}

	// One that began with the pacer of another model has no such past.
	first, second := pacerOfAFreshRegion(now), pacerOfAFreshRegion(now)
	first.Reserve(now, Request{Load: 1})
	first.HandOver(1, second)
	if rows, _ := second.Reserve(now, request); rows != request.Rows || first.Knows(1) {
		t.Errorf("the other model's pacer granted %d rows", rows)
	}
}

func TestALongLoadThatFallsSilentIsChargedForItsPastOnlyOnce(t *testing.T) {
	p, request := New(), Request{Load: 1, Rows: 100, RowBytes: 256, BytesPublished: new(1 << 40)}
	for i, want := range []int{0, 100, 100} {
		now := time.Hour + time.Duration(i)*2*forgetAfter
		p.Observe(target, bound, keepingUp(now-time.Second))
		if rows, _ := p.Reserve(now, request); rows != want {
			t.Errorf("request %d got %d rows, want %d", i, rows, want)
		}
	}
}
