package health

import "time"

// A witness shows only that it does well with its own work, or with padding. It may lack the CPU or the network for the work of
// both, and some work stalls whichever relay has it, as the digests of a comparison do. So a move is an experiment.
//
// If the sibling fails once it has the work, and the relay that lost it takes a full load of padding, the verdict is withdrawn.
// Each then has its own work again. Blaming the sibling instead would only leave the other with all of it.
// No such move is tried again for twice as long as last time, so that work which takes long does end.

// handedOver is the last time that a relay gained or lost work because rows did not get to one of the two.
type handedOver struct {
	// A relay that is well after settled has a fault of its own if it fails later. It is zero if no work has moved.
	settled time.Duration
	// hold is the time for which it is not blamed for the failure that moved the work.
	hold tenure
}

// failsSinceMove reports whether a relay has not been well since the work last moved, and had time to arrive.
func (r *record) failsSinceMove() bool { return r.lastWell < r.moved.settled }

// keepsStalledWork reports whether a relay is being given time for work with which its sibling did no better.
func (r *record) keepsStalledWork(now time.Duration) bool {
	return now < r.moved.hold.until && r.failsSinceMove()
}

// concernsIntake reports whether a verdict rests on how well a relay takes rows in, so that its sibling can be held to the same measure.
func (e Evidence) concernsIntake() bool { return e.Cause == SlowToReceive || e.Cause == Starved }

// noteMove follows such a verdict.
func (j *Judge) noteMove(now time.Duration, from, to *record) {
	if !from.failsSinceMove() || from.moved.hold.began == 0 {
		from.moved.hold = tenure{began: now, until: now}
	}
	to.moved = handedOver{settled: now + j.probeLength()}
}

// overworkedBy reports whether a relay's failure is put down to the work that it has taken over from another.
func (j *Judge) overworkedBy(now time.Duration, r, other *record) bool {
	return other.state.verdictInForce() && other.evidence.concernsIntake() && (r.failsSinceMove() || j.busyBeside(now, r, other))
}

// moveBackIfNoBetter withdraws the verdicts whose work a relay fails to do, if their relays could do it.
func (j *Judge) moveBackIfNoBetter(now time.Duration, r *record) {
	if !r.failing.Lasts() || !r.connection.failing() || r.connection.Reading.Silent {
		return
	}
	for _, other := range j.siblings(r) {
		if !j.overworkedBy(now, r, other) || !other.provesSound() {
			continue
		}
		j.log.Info("moving a sick relay's work did not help", "relay", other.name, "to", r.name)
		last := other.moved.hold
		if last.began == last.until {
			// The first hold is short. The time that the other relay took to mend is no measure of the work.
			last.began = max(last.began, now-j.probeLength())
		}
		// A relay takes its work back only after a comparison with its sibling, and looks well until then.
		other.moved = handedOver{settled: now + j.firstBackoff(), hold: last.next(now, j.trialLength())}
		r.moved = other.moved
		j.beginTrial(now, other)
	}
}
