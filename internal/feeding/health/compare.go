package health

import (
	"slices"
	"time"
)

// A judge never looks at a relay alone. This file compares one with its siblings, of which one must be a witness that does better.

// accusation returns what the relays' reports hold against one.
func (j *Judge) accusation(now time.Duration, r *record) (Evidence, bool) {
	for _, witness := range j.siblings(r) {
		if evidence, found := r.starvedBeside(witness); found {
			return evidence, true
		}
		evidence, found := regionEvidence(r.connection, witness.connection)
		if found && evenlyCut(r.connection, witness.connection) && j.mayBeTheCause(now, witness, r) {
			found = false
		}
		if r.keepsWork(now, witness, evidence) {
			found = false
		}
		if found && j.settled(now, r, witness) && witness.mayAccuse(now, r) && !j.sharedShortageExplains(now, evidence, r, witness) {
			return evidence, true
		}
		trouble := r.connection.Report.Trouble
		if trouble != Well && !r.connection.Reading.Silent && witness.connection.Report.Trouble == Well && witness.state != Sick {
			evidence = Evidence{Cause: trouble, Witness: witness.name}
			if !j.sharedShortageExplains(now, evidence, r, witness) {
				return evidence, true
			}
		}
	}
	return Evidence{}, false
}

// mayBeTheCause reports whether something else tells against one of two siblings that cannot talk.
// A card that loses packets can look like such a cut. Its relay must not be given all the jobs for the sake of its name.
func (j *Judge) mayBeTheCause(now time.Duration, r, other *record) bool {
	foundSick := func(relay *record) bool {
		return relay.state.verdictInForce() ||
			slices.Contains(r.connection.Report.Hearsay, relay.name) || slices.Contains(other.connection.Report.Hearsay, relay.name)
	}
	// Accusations are left out, since the cut itself makes those.
	troubled := func(relay *record) bool {
		return relay.failing.Level() > noticeable || now-relay.lastLoss < j.firstBackoff()
	}
	return foundSick(r) || troubled(r) && !troubled(other)
}

// sharedShortageExplains reports whether an accusation may only mean that both relays are short of CPU, or would be with the same work.
// A cut that lasts is not explained so, and pauses are not if the witness has long had none.
func (j *Judge) sharedShortageExplains(now time.Duration, evidence Evidence, r, witness *record) bool {
	if evidence.Cause != Paused && !evidence.Total && j.busyBeside(now, r, witness) {
		return true
	}
	if !r.slowdown().SharedWith(witness.slowdown()) {
		return false
	}
	if evidence.Cause == Paused {
		return now-witness.lastUnsteady < j.trialLength()
	}
	return !evidence.Total
}

// heldUpByOverload reports whether two relays are so short of CPU that one has lately been paused.
// Their connections may then stall for seconds, as if they were cut.
func (j *Judge) heldUpByOverload(now time.Duration, a, b *record) bool {
	return a.slowdown().SharedWith(b.slowdown()) && now-max(a.lastUnsteady, b.lastUnsteady) < 2*j.firstBackoff()
}

// catchingUpOnBusyCores reports whether two relays are short of CPU, and neither has been ready since before the first one's symptoms began.
// The relay that has the work then stalls for long, and a move would begin its comparisons again. A fault that makes a region stale is not excused so.
func catchingUpOnBusyCores(r, witness *record) bool {
	return max(r.lastReady, witness.lastReady) < r.lastWell && r.slowdown().SharedWith(witness.slowdown())
}

// busyBeside reports whether a relay is short of CPU only because of its work (see [Process.BusyBeside]), or of a theft that the witness suffers too.
func (j *Judge) busyBeside(now time.Duration, r, witness *record) bool {
	supply := r.supply()
	supply.Short = now-r.lastShort < j.symptomTimeout // a sign of that lasts only for a moment
	return r.connection.Report.Process.BusyBeside(witness.connection.Report.Process) || supply.robbedLike(witness.supply())
}

func (r *record) slowdown() Slowdown { return r.connection.Report.Process.Slowdown }

// mustLast returns for how long an accusation must stand before it is a verdict.
func (j *Judge) mustLast(now time.Duration, r *record, evidence Evidence) time.Duration {
	witness := j.relays[evidence.Witness]
	switch {
	case evidence.Cause == Starved:
		return window // the theft has taken seconds to show
	case evidence.Cause == CutFromRegion && catchingUpOnBusyCores(r, witness) && !r.longCut.Lasts():
		return j.trialLength()
	case evidence.Cause == SlowToSend && !witness.connection.Report.SendsWell:
		// The witness may only have less to send. A budget can be more than any machine could fill.
		return 6 * j.symptomTimeout
	case evidence.Cause == Paused && witness.slowdown() > 0:
		// On busy cores, one process can be unlucky for seconds on end.
		return 6 * j.symptomTimeout
	case j.heldUpByOverload(now, r, witness):
		return 6 * j.symptomTimeout
	case j.shaky(now, witness):
		return 3 * j.symptomTimeout
	case evidence.Cause == CutFromRegion && evenlyCut(r.connection, witness.connection) && !r.connection.Report.About(witness.name).NoHosts:
		// Hosts may notice a fault later than the relays do, and their word counts for more than a name.
		return j.symptomTimeout
	case evidence.Cause == CutFromRegion && !evidence.Total:
		// Rows are only slow, as in a burst of writes, which the witness's own rows may show a little later.
		return 2 * j.symptomTimeout
	case evidence.Cause != CutFromRegion:
		// Siblings that share a trouble may not notice it at the same moment.
		return j.symptomTimeout
	}
	return window
}

// shaky reports whether a witness has lately had symptoms of its own. Then the evidence must last three times as long.
// When both relays struggle, as on overloaded machines, each is the better one now and then, and a move only adds to the load.
func (j *Judge) shaky(now time.Duration, witness *record) bool {
	return now-witness.lastAiling < j.firstBackoff()
}

// settled reports whether two relays' complaints about each other can be believed. After
// one has been dead, or cut off from everything, those take a while to be withdrawn.
func (j *Judge) settled(now time.Duration, a, b *record) bool {
	return now-max(a.lastSilent, b.lastSilent) >= 2*longestDelay+2*j.symptomTimeout
}

// mayAccuse keeps two relays that cannot talk from taking turns. The one that lost has been stale ever since, so
// it gets the work back only if most hosts need that, and only after a back-off, in case they lie.
func (r *record) mayAccuse(now time.Duration, suspect *record) bool {
	return r.state != Sick || now >= r.until && r.connection.Report.About(suspect.name).MostHosts
}

// shortfall returns the evidence that rows do not get from this sender to a relay, though they get to its sibling.
func (j *Judge) shortfall(now time.Duration, r *record) (Evidence, bool) {
	if !r.failing.Lasts() || !r.connection.failing() || r.connection.Reading.Silent || r.keepsStalledWork(now) {
		return Evidence{}, false
	}
	for _, witness := range j.siblings(r) {
		if j.overworkedBy(now, r, witness) && r.failsSinceMove() {
			continue // see move_back.go
		}
		if j.shaky(now, witness) && min(now-r.lastSound, now-witness.lastAiling) < 2*j.symptomTimeout {
			continue
		}
		// Rows that wait for its cores have got to it, and a robbed witness has only shown that it can take padding.
		if r.supply().Short && witness.supply().Stolen >= leastTheft {
			continue
		}
		// Being busy explains any slowness, but no lost packets.
		if j.busyBeside(now, r, witness) && now-r.lastHeavyLoss > j.symptomTimeout && !r.connection.Reading.losesAll() {
			continue
		}
		// On a link that is a little too slow, TCP can starve one connection for seconds while another does well.
		// But the link's queue then overflows, and that costs the witness packets too. Then only a gross and long failure counts.
		// So it does if both relays are short of CPU. If only this one is, that is the likelier cause, whatever the link loses.
		aloneShortOfCPU := r.slowdown().FarExceeds(witness.slowdown())
		congested := now-witness.lastLoss < j.firstBackoff() && !aloneShortOfCPU
		// A lack of CPU does not explain lost packets.
		overloaded := r.slowdown().SharedWith(witness.slowdown()) && now-r.lastHeavyLoss > j.symptomTimeout
		if (congested || overloaded) && !r.starved.Lasts() {
			continue
		}
		if overloaded && catchingUpOnBusyCores(r, witness) && !r.longStarved.Lasts() {
			continue
		}
		own, other := r.connection.Reading.ofRemote(), witness.connection.Reading
		if witness.provesSound() && (aloneShortOfCPU || linkIsSound(own, other)) {
			return Evidence{Cause: SlowToReceive, Witness: witness.name, Share: own.Share(), WitnessShare: other.Share()}, true
		}
	}
	return Evidence{}, false
}

// provesSound reports whether a relay has no symptoms that last, and has been taking in a full load.
func (r *record) provesSound() bool {
	return r.state != Sick && r.carrying.Lasts() && r.connection.carrying()
}

// hasSymptoms reports whether a relay under a verdict still shows why. One that cannot
// exchange rows with a sibling that has taken over is stale, whatever the hosts say by now.
func (j *Judge) hasSymptoms(now time.Duration, r *record) bool {
	if _, found := j.comesAndGoes(now, r); found || r.failing.Lasts() || r.accused.Lasts() || j.staysStarved(r) {
		return true
	}
	return slices.ContainsFunc(j.siblings(r), func(sibling *record) bool {
		if r.slowdown().FarExceeds(sibling.slowdown()) {
			return true // it might pass a probe all the same, since padding needs no decoding
		}
		complains := sibling.connection.Report.About(r.name).Own || r.connection.Report.About(sibling.name).Own
		// A stand-in that does not get this sender's rows either is the likelier cause.
		standInFails := r.evidence.concernsIntake() && sibling.failing.Lasts()
		return complains && !sibling.state.verdictInForce() && !standInFails
	})
}

// compareWithIdleSiblings has padding sent to the siblings of a failing relay, if they have no load that could show them to do better.
// Without it, a slow link would look sound from every relay that is idle, and the work would go back and forth.
func (j *Judge) compareWithIdleSiblings(now time.Duration, r *record) {
	suspected := r.failing.Level() > noticeable && !r.state.verdictInForce() && !r.keepsStalledWork(now)
	for _, other := range j.siblings(r) {
		// Theft is evidence enough, and padding would take the room that the sibling is about to need.
		suspected := suspected && !r.supply().trails(other.supply(), standInCost)
		switch comparing := other.comparedWith == r.name; {
		case comparing && !suspected:
			other.comparedWith = ""
			other.betweenFailedComparisons.Reset()
		case comparing && (now >= other.comparisonEnd || other.failing.Level() > 2*noticeable):
			other.comparedWith = ""
			other.nextComparison = now + other.betweenFailedComparisons.Next()
		case !comparing && suspected && other.state != Sick && !other.connection.Reading.Backlogged && now >= max(other.nextComparison, other.comparisonEnd):
			other.comparedWith, other.comparisonEnd = r.name, now+j.probeLength()
		}
	}
}

// Probes reports whether a relay should be sent padding, whenever it has no rows to take.
func (j *Judge) Probes(now time.Duration, relay string) bool {
	r := j.relays[relay]
	return r != nil && (r.state == Probing || r.comparedWith != "" && now < r.comparisonEnd)
}
