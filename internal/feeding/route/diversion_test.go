package route

import (
	"testing"
	"time"
)

const (
	testTarget = 10 * time.Minute
	testTick   = 100 * time.Millisecond
)

func TestOneShortStallIsNoCongestion(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 2 * time.Minute} {
		var d Diversion
		moved := false
		for now := time.Duration(0); now < testTarget; now += testTick {
			due := d.Step(now, testTarget, Import{Sender: "a", Congested: now < stall, Advised: d.Congested(now)})
			moved = moved || due
		}
		if want := stall > SlowPathTimeout(testTarget); moved != want {
			t.Errorf("after a stall of %v, moved is %t", stall, moved)
		}
	}
}

func TestAFrontierMayStandStillForAWhileAfterACut(t *testing.T) {
	var d Diversion
	const cutAt, healedAt = testTarget, 3 * testTarget
	for now := time.Duration(0); now < healedAt+testTarget; now += testTick {
		seen := Import{Sender: "a", Age: max(0, now-cutAt)}
		if now >= cutAt && now < healedAt {
			seen.Sender = ""
		}
		d.Step(now, testTarget, seen)
		if now >= healedAt && now < healedAt+testTarget/2 && d.Stalling() {
			t.Fatalf("the link was called stalling %v after it healed", now-healedAt)
		}
	}
	if !d.Stalling() {
		t.Error("a frontier that stood still for a whole target after the heal was not called stalling")
	}
}

func TestThePlanIsTriedAgain(t *testing.T) {
	var d Diversion
	d.Begin(0, testTarget, "west")
	d.Step(DiversionTime(testTarget)-testTick, testTarget, Import{Sender: "a"})
	if d.Site() != "west" {
		t.Fatal("the diversion ended early")
	}
	d.Step(DiversionTime(testTarget), testTarget, Import{Sender: "a"})
	if d.Site() != "" {
		t.Error("the diversion did not end")
	}
}
