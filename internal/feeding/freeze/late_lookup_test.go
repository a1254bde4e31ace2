package freeze

import (
	"testing"
	"time"
)

func TestALookupThatArrivesLateMakesNoJumpOfTheNext(t *testing.T) {
	m := newMachine(t)
	caller := new(Clock)
	m.expectJump("at first", caller, 0, 0)
	m.run(4 * time.Second)
	m.expectJump("at a lookup that waited 4 s for a paused host", caller, -4*time.Second, 0)
	m.expectJump("at the next lookup", caller, 0, 0)
}

func TestAClockThatGoesBackDuringAPauseHidesNoFreeze(t *testing.T) {
	m := newMachine(t)
	caller := new(Clock)
	m.expectJump("at first", caller, 0, 0)
	m.run(4 * time.Second)
	m.expectJump("when the pause ends", caller, -4*time.Second, 0)
	for range 6 {
		m.mark()
	}
	m.expectJump("once nothing can still be waiting", caller, -4*time.Second, 0)
	m.freeze(4 * time.Second)
	m.expectJump("after a freeze as long as the step", caller, -4*time.Second, 4*time.Second)
}
