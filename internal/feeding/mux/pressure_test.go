package mux

import (
	"testing"
	"time"
)

// A node lends none of its share once the pressure's age is half of the connection's target.
func TestAModelIsPressedByItsOwnTarget(t *testing.T) {
	c, _ := open(0)
	attachBusy(c).stream.SetPromisedAge(0, 3*time.Second)
	if age := c.Pressure(1500 * time.Millisecond).Age; age < c.options.Target/2 {
		t.Errorf("at half of its model's target, a stream counts as %v old, of %v", age, c.options.Target)
	}
}
