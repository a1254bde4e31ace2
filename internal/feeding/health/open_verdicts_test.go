package health

import (
	"testing"

	"github.com/larkfeed/freshet/knownbug"
)

// Its acknowledgements wait for the way back, so the sender's kernel times out and sends bytes again, though none were lost.
func TestARelayThatReadsSlowlyForItsWayBackIsNotFoundSickForOneResend(t *testing.T) {
	reading := trickle
	reading.RemoteHeld, reading.Resending = true, true
	c := newCourt(t)
	c.run(target)
	c.run(target, c.loaded(&c.a, c.unlessSick("a"), reading))
	c.expect(0)
}

// Its sibling has the same way back, and takes in all that the budget allows.
func TestARelayWithASlowCardIsFoundSickThoughItsWayBackIsFull(t *testing.T) {
	if knownbug.StillFails(t, `after 0 changes, want \[a\] after 1`) {
		return
	}
	reading := trickle
	reading.RemoteHeld = true
	c := newCourt(t)
	c.b.Reading.RemoteHeld = true
	c.run(target)
	c.run(10*target, c.loaded(&c.a, c.unlessSick("a"), reading))
	c.expect(1, "a")
}
