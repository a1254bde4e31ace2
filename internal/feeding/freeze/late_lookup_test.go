package freeze

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

func TestALookupThatArrivesLateMakesNoJumpOfTheNext(t *testing.T) {
	if knownbug.StillFails(t, "at the next lookup, the jump is 4s") {
		return
	}
	m := newMachine(t)
	caller := new(Clock)
	m.expectJump("at first", caller, 0, 0)
	m.run(4 * time.Second)
	m.expectJump("at a lookup that waited 4 s for a paused host", caller, -4*time.Second, 0)
	m.expectJump("at the next lookup", caller, 0, 0)
}
