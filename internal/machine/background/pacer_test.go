package background

import (
	"testing"
	"time"
)

// play does pieces of work with a gap after each, and returns the share of the last second that went to them.
func play(s *shift, now *time.Duration, length, gap time.Duration) float64 {
	const piece = 50 * time.Microsecond
	var worked time.Duration
	for end := *now + length; *now < end; *now += gap {
		if *now += piece; *now > end-time.Second {
			worked += piece
		}
		if s.work(*now, piece) {
			*now += rest
			s.rested = *now
		}
	}
	return worked.Seconds()
}

func TestBackgroundTasksYieldAtFirstButAreNeverStarved(t *testing.T) {
	s, now := &shift{target: 10 * time.Minute}, time.Hour
	if share := play(s, &now, 5*time.Second, 0); share > 0.15 {
		t.Errorf("a burst of pacer takes %.2f of the time", share)
	}
	if share := play(s, &now, 2*time.Minute, 0); share < 0.6 {
		t.Errorf("pacer that never run out get only %.2f of the time", share)
	}
	play(s, &now, 2*time.Minute, time.Millisecond)
	if share := play(s, &now, 5*time.Second, 0); share > 0.15 {
		t.Errorf("after a long trickle, a burst takes %.2f of the time", share)
	}
}

func TestSteadyBackgroundTasksDoNotFallBehindAgainAndAgain(t *testing.T) {
	const piece, every = 60 * time.Microsecond, 100 * time.Microsecond
	for _, target := range []time.Duration{10 * time.Minute, 10 * time.Second} {
		s := &shift{target: target}
		var now, due time.Duration
		for ; now < target; due += every {
			if now = max(now, due) + piece; s.work(now, piece) {
				now += rest
				s.rested = now
			}
			if behind := now - due; behind > target/20 || now > target/2 && behind > target/200 {
				t.Fatalf("with a target of %v, pacer are %v behind after %v", target, behind, now)
			}
		}
	}
}
