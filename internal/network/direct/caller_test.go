package direct

import "testing"

func TestAProcessTakesANewNameOnlyWhenItMayHaveBeenRestoredFromASnapshot(t *testing.T) {
	const hour = 3600_000_000
	var c caller
	first := c.idAt(100*hour, hour)
	if ranOn, setBack := c.idAt(101*hour, 2*hour), c.idAt(90*hour, 3*hour); first == 0 || ranOn != first || setBack != first {
		t.Errorf("it was %x, then %x, and %x once its wall clock was set back", first, ranOn, setBack)
	}
	if restored, later := c.idAt(110*hour, 3*hour), c.idAt(111*hour, 4*hour); restored == first || later != restored {
		t.Errorf("it was %x, %x after a restore, and then %x", first, restored, later)
	}
}
