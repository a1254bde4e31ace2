package frontier

import "time"

// Gate decides whether a frontier is young enough to serve from. It starts shut.
//
// It shuts a little before the bound, which leaves time for an answer to
// reach its client and covers the drift between clocks. It opens a little
// before that, so that a host that is only just keeping up does not flap.
type Gate struct{ open bool }

// Admits reports whether an answer may be given from a frontier of this age. A bound of zero admits all.
// It needs no Observe to refuse, so a node that wakes from a pause refuses at once.
func (g *Gate) Admits(age, bound time.Duration) bool {
	if bound == 0 {
		return true
	}
	if g.open {
		return age <= bound/100*99
	}
	return age <= bound/100*96
}

// Observe opens or shuts the gate.
func (g *Gate) Observe(age, bound time.Duration) { g.open = g.Admits(age, bound) }
