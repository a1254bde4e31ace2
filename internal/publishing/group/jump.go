package group

// A leader whose machine is rolled back, memory and all, goes on in its term. The regions tell logs apart by their terms'
// ids, and would take the new versions for successors of the lost ones. All that the leader can see of the rollback is
// that its wall clock jumps, as soon as that is right again. So it then names its term anew, before it issues another version.
//
// A stall, or a clock that is merely set, looks the same. That costs one entry, and one term in the machine's history.

import "time"

// clockJump is well above a tick, and above leaderSilence: a leader that stalls so long mostly causes a new term anyway.
const clockJump = time.Second

// jumpWatch is a leader's watch on the wall clock.
type jumpWatch struct {
	read   time.Time
	jumped bool
}

// look must be called at each tick.
func (w *jumpWatch) look(wall time.Time) {
	wall = wall.Round(0) // or the monotonic clock would be compared, which need not jump
	w.jumped = w.jumped || !w.read.IsZero() && wall.Sub(w.read).Abs() > clockJump
	w.read = wall
}

// renameAfterJump comes before each proposal that may issue a version. Until then a
// new name would show nothing, and a leader that was paused may be about to find itself deposed.
func (r *leadership) renameAfterJump(wall time.Time) {
	if r.clock.look(wall); r.clock.jumped {
		r.clock.jumped, r.renaming = false, r.named
	}
}
